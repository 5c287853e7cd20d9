# LOSS-16: commands of 729ebc2 forget that results are missing

**Found by** the model tester `rows`, with `rows/old-command-forgets-missing-results.sh`.

**Symptom.** After [a backup of a restored cluster](bug-loss-16-backup-of-restored-cluster.md) and its restore, a retry applied twice if either command was that of 729ebc2.

**Cause.** Its `backup` ignores `lacks_idempotency_results`, and writes format version 2. Its `restore` does not compensate for format version 1.

**Fix, for `backup`.** While results are missing, `ReadShard` refuses a request without `accepts_missing_results`.

**Test.** `TestShardWithMissingResultsRefusesCallerThatIgnoresThem` fails without the fix.

**Cost.** An earlier `backup` command fails for up to 10 minutes after such a restore.

**Still open, for `restore`** (`OLD_STEP=restore`): `TestKnownBugRestoreCommandOfEarlierReleaseLetsRetryApplyTwice`. That command does not tell the cluster the backup's format version, so no node can tell missing results from a backup that had none. A new backup format, which was not built, would make it refuse this release's backups, but not those that 7744f2b wrote.

**Tried, and not landed.** That command starts with a recognizable load in every shard: an expired record, expected to be absent, with a version of at least 2^44. Six lines in the evaluator took it to mean that results are missing for 10 minutes. With one real node and the `restore` of 729ebc2:

| | Without | With |
|---|---|---|
| A counter after one increment, a backup of 7744f2b, the restore and a retry | 2 | 1 |
| Writes with new idempotency keys that applied after the restore of a complete backup of 729ebc2 | 20 of 20 | 0 of 20 |

The second row holds for 10 minutes after every restore by that command, whatever the backup's format or age. That breaks programs which follow the manual of 729ebc2, as refusing the command would.

**Why no node can do better.** A backup of format version 1, and one of version 2 with the same records and no results, make that command send the same requests, except for a random version and the manifest's digest. A node cannot invert the digest. So it must treat an unknown idempotency key alike after both: applying it may repeat a write after the first, and rejecting it breaks a correct restore of the second.

**Since closed** by [the sorted import](sorted-import.md), which also replaced the tests named here.
