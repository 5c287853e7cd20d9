# LOSS-16: a per-shard backup of 7744f2b lacks its idempotency keys

**Found by** the model tester of backups, with `backup/per-shard-backup-drops-idempotency-keys.sh`.

**Symptom.** After a restore, a retry applied twice, although the manifest had format version 2.

**Cause.** 7744f2b has no call that returns its idempotency rows, and the command did not look at the release of the node.

**Fix.** The command asks each node for its release. If one is of cluster version 1, the manifest has format version 1. Before it writes a record of such a backup, `restore` tells every shard how long the missing results would still last, and checks again that the cluster is empty. Until then, the shard rejects a write whose idempotency key has no result. So a retry within the promised 10 minutes does not apply twice.

The shard keeps that time as the deadline of a reserved client in its retry table, which children of a split inherit and both earlier releases store. The command sends a duration, so its clock is not compared with the cluster's. It takes the backup's end from the manifest's modification time, because a new field would fail the checksum in 729ebc2, and backups of 7744f2b would lack it. A time before `started_at` counts as the present.

**Test.** `TestRetryDoesNotApplyTwiceAfterBackupOfReleasedNode`, through a split and a restart, `TestNewIdempotencyKeyIsRejectedWhileResultsAreMissing` and `TestRestoreCoversTheRestOfTheWindowOfMissingResults`. `TestBackupDuringUpgradeIsPerShardOnlyOnRequest` checks the format version.

**Cost.** For up to 10 minutes after such a backup ended, or was copied without its times, the restored cluster also rejects idempotency keys that are new. The backup makes two more calls for each shard.

**Limit.** The retry gets a rejection, not its first result, which 7744f2b does not disclose. A leader of 729ebc2 rejects nothing: the restore waits instead if one answers it, but cannot foresee one that is elected later.

**Rejected.** A warning alone, which was the first fix: the retry still applied twice. Refusing the backup would leave an upgrade without one. Always delaying the restore would also withhold reads and other writes.
