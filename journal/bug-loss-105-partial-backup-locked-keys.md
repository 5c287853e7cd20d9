# LOSS-105: `backup --partial` omitted acknowledged writes without naming them

Found by a model tester of the operator's tools. Fixed by a model.

**How it showed.** The carts' shard lost its majority under checkouts. The backup named only that range, but also lacked 120 to 400 acknowledged seats.

**Cause.** A read with `lost_shards` takes the intents of those homes as aborted, and told nobody.

**Fix.** The node returns their keys. The manifest lists them for each piece, and `backup` and `restore` print them, also after `--fill-from`. A partial backup is refused for a restore or an export that needs one, as for a missing range.

Marking their partitions as missing, as an export does, was rejected: one lock would have dropped a whole event's seats from what may be the last copy.

**Tests.** `TestReadNamesWritesThatOnlyLostShardCanDecide`, `TestBackupNamesKeysThatLostShardKeepsLocked`, and the tester's script.

**A second form**, which a model reviewer found. After `--fill-from`, a prefix restore and `export --from-backup` accepted the backup, and did not name its locked keys. Both now name those of their ranges. `TestPrefixRestoreAndExportNameLockedKeysOfTheirRanges` failed without it.

**Cost.** A backup with locked keys has format 4, which v0.5.0 refuses.

## Nodes of v0.5.0

With those nodes and the later command, the tester's script showed the bug in one of three runs with a recorded result: 67 of 26,752 acknowledged seats were missing. `export --partial` passed no lock in 60 s. A model fixed both in the command.

**The backup.** A later node says in its first message that it names its locked keys. Without that, the command reads the shard again without `lost_shards`. Every release then waits until the earlier locks are gone, so a read that begins is complete. If it fails, the command reads past the locks, and marks the whole piece as a locked range, which is named and refused like a locked key.

| Option | Result |
|---|---|
| Mark every range that such a node serves | Not built. It would refuse the shards that have no lock |
| Read past the locks first, and then ask whether any remain | Not built. A home that returns in between hides the lock that the piece lacks |
| Find the locked partitions with scans | Not built. It takes 3 s for each, and the scans do not read the piece's snapshot |

A partial backup by the command of v0.5.0 cannot be told from one without locks, so the manifest now has `locks_checked`. Without it, every served range is named as locked, but not refused, because that release documents those restores. Its backups with `--fill-from` have no sign of a lost shard, and stay as they are.

**The export.** A page ends before a locked partition, so a scan that times out at a lock was waiting for the partition in which it starts. The command takes that as the locked partition, once the node has shown its release by rejecting `fail_at_stuck_lock`. Only the message of that release tells a lock from an overload.

**Tests.** `TestBackupNamesRangeWhoseOldNodeHasLockedKeys` and `TestPartialExportPassesUnnamedLockOnlyOnOldNode` replace the two expected failures; `TestPartialBackupByOldCommandMayHaveLockedKeysInEachPiece` is new. The tester's script ran with 60 callers, once with five nodes of v0.5.0 and once with two. Both backups named the seats' range, the partial one was refused for it, and the exports ended with 59 and 35 gaps, outside which no acknowledged seat was missing.

**Cost.** Through such a node, a shard with locks takes 6 s longer, and all its keys count as locked. The export takes 3 s for each locked partition: 182 s for those 59. With 1,500 callers, it had passed 64 when the script ended it after 200 s. A shorter wait was not tried, because the node's answer must arrive within it, and a lock that only waits for an election would cost its partition.
