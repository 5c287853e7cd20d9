# HANG-47: a follower's catch-up filled its disk, and it never recovered

**Found by** the [final audit](final-promise-audit.md), in 2 of 12 runs of `storage/full-follower-never-resumes.sh` that filled the disk. No write was lost, and the other two replicas served.

**Cause.** A follower refuses entries below 128 MiB of free space, but reads that every 250 ms, or later on crowded cores. One reading just above the limit
admitted a backlog: the log grew by 79 MiB while flushes took the rest. With no byte free, the log could not record the deletion of a store, which precedes the snapshot that would have freed 475 MiB.

**Fix.** The check deducts what the log has accepted since the reading. Three real followers with 150 MiB disks and a backlog of 280 MiB ended 31, 45 and 48 MiB below the limit before, and 10, 10 and 15 MiB after.

**Test.** `TestCatchUpLeavesSpaceForTheLog` ends with no byte free without the fix.

**Limit.** If another program takes the last byte, the node still waits for an operator to free some space.
