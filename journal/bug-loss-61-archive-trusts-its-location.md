# LOSS-61: a healthy archive could not be restored

The model testers `archive` and `contracts` found it. A model wrote the fix and this entry.

| How it showed | Cause | Fix |
|---|---|---|
| After an unmount of 5 s, `--as-of latest` had a gap, and the status no error | The header was checked every 2 s, and a `Put` needed only the mount point | Every call on a directory looks for the header through the `os.Root` that it then uses. Nodes that write a backup look for its token in the same way |
| A volume returns from a snapshot (by reading) | A leader continued from its memory | After each upload, it checks that its previous segment exists. A new leader lists the segment that holds its position. A loss raises `since_index`, which clears the restorable time, and takes a base. A base is completed only if its pieces exist, and so is a backup |
| `archive start` in an emptied location wrote no base | The archive's ID changed only with the location | The command stops a running archive before it writes a new header |
| A prefix with `//` listed nothing on SeaweedFS | The server cleans an object's key, but not a listing's prefix | A bucket lists the cleaned prefix if one of its objects also exists under the given one. A new location must list its own token |

[archive-continuity.md](archive-continuity.md) has the options.

**Tests.** `TestMarkedDirectoryRefusesEmptyMountPoint`, `TestBaseFollowsWhenStoreReturnsToSnapshot`, `TestBaseWithLostPieceIsNotCompleted`, `TestBackupWithLostPieceDoesNotFinish`, `TestStartInEmptiedLocationWritesNewBases` and `TestPrefixWithEmptyElementListsOnlyItsOwnObjects`. The three scripts pass.

**Cost.** One `HEAD` for each segment and each piece of a base, and one read of a segment for each change of leader.

**What remains.** The loss of an older file showed only in a restore, until [LOSS-96](bug-loss-96-lost-log-of-parent.md).
