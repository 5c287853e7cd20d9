# LOSS-16: a per-shard backup of 7744f2b lacks its idempotency keys (partly fixed)

**Found by** the model tester of backups, with `backup/per-shard-backup-drops-idempotency-keys.sh`.

**Symptom.** After a restore, a retry applied twice, although the manifest had format version 2.

**Cause.** 7744f2b has no call that returns its idempotency rows, and the command did not look at the release of the node.

**Fix.** The command asks each node for its release. If one is of cluster version 1, the manifest has format version 1, and `backup` and `restore` say that clients must wait 10 minutes. A new field in the manifest would have failed the checksum in 729ebc2.

**Test.** `TestBackupDuringUpgradeIsPerShardOnlyOnRequest`.

**Cost.** Two more calls for each shard.

**Still open.** A retry that reaches the restored cluster within 10 minutes of its first attempt applies twice, as after any backup that 7744f2b wrote. Refusing the backup would leave an upgrade without one. Delaying the restore by up to 10 minutes would move the retry outside the promise, but it would still apply twice.
