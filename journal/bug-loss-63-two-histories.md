# LOSS-63: the archive joined two histories

The model tester `archive` found it. A model wrote the fix and this entry.

**How it showed.** All nodes started from older disks. The status was healthy, and `--as-of latest` lacked 202 acknowledged records and had 200 abandoned ones.

**Cause.** A node adopted listed segments by their names, even beyond its own log.

**Fix.**

- A node reads the listed segment that holds the end of what it adopts, and compares the last entry with data that both have. Terms repeat after a rollback, but such an entry has a timestamp.
- A position never passes the leader's own log. While the archive is ahead, the leader uploads nothing and takes no base.
- A leader that finds a difference stops its node's archiver, and the status asks for an empty location. A follower only refuses that upload.
- A segment has the checksum of the entry before it. A replay compares that, or the overlap of two segments, and refuses a join with exit code 9.

**Tests.** `TestOlderCopyOfNodeWritesNothingIntoLaterHistory`, `TestOlderCopyWaitsIfRetentionHasDeletedItsEntries`, `TestReplayRefusesSegmentsOfTwoHistories`. A simulation of the rollback failed for another reason: its checker forbids two leaders of one term. The finder's script expects the archive to continue, so a copy was adapted. It requires the error, unchanged files, and a right archive after `archive stop` and a start in an empty location.

**Cost.** After a rollback, the new history is not archived until the operator acts; `SplitkvArchiveLag` fires. Segments of v0.5.0 have no such checksum, so a join that it wrote is found only where they overlap.
