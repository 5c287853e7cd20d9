# TEST-3: tests that fail now and then

**Found by** a run of CI on a busy machine, and by sweeps of seeds. No test's timing, workload or seed changed.

## `TestSuspendedHeartbeatsDoNotDelayAnElection`: fixed

In 6 of 1,000 runs, the election took over 900 ms.

**Cause.** A follower watched an idle leader for 1 s, but a failure shows only at the next ping, up to 250 ms later. One follower's watch could end first. When the other woke it, it began a full lease, and ignored pre-votes.

**Fix.** The watch lasts one ping interval longer. The same 1,000 runs pass. It costs one more ping after a shard's last request.

## `TestSlowLeaderIsReplaced/packet-loss`: fixed

The test's command fails with a `-race` build at low priority on three busy cores.

**First cause.** A loss adds at most 200 ms to a leader's estimate, which had to be three times another voter's. Once all nodes took 100 ms, no loss sufficed. A leader that is slower overall is now also judged by loss alone. `TestEvenlyBusyCoresHideNoPacketLoss` fails without that.

**Second cause.** Starved nodes send few, large segments. In a traced run, a link's meter held at most 36 segments and 1.7 losses, and it tolerates 2. A link with under 100 recent segments is now judged with a half-life of 8 s, once it has lost 2.5% of them on five separate occasions. `TestLossOfSparseLinksIsFound` fails without that. In the simulation, 5% loss was found in 4 to 6 s at 40 writes/s, and in 10 to 17 s at 10 writes/s. An even loss of 2 or 5% got no verdict in 48 runs of 30 s. The test passed three of three runs at low priority on three busy cores; their latency was not recorded. The cost is that loss on a sparse link now also starts the probes of the other links, at up to 250 empty messages a second.

With only the first fix:

| Median latency of the run | Passed before | Passed after |
|---|---|---|
| Under 50 ms | 5 of 5 | 4 of 4 |
| 70 to 170 ms | 2 of 5 | 3 of 3 |
| 190 ms or more | 1 of 6 | 1 of 6 |

## `TestPacketLimitCausesNoCollapse`: open

1 of 400 seeds fails; the default one passes. As [before](control-plane.md), a node with several leaderships is slower than its peers in the overload, here with round trips of 324 ms. It hands them over, and the test allows no request for votes. Goodput stays within the test's limits. No fix was tried: two later sweeps, of 400 and 330 seeds, had no handover to try one on.

Two of those 400 failed because the test was wrong. It compared the light load's goodput with 85% of the nominal 90 writes/s, but its random arrivals had offered only 76 and 73, all of which were served. It now compares with 85% of the offered rate.

A last sweep of 30 seeds had no handover either. But seed 2 failed the light load's limit, with 73.6 writes/s against 78.4. That was not traced.

## `TestCutoverPause` with `-relays` on crowded cores: traced causes fixed

Its limit is 1.5 s. These runs of 0e72d37 had two clusters for each core, and `GOMAXPROCS=32`. No pause reached the promised 2 s.

| Run | Trials over 1.5 s | Longest pauses, ms |
|---|---|---|
| `TestCutoverPause`, 200 trials | 1 | 1,938; 1,410 |
| `TestCutoverPauseWithBriefFault`, 200 trials | 0 | 1,295; 1,170 |
| `TestCutoverPause` with debug logs, 179 splits with a pause or an inbound partition | 2 | 1,574; 1,509; 1,347 |

The 1,938 ms followed a follower's pause. It did not recur with debug logs, and is not explained.

The four longest of the last row had an inbound partition of the leader. In the worst:

| Time, s | Event |
|---|---|
| 0.85 | The leader, whose heartbeats still arrive, steps down for lack of a quorum |
| 1.07 | Its successor applies the cutover, which names the old leader for one child |
| 1.33 | That child campaigns, after the whole `appointmentTimeout` |
| 1.40 | It has a leader |
| 1.58 | The client repeats its write through another node |

**Cause.** `awaitFirstLeader` skipped that timeout only for a node that is down, impaired or silent, and this one still sends pre-votes. A later trial of 1,669 ms also had a split vote, which took 240 ms: the two children's timers, 30 ms apart, had started at different times.

**Fix.** If the parent has elected a leader since the commit entry, and the named leader does not respond to it, the child on that leader's node starts a pre-vote at once. The other child keeps its timer. `TestChildDoesNotWaitForReplacedLeaderThatReceivesNothing` measures 234 ms without the fix, and allows 50. Voting rules are unchanged. The cost is that a named leader that is only late, just after an election of the parent, can lose its appointment.

**A second delay.** A relay that was cut off held a write for its whole timeout, 1.29 s in all. The client's probe had been served promptly, but an earlier answer of 165 ms explained a stall of up to 330 ms, and the next probe was due only after 1 s. It is now due when the explanation ends. `TestRelayIsProbedAgainOnceItsStallOutlastsItsExplanation` fails without that. The cost is more probes of a stalled relay, within the same budget.

**Results**, with `-relays`, debug logs and five clusters for each two cores. Before, 1 of 240 trials exceeded 1.5 s. With the first fix, the longest of 180 trials with a pause or an inbound partition took 1,342 ms. With both, the longest of 240 took 1,347 ms. The 1,938 ms did not recur, before or after.

## `TestRelayedSaleSurvivesFault/leader_killed`: open

Of seeds 1 to 14, the last fails, with and without the two fixes above. That was not traced. CI runs seed 1.

## Timers under `synctest`

The crash is Go's, and [the one test that met it](test-reliability.md) had already been changed.

**Cost of the earlier probe of a stalled relay.** A model tester overloaded 400 clients on a crowded machine, in 23 trials with it and 23 without.
They sent 217,736 probes instead of 185,721, and dialed 14,001 times instead of 8,836. The highest count of attempts for each request was 1.41 instead of 1.45.

## Later causes

**`TestRelayedSaleSurvivesFault/leader_killed`: fixed.** Seeds 23 and 100 of 100 took 0.52 and 0.56 s, against 0.25. A trace of Raft's messages showed one follower that ignored every pre-vote. It had learned of the crash on its own connection to the leader, and then read the leader's last append from the other, which renewed the lease. Real connections allow that order too. When its turn to campaign comes, a follower now forgets the leader again if that node is still down, and has sent nothing since 10 ms after the notice. `TestLastAppendOfKilledLeaderDoesNotDelayAnElection` measures 474 and 621 ms without that, and allows 150.

**`TestCopiesOfLargeRecordsStayWithinCollectorLimit`: fixed.** Its limit is 410 MiB. A sampler in the node showed that the peaks came as 4,000 callers began: memory outside the heap, which includes their stacks, grew from 53 to over 100 MiB. Nothing paces that, and the throttle's margin was 43 MiB. Two copies at a time, on shared cores with a load average of 60 to 200:

| Throttle | Runs | Peak RSS, MiB |
|---|---|---|
| Unchanged | 36 | 373 to 405, and once 427 |
| gRPC's encodings are allocated under its mutex, so that no crowd of calls passes it first | 20 | 376 to 401 |
| And a margin of at least 80 MiB | 24 | 339 to 380 |

The first change was the first guess, and these runs show no gain from it. It stays because it bounds what the margin must cover. The margin changes only nodes with a budget below about 900 MiB.

After the first fix, seeds 1 to 400 of `leader_killed` pass.

**`TestPacketLimitCausesNoCollapse`: no longer reproduces.** Seeds 1 to 400 pass. Seed 2 already passed before these fixes, with 88 writes/s: a seed replays only on its own commit, and its miss there was not traced.

## The last two, counted again

A model ran `TestPacketLimitCausesNoCollapse` with seeds 1 to 1,000, and all passed. It ran `TestCutoverPause/pause/follower -gateways` for 204 trials, with six clusters on three cores and `GOMAXPROCS=32`; the longest pause was 773 ms. The row is removed for those counts. Neither failure's cause was found.

Other seeds of three scenarios showed [LOAD-61](bug-load-61-last-reply-of-batch-doubles-credit.md), [LOAD-62](bug-load-62-forward-precedes-cutover.md) and [the rest of LOAD-40](bug-load-40-credits-across-zones.md#what-remains).
