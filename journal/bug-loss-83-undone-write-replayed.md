# LOSS-83: the retry of a write that a prefix restore had undone reported success

**Found by** a model's reading of the manual. A hold with an idempotency key replayed as applied while its seat was free.

**Options.** Deleting the later idempotency rows would apply a forced transaction twice outside the prefix. Rejecting all unknown keys, as after a recovery, would stop sales for 10 minutes. Neither was built.

**Fix.** The shard stores which writes of the range were undone: those after the backup's version, or the archive's time, up to the clear. Their replays are rejected with `REASON_RESULTS_MISSING` until the key expires. Conflicts, and earlier and later writes, replay as before. It needs cluster version 4.

**Limits.** With an archive, a write's time comes from its row's expiry, so the last 0.3 s before `--as-of` are rejected too. Two restores of one range within 20 minutes reject the union.

## Results that lie outside the prefixes

The first fix missed a transaction whose home is outside the prefixes, which needs `--force`, and the rest of [LOSS-100](bug-loss-100-undone-range-delete-replayed.md). The shard of the result knew of no restore. A model fixed both with one rule: before a node passes on a replay, it asks the shards of the written keys.

| Option | Result |
|---|---|
| The restore tells the shards of the results | Not built. Nothing records where a range delete began, so that is every earlier shard, and one that is down would stop the restore |
| Each prepare reports the restores of its partition | Not built. A home replays after any one conflict, also if another prepare was refused, and a range delete has no prepare |
| **A replay asks** | Built. First attempts pay nothing. A replay takes one more commit, and is refused while a shard of its keys is down |

A participant's versions do not say whether the backup has a transaction: one that was prepared at the capture can commit later with a lower version. The backup's time does not either, since it comes from the command's host. So the restore stores the backup's versions of the homes that its links name. Above 16 KiB of those, it keeps only the lowest, and rejects more replays. So it does for a transaction that had committed at the capture but was not released, if its version exceeds the participant's.

**Tests.** `TestRetryOfWriteThatPrefixRestoreHasUndoneIsRejected`, `TestRetryOfTransactionThatForcedRestoreHasTornIsRejected` and `TestReplayIsCheckedAgainstBackupOfItsHome`.

## A cluster restored from a later backup

A backup of those 10 minutes had the idempotency rows but not the record, so the write replayed as applied in a restored cluster. The model that wrote the first fix had listed that, and another model reproduced and fixed it.

| Option | Result |
|---|---|
| The backup omits or rewrites the undone results | Not built. A home does not know of the restore, and its row does not name the written keys |
| The backup says that it lacks results | Not built. The restored cluster would reject every new idempotency key for 10 minutes, and the rows that it has would still replay |
| A list in the manifest | Not built. Two RPCs, the progress file and the archive's bases would each need it, and a backup by the command of v0.5.0 would drop it |
| **Each entry travels as an idempotency result with a reserved key** | Built. Every path that copies results copies it, and no format version changes |

A restore records those entries in the shards of their ranges before it loads any result, so no retry is replayed in between. The results keep their versions and expiries, and the new epoch lies above them, so the same check applies. An archive takes the entries from the replayed tables. A load used to cut every expiry to one window, which moved the derived time of a range delete's remainder back by up to 10 minutes; applied results now keep up to two.

A target below cluster version 4 cannot store the entries. It gets no results instead, and rejects unknown keys until they would have expired.

**Cost.** A restore reads the sections that have such entries once more.

**Tests.** `TestRestoredClusterRejectsRetryOfWriteThatPrefixRestoreHadUndone` uses real processes: a backup, a per-shard backup of its copy, and an archive, each into other shards. `TestBackupCarriesUndoneWritesAmongOrderedResults` and `TestClusterThatCannotRecordUndoneWritesReplaysNoResultOfBackup` cover the rest.

## The command of v0.5.0

A model tester restored a prefix with that command at cluster version 4. Only the command reported the replacement, so the retry replayed as applied again. A full restore by that command likewise loaded the entries above as ordinary results.

The shard now records the replacement itself when a run marks its keys as loaded without having reported one. It assumes the worst: the backup has no write of the range, and all other keys were replaced too. Recording that at the clear would have been shorter, but the exact record that follows could not narrow it. Refusing the old command would have broken a documented program. For the full restore there is no such fallback, because one shard cannot tell the others, so a shard refuses to load an unexpired entry as a result, and the later command resumes.

**Cost.** After a prefix restore by the old command, the retries of the writes that it kept are rejected too, and a second restore may need `--force`.

**Tests.** `TestRestoreThatRecordsNoReplacementRejectsEveryEarlierReplay` and `TestBackupCarriesUndoneWritesAmongOrderedResults`.

## Nodes of v0.5.0 as the target

A model reviewer restored such a backup into nodes of v0.5.0, and the undone write replayed as applied. Those nodes verify the pieces for the command, but do not report the entries, so the fallback for a target below cluster version 4 never ran. Its test had let the command verify.

A model fixed it. Below cluster version 4, the command itself searches each section that has results. The reviewer's script now gets `REASON_RESULTS_MISSING`. Omitting only the undone results was rejected for the reason above: a row does not name the written keys.

**Cost.** Such a restore reads those sections once more. If it finds an entry, the target rejects every idempotency key for up to 10 minutes, also a new one.

**Test.** `TestNodeOfLatestReleaseReplaysNoWriteThatPrefixRestoreHadUndone` failed without it.
