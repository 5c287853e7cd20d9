# Which failed syncs end the process

The manual said that every failed fsync ends the process. `checkSync` exempts ENOSPC on a store's file, and some temporary files are written outside it. This was checked against the source of Pebble 2.1.7, and no code changed.

After a failed sync, Linux may drop the dirty pages, and a second sync of the file succeeds. Continuing is therefore safe only if that file is never used.

| File | After ENOSPC from its sync |
|---|---|
| A batch of the log, or a store's directory | The process exits |
| An open store's MANIFEST | Pebble calls `Fatalf`, and the process exits |
| A table of a flush or compaction | The attempt fails before any MANIFEST names the table. The next one writes new files |
| A file of a cut or a capture | The staging is dropped, or the capture fails |
| A received snapshot, a staging manifest, a capture's marker, a shrunk copy of a log segment | That operation fails, at any error, before the file is used |

`TestFullDiskAtEachFileSyncLosesNoRow` fails each file sync of a split and its flushes in turn, except those of a MANIFEST, and checks the children after a power loss. Compactions, snapshots, captures and the log were checked only by reading.
