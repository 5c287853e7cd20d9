# LOSS-37: a resumed import or restore omitted records that nobody had deleted (partly fixed)

**Found by** the model tester of transfers, as a regression of the fix of LOSS-13.

**Symptom.** The command named up to 21,732 keys as possibly deleted, left them absent, and exited with 5.

**Cause.** The shard's version counter no longer proved that they were unwritten.

| Script in `transfers/` | Cause | Fix | Test, which fails without it |
|---|---|---|---|
| `resumed-overwrite-drops-lines.sh` | A shard ends a conditional load at 8 MiB of stored values, and that prefix raised the counter past the whole chunk | An import reads its keys first, and gives each 8 MiB of stored values its own journaled version | `TestResumedOverwriteOfLargeRecordsCompletes` |
| `parallel-imports-drop-lines.sh`, with `NODE_RELEASE=old` | The counter was read only by a conditional load, which 7744f2b refuses | There it is read by loading an expired record at an unused key, which is checked to be in the same shard | `TestResumedOverwriteOnOldReleaseWritesOnlyUnwrittenLines` |
| `conflicts-make-resumed-restore-drop-records.sh` | A restore left 2^10 versions between records, and each conflict with an idempotency key takes one | Blocks are cut to one request each, and lie 2^24 versions apart | `TestResumedRestoreCompletesAfterConflictsTookVersions` |

The model tester of commands then showed, with `commands/resumed-import-over-expired-values.sh`, that expired values counted toward the 8 MiB, although no read returns them. The shard now drops them as it fetches, so one load can read more than 8 MiB of expired rows that are not purged yet (`TestOnlyUnexpiredValuesEndConditionalLoadEarly`).

**Cost.** For 140 MB of random keys into one shard, with three nodes and the command on three cores, `import` takes 10.0 and 7.4 s instead of 5.7 and 5.8 s. `--overwrite` of the same records takes 15.6 and 16.3 s instead of 17.5 and 17.8 s. A restore uses up to 2^25 versions and keeps up to two keys in memory for each MiB.

**Regression.** Reading the counter had also detected an old leader. Without that, an import into a cluster of mixed releases wrote the lines of some shards and exited with 3, as the model tester of commands showed with `commands/refused-transfer-writes-during-upgrade.sh`. `import` and `restore` now probe every shard first, which costs one more log entry in each. If an old node becomes a leader after that, they exit with 4 and say that records may have been written. `TestRefusalByOldReleaseReportsWhetherRecordsWereWritten` shows both.

**Still open.** Another import raises the counter too (`parallel-imports-drop-lines.sh`, `TestKnownBugAnotherImportMakesResumedImportOmitLines`). No step helps, because each import's would have to exceed all of the other's. These designs were rejected, and not built:

- A temporary key in each load would prove its outcome, but would show in applications' scans.
- Rewriting an imported record in each load would too, but would fail clients' conditions on its version.
- Excluding other imports would let an abandoned checkpoint block them all.

A fix needs a hidden, lasting row that a shard writes with the load, and so a new cluster version.
