# LOAD-29: a leader took a saturated log for a stalled store

**Found by** the model that fixed [LOAD-27](bug-load-27-large-write-stops-quiet-shard.md), in the simulation only. 63 shards saturated three logs of 4 MiB/s. A quiet shard changed its leader with no fault, and one of its writes took 2.65 s.

**Cause.** Two followers can commit an entry, but the leader applies it only after its own sync. `leadership.StallDetector` counted that wait against the store, so one batch of 3.3 MB, which took 0.82 s, started a handover. The other logs were as busy, and the successor needed 1.8 s to its first commit. The rule for a new leader that is still applying earlier entries had the same mistake. Such a handover also aborted the split command of `TestChildrenOfSaturatedShardQueueNoMoreThanTheirParent` on 1 of 24 seeds, which is what [LOAD-18](bug-load-18-quorum-wait-blamed-on-store.md) had left.

**Fix.** A store that has applied all it was given is not stalled. The wait for the log counts once it exceeds both 0.8 s and the cost of a handover, which is six syncs of the fastest other voter, or after 4 s. Nothing changes for a stalled store, or if a voter syncs in under 0.14 s or reports no sync time, or for the verdict that a node is slow.

| 24 seeds | Before | After |
|---|---|---|
| Seeds with a transfer, and transfers | 8, 34 | 0, 0 |
| The longest write of seed 1 | 2.65 s | 1.37 s |
| The longest write of the other seeds | 1.99 s | 2.02 s |

The last row is seed 11, in which the quiet shard keeps its leader either way. That delay is not at a cutover, and was not traced.

**Tests.** `TestLargeWriteDoesNotStopSmallWritesOfQuietShard` and `TestLongFirstSyncAmongSlowLogsKeepsNewLeader` fail without the fix. `TestLeaderWithStalledDiskHandsOver` guards the other side. `TestWaitForLogIsComparedWithPeerSyncs` and `TestWaitForLogDoesNotCountAgainstStore` cover the detector.

**Cost.** A log that hangs while the others are slow can be noticed later. The leader's log hung in 40 simulations, half of them at a cutover, with syncs of 0 to 0.3 s. With syncs of up to 0.1 s nothing changed. With 0.15 to 0.3 s, the next leader came up to 0.46 s later, and no cutover's pause grew by over 0.04 s.

**What failed.** The first version used the peers' latest sync time. That median includes the ages of running syncs, so it falls to about half after each sync, and 14 of 24 runs with one long sync still changed the leader. The highest value during the wait now counts. The verdict that a node is slow uses the same median: one sync of 1.3 s among syncs of 0.3 s made its node slow on 3 of 12 seeds.
