# LOAD-56: a merge aborts under steady load on slow disks (open)

**Found by** a model that reviewed the fixes of [LOAD-54](bug-load-54-merge-copies.md) and [HANG-70](bug-hang-70-merge-leaves-replica.md). Three nodes had `--disk-throttle 15MiB`, two shards and 3,000 puts/s of 2 KiB, which is 40% of the bandwidth. A merge that began 2 or 4 s into the load aborted in four of five runs, one of them on both tries. v0.5.0 completed it in three of three, with a longest put of 1.2 and 1.5 s in the two that recorded it. If it began 15 s into the load, both releases aborted. The machine was shared.

**Cause.** Each parent may keep 3 MiB there, and all nodes must be within that at once. In the two traced runs, the parents hovered at 3 to 4 MiB while they flushed. No write fails, and at 1,500 and 2,200 puts/s merges took about as long as on v0.5.0.

**Not fixed.** A `maxCopyDuration` of 700 ms completed the merge in its one run, and raised the longest put from 0.6 to 0.9 s. That is too little evidence for spending the pause's margin. Undoing LOAD-54's fix would bring back pauses of over 2 s, which is worse than an abort.

**Test.** `TestKnownBugMergeAbortsUnderSteadyLoadOnSlowDisks`.
