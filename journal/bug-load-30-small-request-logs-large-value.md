# LOAD-30: a small request that logged a large value stopped a quiet shard's small writes

**Found by** the model tester `connectors`, with `connectors/small-request-stops-quiet-shard.sh`. 63 shards saturated logs of 5 MiB/s. A quiet shard got a put of 1 MB, and then one `SetTTL` or one idempotent conflict on that record. 54 to 128 of its 500 small puts failed.

**Cause.** A write's class followed from the size of its request. [LOAD-27's fix](bug-load-27-large-write-stops-quiet-shard.md) moved the charge to the large writes afterwards, but only if those had no debt, because nothing else bounded such writes.

**Fix.** After a fetch, and again before the evaluation, the evaluator estimates the stored bytes that each write would log. From 16 KiB on, the write moves to the queue of large writes, waits or is refused there, and is fetched again. Replays stay small, as do conflicts that log a value only within a rate limit. What those log is no longer charged to the small writes.

**Tests.** `TestSmallWritesPassSmallRequestThatExceedsShareOfLargeWrites`, `TestOnlyWritesThatLogLargeValueAreReclassified`, `TestWriteIsReclassifiedIfValueGrowsAfterItsFetch` and `TestLargeExcessOfSmallEntryDoesNotDelayTheNext` each fail without their part of the fix. `TestLargeWriteDoesNotStopSmallWritesOfQuietShard` now sends both requests, and fails without the fix because they exceed their share. In the script no small put failed, and the slowest took 0.42 s.

**Cost.** Such a write reads its rows twice. On two cores, 64 callers made 22,694 and 24,645 `SetTTL` calls on 100 KB in 10 s, and 20,388 and 22,523 before. The write also waits as a large put does: in the script it now times out as *unknown*, as a second put of 1 MB did before.

**Not chosen.** Only moving the charge, whatever the debt. A stream of `SetTTL` would then have had the priority of small writes, and no limit.

**A further cost**, measured by the model tester of the fix: beside an overload of large puts, `SetTTL` on records of 20 KB takes about 2 s instead of 25 ms, and 19% are rejected.
