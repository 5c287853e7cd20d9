# A split that waits for no flush

## Problem

Users split because something is saturated. At 20 MiB/s the log leaves so little of the disk
that a link split took up to 141 s, and it waited for a flush in four places:

1. The begin entry sealed the memory table, and the cut waited until that was durable.
2. Every step shared one I/O queue with the flush, and so waited behind any that was running.
3. A child ran no task, and could not be exported, before its first flush.
4. A child could not apply its own cutover before that flush.

An abort waited in the second place too, and stopped applying meanwhile.

## Options

| Option | Verdict |
|---|---|
| Children read the parent's Pebble database until their first flush, so that a link split does no I/O | Not built. It drops the cut as a step, and every user of a store would have to handle one without a database |
| A queue of its own for the staging | Not built. Each step relies on the parent's files not changing under it |
| **Only a flush's ingestion uses the queue** | Chosen. Writing the files is the slow part, and changes nothing that a step can see |

The cut then takes the files at whatever index they hold. The children get the memory tables
at the cutover, as they always did.

A flush that is running at the cut has not divided its files by child. We could have ingested
those into each child and excised the rest, with three more syncs for each child, or cut again
after it. It simply starts over. For a link split nothing is lost, because the cutover cancels
the parent's flush anyway: the children write the same rows.

A copy cut still flushes first. Without that it would copy nothing of a small shard, and it
waits for the disk in any case. The price for a link cut is that a restart before the
parent's next flush cuts again.

## Lineage

A child that splits while it is pending becomes `PENDING_FROZEN`, and never flushes. It still
counts as pending, so its parent stays, and it retires only when its own children are not
pending. The check of direct children therefore covers every depth by induction. A restart
needs no new code either: each replayed cutover starts the next generation.

The first test of this passed with the rule removed, because a sibling of the frozen child
was pending too and held the ancestor. A seeded bug showed that. The test now lets the
sibling flush. `spec/lineage.pml` checks three generations in 154,862 states.

Release 7744f2b does not know the state, so below cluster version 2 a child flushes first.

## Many splits in a row

Each split added two sublevels to level 0 of the remainder, by the begin entry's flush and
the child's first. Each cutover also discarded the compaction that would have removed them.
At 68 sublevels writes stopped.

450 MiB at 500 writes/s, splitting the last child again and again. One run each, on a
**shared** machine (load average 80 to 105):

| Build | Splits | Gap, s | Slowest second, writes | Failed | Compacted on one node, MiB |
|---|---|---|---|---|---|
| 7744f2b | 60 in 38 s | 0 | 16 | 4,534 | 9,403 |
| No flush at the begin entry; the first flush yields to a due compaction | 128 in 27 s | 0 | 454 | 0 | 0 |
| The same | 72 in 61 s | 0.6 | 421 | 0 | 7,325 |
| And a child defers compactions for 10 s | 76 in 61 s | 0.6 | 449 | 0 | 0 |

The compaction policy also changed before the last row, so the deferral was not measured
alone. We first delayed the first flush to a second or two, which only moves the gap at which
the series hurts. The rule that holds at every gap is that an optional flush never deepens a
level 0 that is due. `shard prepare --parts 128` took 4.1 s, and compacted 53 MiB.

## Abort on a slow disk

A copy cut of 256 MiB at 6,000 writes/s with `--disk-throttle 4MB`, aborted after 16 s:

| | The command, ms | Worst second's p99, ms | Failed |
|---|---|---|---|
| 7744f2b, one run | 6,435 | 6,357 | 906 |
| Now, three runs | 30, 25, 24 | 15, 87, 55 | 0 |

Applying had stopped until the staging files were deleted, to keep their paths from being
reused. A split's paths hold IDs that are never used again.

## A node that missed the split

With one node down through a split and another killed afterwards, two intact disks could not
form a majority: a child that came by snapshot always had to hear from every voter first.

It may skip that if the node has no record of the child and has forgotten nothing since before
the cutover, which its own parent proves. We meant to ask the running parent. But that retires
within a tick of meeting a peer, seconds before a snapshot arrives, and keeping it would need
space for both. Its tombstone now records the disk epoch, which changes whenever the disk may be old.

The frozen parent also waits 5 minutes instead of 30 s, so that a restarted node needs no
snapshot at all. That first broke the fault test that wipes a disk: the parent waited for a
node that had been replaced. It now waits only for members that a child still lists, stops
when it pins a large log, and drops its memory tables after 2 s.
