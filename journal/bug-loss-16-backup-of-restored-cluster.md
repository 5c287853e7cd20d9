# LOSS-16: a backup of a restored cluster forgot that results were missing

**Found by** the model tester of snapshots, with `snapshots/backup-forgets-missing-results.sh`.

**Symptom.** After a backup of 7744f2b, a restore, a backup and another restore, all within 10 minutes, a retry applied twice.

**Cause.** The time until which results are missing is in the retry table, which no backup holds.

**Fix.** A capture keeps that one entry of the table. `ReadShard` says that results are missing until log time or confirmed cluster time passes that time. The backup
then has format version 1, so its restore rejects unknown idempotency keys too.

**Test.** `TestRetryDoesNotApplyTwiceAfterBackupOfReleasedNode`, for both kinds of backup.

**Cost.** The second cluster rejects new idempotency keys until 10 minutes after the second backup, not the first:
a field for the exact time would fail the manifest's checksum in 729ebc2.
