# LOSS-100: the retry of a partly undone range delete reported success

**Found by** the model reviewer of LOSS-83's fix. After `delete --prefix seat/` and a restore of `seat/e42/`, the retry was replayed as applied, while those records existed.

**Cause.** The check used the partition of the idempotency row, which for a range delete is only that of its first key.

**Fix.** It uses the request's range.

**Limit.** If a split has since separated the row from the restored keys, the row's shard knows of no restore, and the retry still replays. `TestKnownBugRetryOfPartlyUndoneRangeDeleteReplaysAfterSplit` shows it.

**Test.** `TestRetryOfRangeDeleteThatPrefixRestoreHasPartlyUndoneIsRejected`.
