# TOOL-51: `shard merge` gave up beside a change of members that was only proposed

CI found it: `TestMergeWaitsForChangeOfReplicaCount` failed once, with "the range is partly merged: ... shard 14 is already moving a replica".

**Cause.** A leader refuses a move beside a change that it has proposed. To tell a transient refusal from a lasting one, the merge read the shard's status again, which shows only applied changes. In the log, the refusal came 1 ms before the change applied.

**Fix.** The merge makes the lasting checks itself, on the statuses that it already has: the target's state and the failure domains. Any refusal by the leader is then transient, as it already was for the merge's own command. The second look at the status is gone.

**Test.** `TestMergeWaitsForProposedChangeOfMembers` pauses both followers, so that the change stays proposed. It failed 2 of 2 times before, and passed 10 of 10 after.
