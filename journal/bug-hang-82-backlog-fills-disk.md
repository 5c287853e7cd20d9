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
