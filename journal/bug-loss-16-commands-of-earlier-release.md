# LOSS-16: commands of 729ebc2 forget that results are missing

**Found by** the model tester `rows`, with `rows/old-command-forgets-missing-results.sh`.

**Symptom.** After [a backup of a restored cluster](bug-loss-16-backup-of-restored-cluster.md) and its restore, a retry applied twice if either command was that of 729ebc2.

**Cause.** Its `backup` ignores `lacks_idempotency_results`, and writes format version 2. Its `restore` does not compensate for format version 1.

**Fix, for `backup`.** While results are missing, `ReadShard` refuses a request without `accepts_missing_results`.

**Test.** `TestShardWithMissingResultsRefusesCallerThatIgnoresThem` fails without the fix.

**Cost.** An earlier `backup` command fails for up to 10 minutes after such a restore.

**Still open, for `restore`** (`OLD_STEP=restore`): `TestKnownBugRestoreCommandOfEarlierReleaseLetsRetryApplyTwice`. That command does not tell the cluster the backup's format version, so no node can tell missing results from a backup that had none. A new backup format, which was not built, would make it refuse this release's backups, but not those that 7744f2b wrote.
