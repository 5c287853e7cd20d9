# TOOL-13: the dashboard showed unknown states as healthy

**Found by** the model tester of status commands, with a browser.

**Symptom.** The page stayed healthy while its node was paused, marked no shard of a dead node, read 0 writes/s at a cutover, and showed only an error without the system shard.

**Cause.** The fetch had no timeout, and the state had no field for a degraded shard or an unmeasured rate.

**Fix.** A 10 s timeout; an outline for degraded shards; "unknown" for unmeasured rates, unknown liveness and the split history. `split status` queries the children concurrently, and `--check` says "not known to serve" for shards without a report. Once the answering node has lost the system shard for several seconds, `shard split` names that cause and `--dry-run` fails. `bench spread` writes in no partition of the user's. The benchmark's checker, which accepted an order whose version and TTL another client had changed, compares the low 32 bits of its version. Unavailable shards, which could fill "Busiest shards", have rows of their own.

**Test.** `TestToolsReportMissingNodes` and `TestDashboardWorksWithoutTheSystemShard` check the state document; also `TestRunWritesInNoPartitionOfTheUser` and `TestBegunSplitCompletesWhileSystemShardIsDown`. `TestCheckerAcceptsOnlyTheAcknowledgedVersionOfAnOrder` covers the checker. `TestDashboardDuringOutage` tests the script in a browser.

**Cost.** The driver needs 4 bytes for each order.
