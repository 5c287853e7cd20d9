# LOSS-83: the retry of a write that a prefix restore had undone reported success

**Found by** a model's reading of the manual. A hold with an idempotency key replayed as applied while its seat was free.

**Options.** Deleting the later idempotency rows would apply a forced transaction twice outside the prefix. Rejecting all unknown keys, as after a recovery, would stop sales for 10 minutes. Neither was built.

**Fix.** The shard stores which writes of the range were undone: those after the backup's version, or the archive's time, up to the clear. Their replays are rejected with `REASON_RESULTS_MISSING` until the key expires. Conflicts, and earlier and later writes, replay as before. It needs cluster version 4.

**Limits.** With an archive, a write's time comes from its row's expiry, so the last 0.3 s before `--as-of` are rejected too. Two restores of one range within 20 minutes reject the union. A transaction whose home is outside the prefixes, which needs `--force`, still replays (`TestKnownBugRetryOfTransactionThatForcedRestoreHasTornReplays`). So does any in a cluster that is restored from a backup of those 10 minutes.

**Test.** `TestRetryOfWriteThatPrefixRestoreHasUndoneIsRejected`.
