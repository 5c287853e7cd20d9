# CRASH-9: two loads made every later backup fail

**Found by** the model tester `guards` (`guards/loaded-result-blocks-backups.sh`).

**Cause.** A load could store an idempotency result of any size and expiry. Two of them made a backup's block pass the limit of a request, and they never expired.

**Fix.** A loaded result is refused if it is larger than any that a transaction stores, and expires within the window of 10 minutes. A backup skips the oversized rows that an earlier release accepted; no transaction can have made them. There is no cost.

**Rejected.** Refusing a late expiry: a valid backup would then fail to restore into a cluster whose clocks are behind its source's.

**Test.** `TestLoadedResultsStayWithinWhatTransactionsStore` in `internal/shard/kv`.
