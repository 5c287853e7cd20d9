# TEST-3: tests that fail now and then

**Found by** a run of CI on a busy machine, and by sweeps of seeds. No test's limits, timing, workload or seed changed.

## `TestSuspendedHeartbeatsDoNotDelayAnElection`: fixed

In 6 of 1,000 runs, the election took over 900 ms.

**Cause.** A follower watched an idle leader for 1 s, but a failure shows only at the next ping, up to 250 ms later. One follower's watch could end first. When the other woke it, it began a full lease, and ignored pre-votes.

**Fix.** The watch lasts one ping interval longer. The same 1,000 runs pass. It costs one more ping after a shard's last request.

## `TestSlowLeaderIsReplaced/packet-loss`: partly fixed

The test's command fails with a `-race` build at low priority on three busy cores.

**First cause, fixed.** A loss adds at most 200 ms to a leader's estimate, which had to be three times another voter's. Once all nodes took 100 ms, no loss sufficed. A leader that is slower overall is now also judged by loss alone. `TestEvenlyBusyCoresHideNoPacketLoss` fails without that.

**Second cause, open.** Starved nodes send few, large segments. In a traced run, a link's meter held at most 36 segments and 1.7 losses, and it tolerates 2. `TestKnownBugLossOfSparseLinksIsNotFound` shows this. A longer half-life for sparse links was not tried.

| Median latency of the run | Passed before | Passed after |
|---|---|---|
| Under 50 ms | 5 of 5 | 4 of 4 |
| 70 to 170 ms | 2 of 5 | 3 of 3 |
| 190 ms or more | 1 of 6 | 1 of 6 |

## `TestPacketLimitCausesNoCollapse`: open

1 of 400 seeds fails; the default one passes. As [before](control-plane.md), a node with several leaderships is slower than its peers in the overload, here with round trips of 324 ms. It hands them over, and the test allows no request for votes. Goodput stays within the test's limits. No fix was tried.

## Timers under `synctest`

The crash is Go's, and [the one test that met it](test-reliability.md) had already been changed.
