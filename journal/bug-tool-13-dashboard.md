# TOOL-13: the dashboard showed unknown states as healthy

**Found by** the model tester of status commands, with a browser.

**Symptom.** The page stayed healthy while its node was paused, marked no shard of a dead node, read 0 writes/s at a cutover, and showed only an error without the system shard.

**Cause.** The fetch had no timeout, and the state had no field for a degraded shard or an unmeasured rate.

**Fix.** A 10 s timeout; an outline for degraded shards; "unknown" for unmeasured rates, unknown liveness and the split history. `split status` queries the children concurrently, and `--check` says "not known to serve" for shards without a report. Still open: without the system shard, `shard split` blames the shard's leader and `--dry-run` passes; the benchmark's checker accepts an order whose version and TTL were changed; `bench spread` can write inside a user's partition.

**Test.** `TestToolsReportMissingNodes` checks the state document. The script's changes were not run in a browser.

**Cost.** None.
