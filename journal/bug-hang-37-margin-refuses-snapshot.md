# HANG-37: a lagging voter with less free space than an eighth of its shard never caught up

**Found by** a model tester. A node with a shard of 1,241 MiB and 140 MiB free returned after the others had truncated their logs.
It neither deleted its store nor took the snapshot, and no status said why.

**Cause.** A running replica gave up its store only if the snapshot would fit with a margin of an eighth, for the error of its estimated size.

**Fix.** The margin is gone. A disk that is not exhausted gets an offer only if the log cannot make the store current, so the margin kept a store that could never
commit again. An exhausted disk still requires a snapshot that is an eighth smaller than the store. The deletion waits for
[the same confirmation](bug-hang-1-full-disk-frees-no-space.md). `node status` now lists a replica that has refused a snapshot, with the bytes that it needs.

**Tests.** `TestLaggingVoterYieldsItsSpaceToSnapshotThatBarelyFits` and `TestNodeReportsRefusedSnapshotUntilItHasSpace`.

**Cost.** If the estimate is too low by more than the spare space, the transfer fails near its end and repeats, and the replica does not vote meanwhile.
An exact size would take a scan of the shard for each offer, and be outdated by the next write, so that was not tried.
