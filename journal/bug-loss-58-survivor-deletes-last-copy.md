# LOSS-58, LOAD-48: a node deleted a parent before it had the child

**Found by** the model testers `recovery` (LOSS-58) and `merge` (LOAD-48). A model wrote this fix.

**Symptom.** A voter missed a split or merge, and one move. The other two voters were then lost. The survivor deleted its parent, the last copy of the range, 5 s after its start for a merge's right parent, and after 5 minutes otherwise. With no loss, a node that was catching up deleted a right parent, and copied the whole child.

**Cause.** The parent stayed only while a child had no "live majority", and a node that the survivor did not track counted as live. The 5 minutes were skipped because they compared replica IDs, which a merge changes.

**Fix.** An ancestor stays while a successor lists this node, and the node has no record of a later shard for those keys. Liveness plays no part: even a leader that has just answered can fail before its snapshot arrives. Every test of "does a successor list this replica" now compares nodes, which removes `DescribeAsInherited`.

Two exceptions keep the rule from blocking the repair:

- The ancestor goes once the node refuses a successor's snapshot for lack of space, and only while that offer is under 5 s old. The offer shows that another copy runs.
- An ancestor that hears a leader makes the node refuse snapshots, since it will build the child itself. A recovering replica never forgets its leader, so one that only this rule keeps no longer counts. The snapshot is thus accepted when the ancestor used to be deleted.

**Cost.** A returning node holds the parent beside the children's snapshots, until the last one is installed.

**Tests.** `TestSurvivorKeepsParentUntilItHasTheChildren` and `TestLaggingRightParentWithOtherReplicaIDBuildsTheChild` fail without the fix. `TestParentYieldsItsSpaceToSnapshotsOfItsChildren` covers the exception. Three older scenarios waited, in their set-up, for exactly the deletion that was the bug. They now reach the same state through a full disk, and their mutations still fail them.
