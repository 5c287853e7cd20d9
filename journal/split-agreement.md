# How the split point is agreed

## Problem

Three replicas must divide the same rows at the same key and the same log index,
while the leader may change at any moment. The key comes from recent load, which
only the leader sees and which a new leader sees differently.

## Options

| Option | Why not, or why |
|---|---|
| A coordinator in the system group drives the phases | The system group would be on the cutover path, and its failover could pick another key for the same children (YugabyteDB issue 8148) |
| One entry that splits at once | It is the fallback here, but it puts the cut into the pause: 0.08 to 0.29 s for a 2 GiB link cut, minutes for a copy |
| **Begin, then commit or abort, in the parent's own log** | Chosen. The log already orders them against every write and membership change |

Only the third was built. The others were rejected on these arguments, not on
measurements.

## What is in the log

`SplitBegin` carries the split ID, the key, both child IDs, the cut and the
parent's generation. The IDs come from the system group beforehand, so nothing
after the begin entry needs that group. An unused allocation is only a gap in the
numbering.

`split.Transition` is the one function that changes the record, and every replica
runs it at apply. The leader's checks before proposing only give better error
messages: a begin entry for a stale generation, a second split, or a shard with a
learner has no effect, and neither has a membership change during a split. So two
proposals can race, and the log decides.

The leader keeps no state that its successor needs. Each replica reports every
50 ms, `split.Decide` is a pure function of those reports, and a new leader has
them all again one tick later. With the leader killed just after the begin entry
at 60,000 writes/s, the next one cut over 0.3 s later.

## The cut need not be at S

We first meant every replica to cut exactly at the begin index S. That needs a
store pinned at S across crashes and Raft snapshots. It is unnecessary: a cut at
any durable index D >= S, followed by every effect after D, gives the same rows at
the cutover. Normally D is S. After a crash between the flush and the checkpoint,
after a snapshot, and in the fallback at the cutover, the replica just cuts again
at its current durable index. Three recovery paths became one.

## Choosing the key

The leader samples about 512 requests a second, refused ones included, with a
random gap, and keeps the last 1,024. It takes the partition boundary that best
halves them.

- If the smaller side would get under 10%, it declines and names the hot partition.
- An automatic split also declines if the newest quarter of the samples lies on
  one side, as sequential keys do. A requested split goes ahead: an operator may
  know where the load is going.
- An idle or oversized shard splits at the middle of its bytes.

## Wrong guesses

- "Current" first meant less than 2 MiB behind. On a quiet shard, followers whose
  apply had stalled qualified, and the children were born without a majority. A
  scripted test found it; the lag is now bounded in time too.
- "A split may wait while a majority is unreachable" seemed to need no timeout.
  With one replica that had dropped its staging and one that was wiped, the split
  waited forever and blocked the repair that would have ended the wait. It now
  aborts (`simulation.md`, seed 44).
