# HANG-82: a slow follower's backlog filled its disk

A model found it while reviewing [the fix of LOAD-51](bug-load-51-pause-beside-lagging-follower.md), and wrote the fix and this entry.

**How it showed.** The follower of [CRASH-24](bug-crash-24-restart-with-backlog.md), with 64 shards and 205 MB of live rows, had a small disk. Each result is from one run.

| Disk | Without the fix | With it |
|---|---|---|
| 1,200 MiB | The log took 957 MiB, and the stores the rest. The node exited at its restart, for lack of space | It restarted, and no shard was degraded 24 s later |
| 2,400 MiB | The log took 2,102 MiB. Flushes failed, and snapshots did not fit | The log took at most 1,379 MiB. 24 s after the restart, 957 MiB were free, and 23 shards were still catching up |

The build before LOAD-51's fix also filled the smaller disk, after its restart. It was not run on the larger one.

**Cause.** Since LOAD-51's fix, only the last 128 MiB of the disk stopped a backlog. Flushes need space before they free any, and a segment is freed only once every shard has flushed its entries.

**Fix.** A replica whose committed entries do not fit in the pool accepts appends only while the free space beyond the reserve could hold the whole log again. Otherwise it refuses them, as it did before LOAD-51's fix.

**Test.** `TestFollowerLogsNoBacklogThatItsDiskCouldNotFlush`.

**Cost.** On a disk with that little space, a shard whose majority needs the follower waits for its flush.

## On nodes with more memory

A model tester found that the fix did nothing on nodes of 4 GiB with 4 shards. A follower's log took 1.25 GB of a disk of 1.5 GB, its flushes failed, and after another node's crash every write was rejected for 25 and 105 s. Another model fixed it.

**Causes.** The disk was checked only once the pool was full. But Raft hands over at most 16 MiB a shard, so the rest of a backlog never reaches the pool. And such a node's memory tables hold 900 MB, whose entries are applied, but pin the log all the same.

**Fix.** While the disk could not hold the log again, a replica refuses appends if it has over 16 MiB to apply, whatever the pool. Below 1 GiB of free space, it also refuses them while it has unflushed entries before the newest 256 MiB of the log, and flushes those. That second rule yields after 1 s if the shard commits nothing without the replica, because two healthy followers with equal disks can meet it together.

In one run of the tester's script, 417 MiB stayed free. After the crash, the slowest write took 4.0 s, which is [LOAD-51](bug-load-51-pause-beside-lagging-follower.md#what-remains), and none failed.

**Test.** Both cases of `TestFollowerWithAmpleMemoryLogsNoBacklogThatItsDiskCouldNotFlush` fail without the fix.

**Cost.** When the free space of a majority falls below 1 GiB while their memory tables hold over 256 MiB of the log, each commit can wait 1 s until those are flushed. That was not measured.
