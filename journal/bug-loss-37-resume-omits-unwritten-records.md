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

## Beside another import

Another import raises the counter too (`parallel-imports-drop-lines.sh`). No step helps, because each import's would have to exceed all of the other's.

**Fix.** An import has a random session ID, which its checkpoint keeps. With each load, the shard writes a receipt: the load's given version, and the span of the keys that it has handled at that version. To resolve a load, the import probes every shard, which fences the load (see LOSS-31) and returns the receipts. A record is unwritten if no receipt has a higher version, and none of its version spans its key.

The receipt is an idempotency row, which earlier releases replicate like any other, so it needs no new cluster version. Its partition is the shard's first key: shards never merge, so the probes find it after any splits. Each probe's response names the next shard's start, so a stale route hides none. A receipt does not count toward `LatestExpiry`, which would make the shard sweep permanently. `imports/import-beside-729ebc2.sh` checks imports and a backup in a cluster of both releases.

`transfers/import-under-writes.sh` then found one deleted key that existed again. Its lines were a record, an expired one, and a record. That run was not traced, but the result follows if a client deletes the key just before the expired line's load, and a kill loses the conflict: the resumed import took the deletion for its own. The receipt therefore also lists the conflicts of the shard's last load, up to 64 KiB of keys. `TestResumedImportDoesNotTakeClientsDeleteForItsOwn` fails without them, and the script then passed 10 runs. A deletion that no receipt lists still counts as the import's.

**Test.** `TestResumedImportWritesExactlyUnwrittenLinesAfterSplitsAndAnotherImport`, `TestImportResumesWholeAndAtOnceAfterAnotherImport` and `TestReceiptCoversEveryLoadOfItsVersionAndIsHidden`.

**Cost.** One more row in each load, and one more log entry in each shard at the end. Resolving an unknown outcome needs every shard. An abandoned import leaves one row in each shard that it wrote. With three nodes and the command on three cores, 133 MiB of random keys took 14.3, 14.2 and 14.7 s, alternating with 14.4, 14.7 and 14.8 s before.

## Still open: nodes of earlier releases

They write no receipt (`TestKnownBugAnotherImportMakesResumedImportOmitLinesOnEarlierRelease`).

**The test passed unexpectedly** in 102 of 200 runs. Its second import had one line, so it raised the counter past the interrupted load only if it drew the higher random offset. Its line now has a version above every offset, and 200 of 200 runs show the bug. So does a real node of 729ebc2, and one of 7744f2b, with a second import of 5 MiB.

**Why no command can fix it.** Take two histories. In one, the load of absent keys never applies. In the other, it applies and clients delete its keys. The resumed import must write the keys in the first, and must not in the second. On those nodes, a load changes only its records, the counter, and a retry result that lasts at most 2 minutes. Once another import has raised the counter above both values and that result has expired, the two states are equal, and so are the checkpoints. The other import may be an earlier release's command, so it cannot be asked to save the counter.

Only a witness in the load's own log entry would separate the histories, and those nodes can hide none:

- 729ebc2 rejects a load that has both records and idempotency results, and 7744f2b loads no results.
- Transactions with idempotency keys, in place of loads, leave a result for only 10 minutes.
- A temporary key in each shard would show in scans of applications' prefixes, until the import resumes.
- Rewriting an imported record in each load would fail clients' conditions on its version.

Excluding other imports would let an abandoned checkpoint block them all, and earlier commands would ignore it.

**Since closed** by [the sorted import](sorted-import.md), which also replaced the tests named here.
