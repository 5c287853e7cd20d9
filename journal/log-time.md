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

## A wrong clock and a congested voter

On separate machines, one clock 4 s fast and another replica delayed by 400 ms made holds
expire late, and raised p99 to 7 s. The simulation had no queues, so it first got a link with
a delay and a bandwidth. Of twelve combinations of a wrong clock and a slow link, six then expired
a hold late, and the six with a fast clock delayed requests by 1.5 to 2.6 s. There were three causes:

1. **Pings queued behind entries.** A lagging follower always has Raft's 8 MiB window in front
   of it. Its samples became seconds wide, or it counted as dead.
2. **The bounds were medians.** With clocks at 0, +4 s and [0, +3 s], the median high is +3 s.
   Yet the fast clock agrees with neither of the others, so the first one must be correct.
3. **Every confirmation waited for the third clock.** A fast clock always looked like evidence
   of a freeze. Writes older than 1 s need a confirmation, so a backlog probably sustained itself.

| Option | Verdict |
|---|---|
| Pings first in the lane's queue | Not built: they cannot overtake the socket's buffer |
| A ping connection to every peer | Not built: it doubles the connections, or lets the followers' Raft connections go idle before an election |
| A ping connection to peers that were sent entries in the last minute | Built. It needs no new wire field, and older nodes accept it |
| Leave out a clock that disagrees with a majority, as NTP does | Built. It needs no history, so it also works if the delay is permanent |
| Keep a narrow sample for longer, widened by a drift bound | Not built: it hides any step or freeze below the round trip for minutes |
| A clock that has not moved against ours rules out a freeze, however wrong it is | Built. The third voter is awaited only until it has been sampled after a jump |
| A monotonic reading in pings, to tell a step from a freeze | Not built. If two machines freeze together and one then corrects its wall clock, it reports a step, and the TTL ends early |

Real processes ran behind a proxy that delayed one follower by 400 ms and limited each of its
connections to 1 MB in flight, at 20,000 writes/s for 22 s. A test build added 4 s to one wall
clock. Two clusters ran at once on a shared machine, with load averages of 30 to 60, so the
latencies are noisy. Lateness is that of a probe every 0.3 s, and includes the grace of 100 ms.

| Build | Fast clock | Checker violations | Worst lateness, ms | p99, ms |
|---|---|---|---|---|
| Before | leader | 15,014, 14,807, 13,701 | 4,086 | 37, 29, 86 |
| Before | follower | 11,331, 9,094, 8,412 | 4,092 | 3,604, 3,195, 3,686 |
| Only the ping connection | leader | 0, 0 | 97 | 24, 95 |
| Only the ping connection | follower | 0, 0 | 98 | 45, 90 |
| Only the clock rules | leader | 102, 93, 128 | 4,094 | 63, 164, 508 |
| Only the clock rules | follower | 41, 0, 0 | 98 | 1,606, 1,933, 253 |
| Both | leader | 0 in 4 runs | 97 | 63, 39, 170, 449 |
| Both | follower | 0 in 4 runs | 97 | 62, 60, 289, 668 |

So the connection alone cures this case. The rules matter for writes without a clock, which the
benchmark does not send, and for delays that pings share. At 60,000 writes/s with 3 MB in flight,
one run each, p99 fell from 778 to 15 ms and lateness from 802 to 98 ms. A clock 4 s slow caused
no violation with either build, nor did the fast one with either follower on the old version.

Without the ping connection, the violations that were traced came from gaps of over 2.5 s between
replies, in which the slow voter had no vote. A router's buffer could do the same. Letting any
message keep the vote would cover that, and was not built.

A property test of freezes, steps and delays broke the exclusion rule twice, and an older test once:

- After a freeze, an old sample of a correct clock is behind. It was excluded as the wrong one,
  and the leader's own wrong clock then advanced log time.
- That old sample and the frozen leader together excluded the one fresh, correct clock.
  Two samples are now compared only if each was taken after the other clock's last jump.
- Dropping narrow samples at a jump widened the bounds before the exclusion could apply.
  A sample is now replaced by the first one from after the jump.

One gap is known from reading only, and is older than these changes. A corrected clock keeps its
wrong vote until its next reply, so a second clock that goes wrong in the same direction within
that second makes a majority with it. No rule can close it: clocks are read at different times, so
two that were wrong in turn look like two that are wrong together. Demanding a newer sample after each
jump would only shorten the window, and cost every freeze a second round trip. The manual now counts a
corrected clock as wrong until its next reply. A [later review](promise-audit.md#review-of-the-changes-since-3db0fe2)
found three more gaps, which were closed.

## Rounds replace samples

The gap above, "no rule can close it", was a wrong guess. Two clocks that are wrong in turn look like two that
are wrong together only if their readings are from different times. `TestClocksThatAreWrongInTurnExpireNothing`
sets one clock after another an hour off, 10 ms apart, and the old code expired a hold of a minute at once.

The leader now pings all voters together, and combines readings only within that *round*, by the plain order
statistic. Each result is true by itself, so results can be intersected, each widened by 1% of its age. That
replaced the exclusion of clocks, the search for jumps, the rules on which samples are comparable, and three ways
of discarding samples. Rounds run only while a shard has requests, and shards with the same voters share them.

| Option | Verdict |
|---|---|
| Within a round, leave out a clock that disagrees with a majority | Unsafe, by reasoning: with a freeze between two readings, the older correct one is left out. The intersection with older results keeps the bounds narrow instead |
| Trust an old upper bound while the clocks that answered are steady | Unsafe if a freeze equals the error of a clock that is corrected meanwhile |
| A confirmation replaces the shard's upper bound | Built first. With a fast clock and a slow voter, one write that needed a confirmation made the holds of all other writers expire 4 s late |
| A confirmation's result belongs to the writes that waited for it | Built. No later reply can undo it, so no reply needs discarding |

The cost: with one clock fast and another voter over 0.6 s away, a write without a clock counts its TTL from the
fast one. With that voter nearer, each such write waits for it. A shard's first write after 3 s without requests
takes one more round trip.

## A writer that was frozen with the leader

The manual listed "the leader was suspended, and the writer's clock is behind as well" as two faults. With the
client on the leader's virtual machine it is one, and its clock agrees exactly with the stale bounds.

| Option | Verdict |
|---|---|
| The acknowledgements that commit the write vouch for its time | They come after the commit. The entry could stay provisional until a later one confirms it, but a new leader cannot tell whether the last ones were, and would have to extend acknowledged holds by the failover's length |
| Ping before every write with a TTL | Needs no assumption about writers, but costs every hold a round trip |
| Distrust connections from a local address | Misses containers, and a local writer that goes through a relay |
| Each write names its clock, by a hash of the kernel's boot ID | Built, at 5 bytes a write. The leader's own ID, or none, costs the round trip |

If a majority of the voters has the leader's ID, as in a local cluster, pings could show no freeze, so they are skipped.
What remains takes two machines with wrong clocks, and was among the assumptions until [LIMIT-4](bug-limit-4-suspended-leader-and-slow-writer.md) removed both shortcuts.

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

## The resulting rules

**How the leader knows the time.** It trusts no single clock, not even its own. About once a second while a shard has requests, it pings all voters at once, and takes the range of time that a majority of the replies supports. Records expire by the early end of that range, and TTLs count from its late end. Replies to different pings are never combined, so the same majority must be correct only for one round trip.

A leader may have been suspended since those pings, together with its clocks. So each request that depends on the time also needs newer readings from the other voters:

| Request | The other clock | Extra round trips |
|---|---|---|
| A read | the followers', in the round trip that confirms the read | none |
| A write that sets a TTL, or may read a record with one | the voters', which the leader pings first | one |

A TTL counts from no earlier than the result of those pings. Concurrent writes to shards with the same voters share them, so a leader pings each set of voters at most once a millisecond. If a follower's clock disagrees with the range, reads wait for such pings too.

The Go client takes deadlines and `SettledAt` only from a time that a majority of some shard's clocks has reached. A node without replicas copies that time from another. Until a node has it, its responses set `cluster_time_unconfirmed`, and a plain gRPC caller must not rely on their time.
