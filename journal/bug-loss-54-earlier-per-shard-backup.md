# LOSS-54: a retry applied twice after the restore of a per-shard backup of 729ebc2

**Found by** a model tester of the operator's tools.

**Symptom.** The command of 729ebc2 backed up nodes of 7744f2b with `--per-shard`. This release restored that backup without a warning, and an increment's retry with its idempotency key applied again.

**Cause.** 729ebc2 writes format version 2 even if results are missing, and the restore trusted it. The [fix of LOSS-16](bug-loss-16-backup-of-restored-cluster.md) marked only new backups.

**Fix.** A per-shard backup counts as complete only with `results_checked`, which this release writes if it took every piece. The digest omits the field, so 729ebc2, which ignores it, computes the same digest. Damage to the field's name makes the restore assume that results are missing.

**Test.** `TestRestoreAssumesMissingResultsInPerShardBackupOfEarlierRelease` and `TestResumedBackupOfEarlierReleaseMayLackResults`.

**Cost.** After the restore of any per-shard backup of 729ebc2, even a complete one, new idempotency keys are rejected until 10 minutes after that backup ended.
