# LOSS-105: `backup --partial` omitted acknowledged writes without naming them

Found by a model tester of the operator's tools. Fixed by a model.

**How it showed.** The carts' shard lost its majority under checkouts. The backup named only that range, but also lacked 120 to 400 acknowledged seats.

**Cause.** A read with `lost_shards` takes the intents of those homes as aborted, and told nobody.

**Fix.** The node returns their keys. The manifest lists them for each piece, and `backup` and `restore` print them, also after `--fill-from`. A partial backup is refused for a restore or an export that needs one, as for a missing range.

Marking their partitions as missing, as an export does, was rejected: one lock would have dropped a whole event's seats from what may be the last copy.

**Tests.** `TestReadNamesWritesThatOnlyLostShardCanDecide`, `TestBackupNamesKeysThatLostShardKeepsLocked`, and the tester's script.

**A second form**, which a model reviewer found. After `--fill-from`, a prefix restore and `export --from-backup` accepted the backup, and did not name its locked keys. Both now name those of their ranges. `TestPrefixRestoreAndExportNameLockedKeysOfTheirRanges` failed without it.

**Cost.** A backup with locked keys has format 4, which v0.5.0 refuses. A node of v0.5.0 names none.

**What remains.** With nodes of v0.5.0 and the later command, the tester's script showed the bug in one of three runs with a recorded result: 67 of 26,752 acknowledged seats were missing. `export --partial` passed no lock in 60 s. Those nodes report no such key, and refusing every range that they serve would make a partial backup useless. `TestKnownBugPartialBackupThroughOldNodeNamesNoLockedKey` and `TestKnownBugStuckLockOnOldNodeStopsPartialExport` use fakes of those nodes.
