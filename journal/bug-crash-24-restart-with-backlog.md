# CRASH-24: a restart with a backlog in many shards passed the memory limit

A model found it while reviewing [the fix of LOAD-51](bug-load-51-pause-beside-lagging-follower.md), and wrote the fix and this entry. No release has the bug.

**How it showed.** A follower of 512 MiB had a disk of 40 MiB/s, and 64 shards took 38 MB/s for 48 s. Its log then held 1.7 GB, most of it unapplied. It was killed and restarted, and its peak resident size was:

| Build | Before the restart | After it |
|---|---|---|
| Before LOAD-51's fix, which refused appends | 427 MiB | 482 MiB |
| With that fix | 392 MiB | 1,077 MiB |
| With this one | 384 MiB | 390 MiB |

Each figure is from one run. The limit was not enforced; a container would have killed the node.

**Cause.** Raft reads up to 16 MiB of a replica's committed entries at once, and after a start all replicas do so together. The entries were charged, or released, only once they reached the apply queue. LOAD-51's fix lets every shard's backlog grow that large.

**Fix.** A read of evicted entries first reserves its size in the pool of unapplied entries, and is cut to 256 KiB if there is no room. Raft then reads no more until it has an acknowledgement. The Raft queue charges or releases the entries before it posts them.

**Rejected, by reasoning.** Shortening every read would also stop a busy replica from handing over one run while it applies another.

**Test.** `TestEvictedBacklogIsReadWholeOnlyIfThePoolHasRoom`.

**Cost.** One more lookup in the log's index for each run. With a full pool, a replica's reads no longer overlap its applying. The follower's stores grew at 29 MiB/s after the restart, with and without the fix. Each replica can still hold 256 KiB, or one entry, outside the pool while it reads.
