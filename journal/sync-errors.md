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

## The resulting rules, for every disk problem

| Problem | What happens | Action |
|---|---|---|
| Less than 512 MiB free | the node refuses writes [other than deletions](../docs/storage.md#when-a-disk-fills), hands over its leaderships, drops running splits and purges expired records | free space, delete records or add a node; it resumes by itself |
| No space at all, as when another program fills the disk | the process exits with 1 if a store cannot write its manifest | free space, then restart the node |
| A failed fsync of the log or a store | the process exits with 1, except as in the next row | check the disk, then restart the node or replace it |
| An fsync of a new table that fails for lack of space (ENOSPC), or any failed fsync of a temporary file such as an incoming snapshot | the node keeps running, and never uses that file. It repeats the flush, compaction or snapshot with new files, drops its part of the split, or fails the backup's capture | free space, or check the disk |
| A torn end of the log, after a power loss | repaired at start | none |
| A store cannot flush, cut or read | the node retries, hands over that shard's leadership, and shows the error in `cluster status`. After 10 s, if the shard has a healthy majority without it, the replica stops and a snapshot rebuilds it in another directory. A full disk or a lack of file descriptors causes no such rebuild, except of a child that [keeps its parent's space](../docs/storage.md#when-a-disk-fills). A child whose cut fails takes a snapshot without that majority too. At a start, a store that cannot be written stops its replica at once; a shard's only replica ends the process with 1 | remove the cause; it resumes by itself |
| A corrupt store, or one that stays unreadable | never served. The replica stops, and `node status` says why. A snapshot rebuilds it, or it returns once its files verify, even if all replicas had stopped. If its log is intact, it votes again at once. A shard's only replica ends the process with 1 | check the disk |
| [The scrub](../docs/storage.md#the-scrub) finds damage | the node repairs it, and `SplitkvDiskDamage` fires | check the disk |
| A corrupt log or `FORMATION` file, at a start | the node refuses to start | move its directory aside, and treat the node as gone. Delete the old directory only once `node remove` has returned: it may hold a last copy |
| `shard verify` exits with 9 | the replicas differ | keep a copy of the odd node's directory for a bug report, and `shard move` its replica away |
