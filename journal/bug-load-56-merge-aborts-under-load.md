# LOAD-56: a merge aborts under steady load on slow disks

**Found by** a model that reviewed the fixes of [LOAD-54](bug-load-54-merge-copies.md) and [HANG-70](bug-hang-70-merge-leaves-replica.md). Three nodes had `--disk-throttle 15MiB`, two shards and 3,000 puts/s of 2 KiB, which is 40% of the bandwidth. A merge that began 2 or 4 s into the load aborted in four of five runs, one of them on both tries. v0.5.0 completed it in three of three, with a longest put of 1.2 and 1.5 s in the two that recorded it. If it began 15 s into the load, both releases aborted. The machine was shared.

**Cause.** Each parent may keep 3 MiB there, and all nodes must be within that at once. In the two traced runs, the parents hovered at 3 to 4 MiB while they flushed. No write fails, and at 1,500 and 2,200 puts/s merges took about as long as on v0.5.0.

**Fix.** Once a merge has had its turn for 2 s, its copies may take 0.8 s of the bandwidth instead of 0.4 s, and a parent may use what its sibling leaves. Flushes start as early as before, so a merge that fits the first limit keeps its short pause. A model wrote this.

| Variant; the machine's load average was about 60 | Merges that completed | Longest put |
|---|---|---|
| Before | 0 of 3 | 0.1 s |
| 0.6 s, shared between the parents | 0 of 5 | 0.2 s |
| 0.8 s, half for each parent | 3 of 3, but it aborts the test, whose load is on one parent | 0.9 to 1.0 s |
| 0.8 s, shared (chosen) | 3 of 3, in 9 to 12 s | 1.2 to 1.5 s, as in v0.5.0 |

Slowing the writes, as a split does, was not built: a merge relieves no load, and should fail none. A merge still aborts if the disks cannot flush their backlog within 15 s.

**Tests.** `TestMergeCompletesUnderSteadyLoadOnSlowDisks`, `TestCopyLimitDoublesAfterDelayButFlushesStartAsEarly`.
