# LOAD-51: pauses beside a lagging follower

Model testers reported pauses of 3.1 and 6.9 s in [HANG-4's script](bug-hang-4-cutover-without-follower.md), and 4.6 s in a merge with a full disk. A model traced them, and wrote the fixes. All runs shared a machine whose load average was about 60.

The script splits a shard beside a follower whose disk sustains less than the load, and kills the leader 5 s after the cutover. With a line every 200 ms and the nodes' metrics, each long gap followed the kill, and none was at the cutover.

| Cause | Evidence | Fix |
|---|---|---|
| A follower whose memory for unapplied entries was full dropped all appends, although the majority needed it | Gaps of 2.5 and 1.1 s that ended with its flush. In the second, that pool stayed at 23 of 27 MB, and the leader reported no quorum | It drops the entries from memory instead, and reads them from its log again |
| While a split waits for a follower, each entry delayed the next by its size over that follower's rate | Found by reading. One put of 1 MiB stopped a simulated shard for 15.7 s, with no fault | That delay is at most 1 s, unless a majority needs the follower |
| The follower's log was behind too, because its disk shares 10 MiB/s between 8 MB/s of entries and its flushes | A gap of 2.2 s, in which it finished two syncs | None. No write can commit until that disk has written its backlog. That is a crash beside an overloaded disk, not a cutover |

Before the fixes, 3 of 8 runs with the script's timing had a gap of over 1 s. Afterwards 1 of 6 had, with the third cause.

**Rejected.** Accepting appends only while the leader needs the follower would have been shorter, but each replica could then hold 16 MiB beyond the pool. Raft cannot be told to hand over fewer entries, and its acknowledgement must state their size, so a filler stands in for them.

**Tests.** `TestFollowerWithFullBacklogMemoryStillCompletesMajority` and `TestLargePutDoesNotStopWritesWhileCutoverAwaitsFollower` fail without the fixes.

**Cost.** A second read of the entries for which the pool has no room. A lone slow follower's log now grows on small nodes as it does on large ones. Large puts can exceed a split's pace, so it also aborts after 6 minutes of waiting.

## The other reports

- **The merge with a full disk** was not run again. Its harness [may have filled two disks](merge.md#full-disks-and-changes-of-the-replica-count), and `TestDisksFillDuringMerge` requires 2 s with one.
- **A simulated write that stayed undecided for 17 to 82 s** is an artifact. It was sent once, and rejected as overloaded after 3 s. `MeasureWritePause` counts a rejected write until the present. In 12 such runs the longest gap between applied writes was 0.7 s.
- **`TestBusyShardCutsOverDespiteSlowReplication`** still exceeds 2 s in 3 of 180 runs. In the one that was traced, which took 2.13 s with 300 ms between all nodes, a conflict reached the leader one round trip before the cutover's entry, and was answered by a child on another node after seven round trips. That network is within LIMIT-5's exception.

## What remains

A follower that the majority comes to need must first log all that it lacks. `TestKnownBugNeededFollowerWithOverloadedDiskPausesWrites` shows a slow log, and `TestKnownBugNeededFollowerWithoutSpaceForItsBacklogPausesWrites` a disk that must flush before it has space. A model considered two fixes, and built neither.

| Option | Why not |
|---|---|
| The leader paces its writes to the slowest follower's log | One slow disk would then slow its shards at all times, to shorten a pause that needs a second fault |
| A needed follower takes its backlog regardless of space | That is [HANG-82](bug-hang-82-backlog-fills-disk.md): the log fills the disk, no flush fits, and the pause has no end |
