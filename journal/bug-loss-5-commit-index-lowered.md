# LOSS-5: a rebuilt replica was elected by a removed voter

**Found by** the model tester `membership`, with `membership/rebuilt-replica-campaigns-with-old-members.sh`.

**Symptom.** A removed replica sent its old store to a voter whose store was corrupt. The two elected the rebuilt one, without the writes of the current majority, and a seat was held twice.

**Cause.** `Batch.Create` kept the log, but set its commit index to the snapshot's. etcd raft changes its configuration when it applies an entry, and refuses to campaign only if an unapplied change is at or below the commit index. That is safe only while a log holds at most one change beyond its commit index. This log held three.

**Fix.**

- `Batch.Create` keeps the commit index of a log that it keeps, and the newer of the two descriptors.
- `raftgroup.New` raises the commit index to the log's last change but one. A leader proposes a change only after it has applied the one before, so that entry is committed. This covers disks on which 729ebc2 has lowered the index. It also covers a second route to the same state, found by reading: after a restart with the store ahead of the stored commit index, raft writes entries without a hard state until the index changes, and the store may then be lost.

**Safety.** Both only raise the commit index, to an entry that is committed. The replica applies the changes before it campaigns. A removed replica may still send the snapshot, because its state is committed. If a snapshot resets the log, no entry follows it, and the recovery guard keeps the replica from campaigning until it has caught up.

**Tests.** `TestReplicaRebuiltFromOldSnapshotIsNotElectedByRemovedVoter`, `TestCreateKeepsCommitIndexAndDescriptorOfKeptLog` and `TestMemberWithTwoChangesBeyondStoredCommitIndexDoesNotCampaign` fail on 729ebc2.

**Cost.** A replica reads its uncommitted entries once when it starts.
