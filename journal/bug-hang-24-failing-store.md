# HANG-24: one unwritable store filled its node's disk

**Found by** the model tester `stores`: `stores/unwritable-store-stops-other-shards.sh`. It was a regression from [the fix of LOSS-3](bug-loss-3-failed-writes.md).

**Symptom.** One follower's store became read-only. Within 60 s the node's log filled its disk of 1,600 MiB, and the node's other shards lost that replica.

**Cause.** Flushes were retried without limit while the follower appended, and nothing past its durable index could be truncated.

**Fix** (`node/failing_stores.go`). A replica whose store is failing queries the other members each second. After 10 s of failure it stops as damaged, if a majority without it has just replied that they run, are not recovering, have no failing store of this shard, and hold the entries committed a second before. A snapshot then rebuilds it in another directory. Its files may well verify, so reinstatement waits until no snapshot has delivered a file for 10 s. A full disk or a lack of descriptors stops no replica, as no snapshot could help. A start no longer fails at a replaced store that it cannot delete.

**Why nothing is lost.** The replies decide only availability. The stop deletes nothing, and [the rules for a damaged replica](bug-loss-3-irreversible-damage.md) govern its log, its files and its vote. Under a fault on two or three replicas, none finds a healthy majority, and each keeps retrying.

**Rejected.** The peers' flag for a failing store covers a whole node, so stores of different shards on two nodes would have blocked each other's repair. `RecoveryReply.impaired` is per replica. Earlier releases omit it, and so count as healthy.

**Tests.** `TestStoreThatKeepsFailingEndsInRebuild` and `TestFailingStoresOfDifferentShardsAreAllRebuilt` fail without the fix. `TestFailingReplicaRunsWhileItsShardNeedsIt` and `TestFailedFlushesOnAllNodesStopNoReplica` show what must not stop.

**Cost.** A fault of over 10 s on one replica costs a snapshot. If a second voter fails before that has arrived, the shard waits until the voter returns, the store can be opened again, or a new snapshot has arrived.

**A regression**, found by the model tester `rebuilds` (`rebuilds/snapshot-delays-reinstatement.sh`): after that second failure, the remaining voter started a snapshot, whose files kept postponing the inspection of a store that was writable again. An offer from a shard without a leader now ends the wait. That changes only the time of the inspection, not its checks. Opening a store in an unwritable directory ended the process in the simulation, so a write probe precedes it. See `TestLeaderlessSnapshotDoesNotDelayReinstatement` and `TestLeaderlessSnapshotReplacesStoreThatStaysUnwritable`.

A child that stopped before its first flush had [the same wait](bug-hang-28-uncut-child-waits.md).
