# LOSS-17: moving a divergent leader away copies its wrong rows

**Found by** the model tester of status and operations, with `status/move-copies-divergent-leader.sh`.

**Symptom.** `shard verify` exited with 9, and the odd replica was the leader. The documented `shard move` made a copy of that replica, and the copy then led the shard.

**Cause.** The choice of a learner's source ignored which replica the learner replaces. That replica sent the snapshot in four cases: as a leader that was not busy, as the least busy follower, as the leader after the source had failed, and as the leader at cluster version 1, where no source is named.

**Fix.** The leader names another voter. For the last two cases, a leader that would have to send its own replacement a snapshot hands over instead, and the next leader sends it. The rule does not ask whether another voter is current: on an idle shard no follower counts as current, and under load the answer changes from tick to tick.

Two cases remain in which a replica is copied to its replacement. A sole voter has no alternative. And relief may ask for it when no other voter can afford the snapshot, so that three replicas can move at once. That is no repair, and it leaves the number of divergent replicas unchanged, whereas a divergent voter that seeded another's replacement would become the majority. `shard move`, drains and repairs never ask for a source.

**Tests.** `TestReplacedReplicaIsNotTheSourceOfItsReplacement` has the four cases, and `TestReplacedLeaderNamesTheMostAvailableFollower` the choice. All fail without the fix. The script passes. `TestBusyLeaderLeavesTheSnapshotToAFollower` and `TestLearnerNamesItsSource` expected the replaced follower as the source; they now make the same checks with a follower that stays.

**Cost.** A follower builds the snapshot even if it is busier than the leader. After a failed snapshot, or at cluster version 1, moving the leader's replica first moves the leadership to another voter, where it stays. If no voter can take over for 2 minutes, the move fails.
