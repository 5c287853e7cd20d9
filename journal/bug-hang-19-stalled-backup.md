# HANG-19: a stalled backup blocked a replica, and pinned its capture

**Found by** the model testers `reports` and `backup`: `reports/backup-reader-blocks-apply.sh`, `backup/stalled-backup-pins-capture.sh`.

**Symptom.** While `backup --per-shard` was paused, a replica that had installed a snapshot applied nothing. While a backup's destination hung, a node that was short of disk kept the capture.

**Cause.** `ReadShard` held its snapshot during `stream.Send`, which blocks for as long as the client does. Closing a store and deleting a capture both waited for it.

**Fix.** Both now close `ShardReader.Revoked`. The handler then returns, which interrupts `Send` and releases the snapshot. The command already starts a piece over after a broken stream, and takes a new capture if one is gone.

**Test.** `TestStalledBackupPinsNoFiles` fails without the fix.

**Cost.** A per-shard read starts over if its shard splits or moves meanwhile. It used to finish, and to delay the deletion of the store.

**A remainder**, found by the model tester `rebuilds` (`rebuilds/stalled-per-shard-backup-pins-tables.sh`): a stalled per-shard read kept the tables of expired rows on a full disk, as only the store's close revoked it. A read now also ends if one `Send` has blocked for 10 s and less than 1 GiB is free. A read that progresses continues, so such a node can still be backed up. `TestStalledReadEndsOnlyOnLowDisk` checks that.
