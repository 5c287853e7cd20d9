# LOAD-1: the children of a disk-saturated shard flooded the node's log

**Found by** the model tester `pause`, with `pause/split-floods-saturated-log.sh`. After a split into 64, no write applied for 8 to 11 s, and those of an unrelated shard timed out.

**Cause.** Both limits on a leader's entries held for each shard. The log's limit started anew in each child, with a floor of 1 MiB/s, and so did the window of uncommitted entries, at 16 MiB.

**Fix.** One `writepipeline.Scheduler` for each node holds the log's limit, and one window for each set of voters. Leaders take turns by fair queueing. The window counts only what follows the latest commit, and an empty entry probes it when it is full, so a stalled shard cannot hold it.

**Tests.** `TestChildrenOfSaturatedShardQueueNoMoreThanTheirParent` fails without the fix, with a write of 24 s. `scheduler_test.go` covers fairness, long links and a stalled shard.

| Disk, children, value; one run each on a busy machine | Longest gap in the hot range, s | Slowest write of the quiet shard, s |
|---|---|---|
| 5 MiB/s, 64, 4 KB | 0.24 | 0.91 |
| 5 MiB/s, 2, 4 KB | 0.42 | 0.33 |
| 10 MiB/s, 64, 4 KB | 0.31 | 0.85 |
| 5 MiB/s, 64, 100 KB | 0.47 | 0.92 |
| 5 MiB/s, 64, 500 KB | **2.9** (16.8 before the fix) | **3.4** (668 timeouts before the fix) |

An on-sale of 20 s at 60,000 writes/s through a split, on tmpfs, had no failed request and a longest pause of 79 ms.

The last row had [further causes](bug-load-1-unstable-log-limit.md).

**Cost.** Several busy shards with the same voters start with 512 KiB in flight, which doubles with each round trip. Entries are smaller under the log's limit, so more of the log is padding.

**A regression, and its fix.** Seed 3 of `TestBusyShardCutsOverDespiteSlowReplication`, with 300 ms between all nodes, had a write of 2.25 s. A slow commit of the parent shrank the shared window from 12 to 6.6 MiB, and the child inherited it. It never grew again, because a window grows only while commits beat the target of 200 ms. Now a commit that is not slow restores the window that it used. That seed's slowest write takes 1.61 s, and that of 18 seeds 1.86 s. `TestOneSlowCommitDoesNotShrinkTheWindowOfALongLink` fails without the fix.

**Failed.**

- A limit for each shard, with the floor divided among the busy ones. A child's rate over half a second is noise, so limits fell to a few bytes a second, and hit the quiet shard.
- Taking one slow commit at the smallest shared window for the distance to the followers. It was the other nodes' queue, and the window grew to 7 MB.
- A slow start for a shard that is the only busy one. A surge over links of 300 ms had writes of 4 s.
- Smoothing the log's share over several batches. The last row did not improve, and the limit converged more slowly.
