# LOAD-1: the log's limit kept ending, and large writes went unacknowledged

**Found by** the model that made [the first fix](bug-load-1-children-flood-log.md), with `VALUE_BYTES=500000 RATE=20` in `pause/split-floods-saturated-log.sh`. The script itself also failed once on busy cores, with a write of 2.8 s on the quiet shard long after the cutover.

**Causes and fixes**, from traces of each node's limit, window and log queue:

| Cause | Fix |
|---|---|
| One sample with a low rate ended a node's limit: a stall of 0.1 s, or a full window. Its leaders then refilled the logs | A limit ends after 2 s without use, and does not rise meanwhile |
| The log's share was counted when a batch was written, and swung between 0 and 1.6 | The limit follows a moving average of what is appended, and the log's queue |
| After a cutover, three nodes each had their parent's rate, and fell by a tenth per sample, for 5 s | At its start, and while the queue exceeds 200 ms, a limit is the node's own part of the target at once |
| Three minimum limits of 1 MiB/s exceed a slow disk | The minimum is at most a tenth of the bandwidth |
| A small write waited out the delay of the last large one | A write waits for its own bytes, before its proposal |
| A commit of 0.8 s counted as a stalled store, so children changed leaders | 3d5bbb4 |
| A client abandoned an attempt after 1 s, ignored its success, and waited for the repeat at the end of the queue. Writes applied steadily, but none was acknowledged for up to 3.3 s, even before the split | `OUTCOME_APPLIED` of an abandoned attempt ends the transaction. Its repeat is deduplicated like any late attempt |

**Tests.** These fail without the fixes: `TestLimitsOfThreeNodesEndTheBacklogOfACutover` (a quiet write of 1.2 s), `TestLimitOutlastsAStallOfTheProcess`, `TestMinimumLimitsOfThreeNodesFitASlowDisk` and `TestLateSuccessOfAbandonedAttemptEndsTheWrite`. The simulation knows no bandwidth, so `TestLargeValuesDoNotFloodSaturatedLog` tests the windows alone. Before 3d5bbb4, 4 of 12 seeds had a write of over 2 s; with it, the slowest of 16 took 1.7 s.

| Disk, children, value; three clusters on four cores | Longest gap in the hot range, s | Slowest write of the quiet shard, s |
|---|---|---|
| 5 MiB/s, 64, 4 KB | 0.29 | 0.67 |
| 5 MiB/s, 2, 4 KB | 0.18 | 0.42 |
| 2 MiB/s, 64, 4 KB | 0.38 | 0.87 |
| 5 MiB/s, 64, 100 KB | 0.46 | 0.69 |
| 5 MiB/s, 64, 500 KB; two runs | 0.65, 0.38 (2.0 without the client's fix) | 0.88, 0.94 (3.8 before) |
| 5 MiB/s, 64, 1 MB | 0.58 (3.3 without the client's fix) | 0.98 |

**Cost.** One large write is itself a queue, so values of 500 KB get about 85% of a disk of 5 MiB/s.

**A limit.** While the bandwidth is unknown, a node that has not yet committed anything has a longer target for its window. In the simulation it took about two thirds of the log.
