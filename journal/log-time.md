# Time and expiry

## Problem

A hold must never expire early and at most a second late, every replica must agree
on it, and one clock may be wrong by hours. Log time cannot go back, so one
timestamp from a fast clock would expire every hold for good.

## Bounding time by a majority

The first idea was a timestamp on every message, and the median of the three. It is
wrong after a pause: a message that sat in a socket for five seconds makes its
sender's clock look five seconds slow. With two such readings the median is slow, a
TTL starts in the past, and the hold expires early once time catches up.

A ping and its reply give an interval instead, measured on the local monotonic
clock. Two values come out of the voters' intervals:

- the latest time that a majority has certainly reached, to which log time advances;
- the earliest time that a majority has certainly not passed, from which a TTL counts.

A delay or one wrong clock widens the gap between them, so it can only make an
expiry late. Each TTL also gets 100 ms for the ordinary offset between correct
clocks. A leader without a majority of readings proposes no write.

With one replica down and another's clock wrong, the two remaining clocks cannot
outvote each other, and expiry may be late by their difference.

## A leader frozen with its clocks

The readings are extrapolated by the leader's monotonic clock. If a hypervisor stops
that clock too, all three estimates are behind by the freeze until the next pings,
and a TTL that starts then ends early. `TestLeaderFrozenWithItsClocksDoesNotShortenTTL`
reproduced it on 15 of 15 schedules with a freeze of 1.2 s.

Nothing local shows the freeze, and a message from a peer may have waited through it.
Only a clock that was read *after the request was made* helps. The options, of which
only the last was built:

| Option | Verdict |
|---|---|
| Followers refuse an entry whose time is behind their clocks | A slow catch-up looks the same. And the entry stays in the leader's log, and commits if that node is elected again |
| The leader checks the clocks in the acknowledgements, and repairs the expiry | The entry has committed by then. If the leader dies before the repair, the retry returns the short TTL |
| Ping before every entry with a TTL | Sound, but every hold pays a round trip |
| The writer sends its clock; ping only if that is absent or disagrees | Built (`replica/clock_gate.go`) |

The writer's clock only decides whether to ping, so a wrong one costs latency. It must be
the client's own wall clock: its estimate of cluster time comes from the same leader. It
agrees if it is at most 50 ms ahead, which the 100 ms of grace covers, and at most 1 s
behind, so that queued and retried requests pass. That second bounds the error when the
writer's clock is slow and the leader was frozen as well.

One fresh reading is not enough. With the leader's own clock and one old reading, the two
stale values outvote it. A confirmation therefore waits for the third clock,
and then discards the old reading. It waited only 200 ms at first, which let one fast clock
delay expiry: see [separate-machines.md](separate-machines.md#one-fast-clock-delayed-expiry).

The first version guarded only the start of a TTL, and left the leader serving a record that
had expired during the freeze. Now any write that may read such a record passes the same
gate. Reads carry no clock, but the heartbeat responses that confirm them do; if one is ahead
of its sample, reads wait for a confirmation. So they do after any clock has jumped, because
one follower's sample may have been corrected while the other's still outvotes it. Freezes
are now among the faults of the random seeds.

Neither the gate's CPU nor the added latency of a write without a clock was measured.

## Expiry does no work

An index of expiries would add a row to every hold and a burst of deletions to
every mass expiry. There is none: a row is absent once log time passes its expiry.
A read that finds a row due by the clock but not by log time has an empty entry
proposed, and reads again without that check, so it cannot loop.

A paced sweep reclaims the space later. Each replica could purge by itself, since
readers cannot tell, but deletions through the log keep replicas identical byte for
byte, which `shard verify` and `--verify` rely on. The cost is that expired rows
stay on disk for minutes on a small shard, and hours on a 25 GB one.

## What went wrong

- "While the time is unknown, no row is due" let a leader with out-of-date readings
  serve a hold 59 s after its expiry. A scripted test found it.
- A machine with a fast clock was wiped and joined again. The old node's last
  reading stayed valid for ten seconds, so that one clock had two of three votes
  (`simulation.md`, seed 2577). A reading now counts only while its node is live.
- A due read took the next entry to have raised log time. A control entry is proposed even
  while the time is unknown, so the read then served the expired hold. It was found by reading,
  once recovery began to propose such entries; they now wait for the time if a read is due.
