# LOSS-83: the retry of a write that a prefix restore had undone reported success

**Found by** a model's reading of the manual. A hold with an idempotency key replayed as applied while its seat was free.

**Options.** Deleting the later idempotency rows would apply a forced transaction twice outside the prefix. Rejecting all unknown keys, as after a recovery, would stop sales for 10 minutes. Neither was built.

**Fix.** The shard stores which writes of the range were undone: those after the backup's version, or the archive's time, up to the clear. Their replays are rejected with `REASON_RESULTS_MISSING` until the key expires. Conflicts, and earlier and later writes, replay as before. It needs cluster version 4.

**Limits.** With an archive, a write's time comes from its row's expiry, so the last 0.3 s before `--as-of` are rejected too. Two restores of one range within 20 minutes reject the union. A cluster that is restored from a backup of those 10 minutes has the rows but not the record, so the write replays there.

## Results that lie outside the prefixes

The first fix missed a transaction whose home is outside the prefixes, which needs `--force`, and the rest of [LOSS-100](bug-loss-100-undone-range-delete-replayed.md). The shard of the result knew of no restore. A model fixed both with one rule: before a node passes on a replay, it asks the shards of the written keys.

| Option | Result |
|---|---|
| The restore tells the shards of the results | Not built. Nothing records where a range delete began, so that is every earlier shard, and one that is down would stop the restore |
| Each prepare reports the restores of its partition | Not built. A home replays after any one conflict, also if another prepare was refused, and a range delete has no prepare |
| **A replay asks** | Built. First attempts pay nothing. A replay takes one more commit, and is refused while a shard of its keys is down |

A participant's versions do not say whether the backup has a transaction: one that was prepared at the capture can commit later with a lower version. The backup's time does not either, since it comes from the command's host. So the restore stores the backup's versions of the homes that its links name. Above 16 KiB of those, it keeps only the lowest, and rejects more replays. So it does for a transaction that had committed at the capture but was not released, if its version exceeds the participant's.

**Tests.** `TestRetryOfWriteThatPrefixRestoreHasUndoneIsRejected`, `TestRetryOfTransactionThatForcedRestoreHasTornIsRejected` and `TestReplayIsCheckedAgainstBackupOfItsHome`.
