# LOSS-100: the retry of a partly undone range delete reported success

**Found by** the model reviewer of LOSS-83's fix. After `delete --prefix seat/` and a restore of `seat/e42/`, the retry was replayed as applied, while those records existed.

**Cause.** The check used the partition of the idempotency row, which for a range delete is only that of its first key.

**Fix.** The check uses the deleted part. A split can separate the row from those keys, so the replay [asks their shards](bug-loss-83-undone-write-replayed.md#results-that-lie-outside-the-prefixes). It compares the result's version, because a replay renews the row's.

**Tests.** `TestRetryOfRangeDeleteThatPrefixRestoreHasPartlyUndoneIsRejected` and `TestRetryOfPartlyUndoneRangeDeleteIsRejectedAfterSplit`.
