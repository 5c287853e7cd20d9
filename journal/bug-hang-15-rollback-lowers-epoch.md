# HANG-15: a rollback lowered a disk's epoch (partly fixed)

**Found by** the model tester of `upgrade/`, with `upgrade/rollback-lowers-disk-epoch.sh`.

**How it showed.** Long after a rollback and a finished upgrade, one node failed. The repair's target took a surviving
voter for an old copy. All of that voter's replicas began to recover, and waited for the failed node.

**Cause.** 7744f2b overwrites `disk_epoch` with a random value, and the next upgrade continued from it. A node that had
stored the higher epoch, and shared no shard any more, objected only when the repair brought the two together.

**Fix.** A new epoch also exceeds `highest_disk_epoch`, a new field that earlier releases preserve, and the epoch in the
machine's detector. Neither helps if the trial ran 729ebc2 and the machine has rebooted. So a node that marks its disk
also drops the epochs of the nodes with which it shares no shard; pings have corrected the others.

**Safety.** A higher floor only makes peers refuse more copies. An epoch protects against a copy that trusts its
detector, and [none does](bug-loss-10-marked-disk-trusted-too-early.md) before every disk is marked.

**A cluster that 729ebc2 raised to version 2** kept such epochs. On real processes, its shards stopped when a voter failed
while the node with the wrong epoch was being upgraded. A wrong one cannot be told from a right one. It need
not be: a shard's members now [relay their epochs](bug-limit-3-undetected-old-disks.md) to a node that joins it. So a node
resets, at its start, each epoch that 729ebc2 stored for a node with which it shares no shard. Entries of this release have `is_monotonic`, and stay.

**Tests.** `TestRollbackDoesNotLowerDiskEpoch`, `TestUpgradeDropsEpochsOfNodesThatShareNoShard`,
`TestEpochFromBeforeRollbackDoesNotStopRepair`. In the last, the node with the wrong epoch either shares no shard with
its peer, or hears from it before the third voter fails.

**What remains.** `TestKnownBugUncorrectedEpochOfShardMemberStopsRepair`: the two share a shard, but exchange no message from
the move that joined them until the third voter has failed. The shards then wait for that voter. This was the original
expected failure. The fix had dropped it, and [a model's review](review-of-changed-tests.md) restored it. It has not been shown on real processes.

**Tried, and removed.** Resetting a member's epoch from 729ebc2 too. The expected failure then passed, but an acknowledged write was lost:
a voter that had missed the write restarted, dropped the epoch of a peer's newer copy, and formed a majority with the old one.
The shard committed index 6 in terms 2 and 3. `TestEpochThatEarlierReleaseStoredRefusesOldCopyOfMember` now checks that.
In both histories the node holds an entry of 729ebc2 above the epoch that its peer announces, so no local rule can separate them.

**Rejected, by reasoning.** Recovering only the shards that the two nodes share. The epoch belongs to the whole disk, so the higher one
would also end the refusals that protect its other shards.

**Cost.** Nine bytes in the identity, and two for each peer.

**Since then,** [each upgrade from 729ebc2](supported-releases.md) has the two nodes exchange a message while the third voter is up.
`TestUpgradeWithAllNodesStoppedCorrectsEpochFromBeforeRollback` replaces the expected failure.
`TestUncorrectedEpochStopsShardOnlyUntilVoterReturnsOrDiskIsConfirmed` keeps its history, for a voter that fails during an upgrade with all nodes stopped.
