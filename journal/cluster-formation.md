# Forming a cluster

## Problem

`cluster init` hands one plan (node IDs, shards, replicas) to many processes, and any of them can die midway, so it has to be repeatable. But a plan is a licence to vote under a node ID. If a repeat gave it to a founder whose disk had been emptied, that node would return as its old self without its votes and acknowledgements. The disk witness does not help, because a founder starts with nothing to recover. `cluster start` runs init at every start, so this is the ordinary path for anyone who deletes `node2/` and starts again.

## Options

These were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| Every node derives the plan from the same flags, as with a static initial-cluster list | An emptied node derives its old ID again. The operator has to remember to change a flag. |
| Found one node and let the others join | Safe, but 10,000 shards would start with one replica each and need 20,000 snapshots before they tolerate a failure. |
| Two phases, where a later init overwrites an uncommitted plan | Two concurrent inits can interleave so that one commits on node 1 after the other has overwritten nodes 2 and 3. Neither can finish. |
| **Bind the plan to a random ID in each data directory; never overwrite it; forget it once all have stored it** | Chosen. |

An emptied directory has a new disk ID and is not in the plan, so it can only join. Forgetting the plan closes a second hole: a copy of the directory taken before init still has the right disk ID. Concurrent inits go first to the founder with the lowest disk ID, which refuses all but one. For the same reason as forgetting, the token that makes a join idempotent lives only in memory: a crash during a join may waste a node ID, but never reuses one.

A founder that was started with `--join` could race with init and join under a second ID. A member that still holds the plan therefore answers such a join with the plan.

## What went wrong

The machine was shared and busy (load average 20 to 100), so these are single runs.

- **The first version created the stores inside the call that stores the plan.** The arbiter finished before the others began, and each node created its stores one by one, each a series of fsyncs. `cluster start --shards 128` on three nodes took 5.4 s. With the creation moved to the second call and 32 stores at a time, it took 2.4 s. The two changes were not timed apart.
- **10,000 shards on three nodes failed after 14 s at store 2,495**, with a limit of 20,000 open files. An empty Pebble store holds eight descriptors (five for its directory, the lock, the manifest and an unused WAL) and one table. Worse, the plan was already stored, so every restart would have failed the same way. Init now compares the plan with each founder's limit first, and refuses in 0.2 s. On 20 nodes, 10,000 shards (30,000 stores on one disk) served after 79 s, with 657 MiB resident in a node of 1,500 replicas, and `shard list` took 1.8 to 1.9 s.
- **Stopping all nodes at once made them pass leaderships around.** Each draining node handed its shards to another draining node; the system shard went through a term every 25 ms or so, and the stop took 1.4 s. Pings now carry a draining flag, and the same stop took 0.5 s.
- **The first failure of a fan-out cancelled the other calls**, so an init with one bad founder left a random subset of the good ones unstarted. A test that assumed otherwise failed in 4 of 20 runs. Every call now runs to its end.
