# HANG-28: an uncut child could wait for its cut or for a snapshot, but not for both

**Found** while fixing a regression of [HANG-24](bug-hang-24-failing-store.md) that the model tester `rebuilds` reported.

**Symptom.** A child's cut failed for 10 s, and another voter then failed. The shard waited for a whole snapshot, although the fault had ended. If the voter failed first and the fault lasted, no snapshot was ever accepted.

**Cause.** A pending record refused snapshots. A stopped child was therefore not made pending while one arrived, and a pending child stopped only with a healthy majority.

**Fix.** A pending child that has been stopped before, or whose cut has failed for 10 s, requests and accepts a snapshot while the cut is retried. The first to finish starts the replica. An offer without a leader now makes its reinstatement due.

**Why it may vote.** `create` and `StartChild` test and change the record under one lock, so only one replica starts. The record's log holds the child's term, vote and entries, and the snapshot keeps them and the `recovering` flag, [as for a damaged replica](bug-hang-23-rebuilt-replica-lost-its-vote.md).

**Tests.** `TestLeaderlessSnapshotDoesNotDelayCutOfChild`, formerly an expected failure, and `TestLeaderlessSnapshotReplacesChildWhoseCutKeepsFailing` fail without the fix. `TestFailingCutDoesNotHoldUpSibling` relied on the second symptom, and now drops snapshots; its assertions are unchanged.

**Cost.** The transfer is wasted if the cut finishes first.
