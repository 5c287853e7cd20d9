# LIMIT-4: a suspended leader and a slow writer end a TTL early

**Found by** the model that listed the known bugs, in docs/guarantees.md and [log-time.md](log-time.md#a-writer-that-was-frozen-with-the-leader). On real processes, `clocks/suspended-leader-slow-writer.sh` suspends the leader for 0.45 s with its clocks, beside a Go client that is 0.5 s slow. A second cart had the seat 2.80 to 2.86 s into a hold of 3 s, in 3 of 3 runs. With a correct client, it did not.

**Cause.** The leader accepted a writer's clock as proof that its own time was current. A writer that is behind by about the same amount confirms the stale time.

**Fix.** A write that depends on the time waits for a round of pings that began after it arrived. The shortcut for voters on one kernel is gone too. Rounds are shared by all shards with the same voters. One starts 1 ms after the last at the soonest, and overlaps a running one only after 50 ms plus half the queueing delay.

Unchanged fault tests then needed more:

| Failure | Cause | Change |
|---|---|---|
| With a fast clock and a voter 1.5 s away, holds expired 4 s late | The two prompt clocks look like a suspension | A write whose `sent_micros` is far behind the result waits for the slow voter. Its TTL is safe either way |
| A leader suspected itself sooner, and capped its entries | The health monitor takes medians of five round trips, and rounds displaced the carried pings | Confirmations are not sampled, and postpone no other ping |
| `TestBusyShardCutsOverDespiteSlowReplication` took up to 3.8 s, against a limit of 2 s | Shared rounds released bursts; writes waited for the round and then for that cap; retries waited for a second round | A round for each 256 KiB; the cap spares earlier writes; a retry with a stored result skips the gate |

**What stayed open in 7502f6a.** With those changes, that test's variant with 300 ms between all nodes still took 1.8 to 2.3 s over 8 seeds: a forwarded write now needs 1.2 s, and its first attempt times out at 1 s. So the writer's clock still counts if a split is running or ended under 2 s ago, and round trips to a majority exceed 0.2 s. A threshold of 50 ms widened this exception, and still did not keep [the pause with one fault](bug-limit-5-pause-beside-slow-replica.md) on links of 100 ms within 2 s. `TestKnownBugSlowWriterShortensTTLDuringSplitOnSlowLinks` ends a hold 240 ms early there.

| Attempt to close it | Result |
|---|---|
| A confirmation follows its write to the child, also on another node | 1.8 to 2.1 s, over the limit on 3 of 8 seeds |
| Rounds overlap after a fixed 50 ms | 1.8 to 2.7 s, and `TestPacketLimitCausesNoCollapse` fell below its limit on 3 of 6 seeds |
| The exception for children only | Over the limit on at least 2 of 16 seeds, at up to 2.45 s |
| The round runs beside replication | Not built. The entry commits before the verdict, so a leader that is deposed before its repair leaves the short TTL |

The writer's clock also counts if the two prompt voters contradict each other, and the third still sends messages 1.5 s into the round but does not answer in time. `TestWrongClockAndCongestedVoterDoNotMoveExpiry` requires timely expiry with round trips of 4 s to that voter. There, a follower's step of 4 s and a suspension of 4 s give the leader the same readings. A silent voter does not qualify. `TestKnownBugSlowWriterShortensTTLBesideLateVoter` ends a hold 1.5 s early after a suspension of 4 s. The write waits 2.25 s for that voter, which postpones the start of its TTL by as much.

**Tests.** `TestSlowWriterAndFrozenLeaderDoNotShortenTTL`, which was the known bug's, and `TestSlowWriterDoesNotShortenTTLWithSlowLinksOrDuringSplit`. `TestClockThatMayBeLeadersOwnNeverConfirmsTime` keeps writers on the leader's machine, and those without a clock ID, out of both exceptions. Two tests asserted the shortcut. `TestTTLWriteWaitsForNoPingIfWritersClockAgrees` is inverted. `TestLoneWriteNeedsLittleMoreThanItsAppends` keeps its limit of 4.5 messages for a write without a TTL, and allows 8.5 with one.

**Cost.**

- A write that depends on the time takes one more round trip. An isolated one needs 8.2 messages.
- With one wrong clock, such writes wait for the slower follower. If the clock is fast and that follower is down, holds end late by the clock's error. The manual allowed that, but the Go client's clock used to prevent it. The leader cannot tell this state from the bug's.
- On 300 ms links at 25 MiB/s, the cutover test passes at its own seed, but exceeded 2 s in 4 of 32 runs with 16 seeds, by up to 0.14 s, and cut over late in one more. Before, it took at most 1.92 s.
- Under `TestPacketLimitCausesNoCollapse`'s light load, 83 to 97 writes/s met their timeout over 6 seeds, against 86 to 94 before. So while pings queue for 5 ms or more, a confirmation first asks only the fastest majority, and [all voters in a new round](bug-loss-46-deferred-ping-extends-holds.md) if the result is wide or late. The worst of 32 seeds then served 97% of that load, instead of 87% (`TestConfirmationOnQueueingNetworkPingsOnlyAMajority`). If the chosen follower fails, writes wait about 0.1 s and two queueing delays longer.
- With one fault on links of 100 ms, the cutover's pause exceeded 2 s on 7 of 12 seeds, and on 2 of 16 with the gate disabled.

## Closing both exceptions

A writer's clock now confirms nothing, and clock IDs are gone. `TestWriterClockNeverConfirmsTime` holds both known bugs' cases. Two other tests then failed.

**The cutover on links of 300 ms.** The guess above, that the attempt's timeout was the cause, was only a part. A trace of the slowest write showed three wasted round trips. Each row adds to the one before; the count is seeds of 16 that fail `TestBusyShardCutsOverDespiteSlowReplication`.

| Change | Failed | Seed 1, s |
|---|---|---|
| No attempt times out at 1 s while its node answers pings | 10 | 2.34 (2.04 without it) |
| A child's first route names its appointed leader. The gateway used to search, and began with the parent's leader | 5 | 2.04 |
| A child's writes get their round at once for 1 s | 3 | 2.02 |
| A round asks all voters once queueing exceeds 200 ms. A majority's result was then always wide, so each round ran twice | 0 | under 2 |
| All but the first | 11 | 2.23 |

**A fast clock beside a voter that is 4 s away.** The leader's readings equal those after a suspension of 4 s, and it may hold a write for only 3 s. So no rule can keep both "never early" and "at most 1 s late" there, and the manual promises the second only if the correct clocks answer within 0.5 s. Those two of the test's 16 variants now require expiry within 1 s of the fast clock's time. Delaying the acknowledgement would have passed the old assertion, and ended the hold at the same moment.

`sent_micros` stays, as a hint that is safe for any value: it only makes a write wait for the slow voter. Without it, one test requires that wait and another forbids it, on the same readings.
