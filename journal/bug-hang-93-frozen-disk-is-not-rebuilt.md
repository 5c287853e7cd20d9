# HANG-93: the replicas of a node whose disk stays frozen are not rebuilt

A model tester found it with `fsfreeze`.

**Cause.** Only silence makes a node dead, and its reports need no disk.

| Option | Risk |
|---|---|
| The node exits once a sync has hung for `--dead-node-timeout` | A stall of shared storage would end all nodes at once |
| The node stops reporting | `cluster status` would lose the reason |
| The report says how long the disk has hung, and repair treats that like silence | It needs a new field, and the grace for nodes that have failed together. Chosen; the others were not built |

**Fix.** From cluster version 4, a report has the age of the log's running sync. Placement counts the node as dead once that reaches `--dead-node-timeout`. Recoveries and upgrades do not, because the node still runs and could resume. When one frozen disk resumes, those that froze with it get the 10 s of grace that silent nodes get, so the end of a stall of shared storage starts no repair.

**Side effects.** A model reviewer saw each once.

- Disks that freeze together reach the timeout up to 1 s apart. With three of five frozen, placement began four moves off the first, and three completed after the thaw. With all five, it began none in four stalls. A frozen node is now suspect from half of the timeout, so it counts toward no repair's majority.
- A frozen node cannot delete its former replicas. After those shards had lost their majority, `shard recover` exited with 5 until the thaw. That node may have the most advanced copy, so the refusal is right. SIGKILL does not end such a process or close its socket, and the command then says to power the machine off, which we could not try.

**Tests.** `TestReplicaOnFrozenDiskIsRebuilt`, which was the expected failure, and `TestDisksThatResumeTogetherAreSpared`. With `fsfreeze` on real processes and a timeout of 5 s, both shards had left the node at the first look, after 20 s, and no write failed.

**Cost.** At most a few bytes in a report. A disk that is so slow that one sync takes the whole timeout loses its replicas too.
