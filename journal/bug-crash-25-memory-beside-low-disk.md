# CRASH-25: a lagging node passes its memory limit as its disk runs low

A model found it with the load of [HANG-82](bug-hang-82-backlog-fills-disk.md). Another model found the cause, and fixed it.

| Build | Peak resident size of a node of 512 MiB, in each run |
|---|---|
| Before LOAD-51's fix | 956 and 563 MiB |
| With CRASH-24's fix | 420 MiB until it failed to restart, and 884 MiB |
| With HANG-82's fix | 477, 547 and 400 MiB |

The runs differed in disk size and duration. With a large disk, the peak was 390 MiB.

**Lead.** One heap profile of the first build had 117 MB under `shrinkSegment`, which holds a whole segment and an output that grows by `append`, and 92 MB in received frames. No profile caught a peak of the later builds.

## Cause

The log writes to its active segment until the next file is ready. One queue prepared those files, and also ran shrinks and wrote index files. A low disk starts shrinks, and their writes are paced behind the log's, so on a slow disk each took many seconds. Meanwhile the active segment grew without bound, and no old one was freed. A shrink, a scrub and a start each read a whole segment into memory, and a reused file keeps its size.

The lead was thus right about the place, but not about the size: a shrink was assumed to hold 16 MiB. Sampling the sizes of the log's files showed it in the second run. `Account.CanExceed` is not involved: it admits only retries in doubt to a leader's or a gateway's queue, up to 10 MiB beyond their pool.

## Fix

Shrinks and index files run one at a time beside that queue, which takes only their renames and deletions. A file of over twice the segment size is not reused. A shrink allocates its output once, and deletes its temporary file after an error.

The node has 512 MiB and is a follower of 64 shards, which take 9,500 puts of 4 KB a second for 80 s. All processes shared three cores, in some runs with a compiler. Each row is one run.

| Disk | Build | Largest segment | Peak resident size | After a kill and a restart |
|---|---|---|---|---|
| 2,400 MiB, 40 MiB/s | before | 23 MiB | 407 MiB | not run |
| 1,200 MiB, 25 MiB/s | before | 432 MiB | 471 MiB | not run |
| | after | 31 MiB | 457 MiB | not run |
| 1,700 MiB, 25 MiB/s | before | 453 MiB | 481 MiB | not run |
| | before | 485 MiB | 458 MiB | **542 MiB** |
| | after | 31 MiB | 464 MiB | not run |
| | after | 31 MiB | 449 MiB | at most 449 MiB |
| | after, with 150 s of load | 33 MiB | 469 MiB | at most 469 MiB |

Before the fix, these runs ended before a shrink reached the large segment, so only the restart passed the limit. A segment of 31 MiB is a full one and a last record of up to 16 MiB. The rest of the peak is within the collector's limit, plus its slack: about 150 MB of memory tables, whose share is 113 MB, and 60 to 70 MB of received frames.

**Rejected.** Reading segments in parts would bound the memory too, but the disk would still fill with a segment that cannot be freed. Stalling the log until a spare exists would tie every commit to a paced write.

**Tests.** `TestSegmentsKeepTheirSizeWhilePacedWriteBlocks`, `TestSegmentThatIsFreedDuringPacedWriteLeavesNoFile` and `TestOversizedSegmentIsNotReused` fail without the fix.

**Limit.** A large segment that an earlier release has left is still read whole, until it is freed.
