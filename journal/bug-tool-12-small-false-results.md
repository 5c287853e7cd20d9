# TOOL-12: four small false results

**Found by** the model tester of status commands, with `status/refused-command-disables-placement.sh`, `status/split-duration-includes-idle-time.sh` and `status/demo-inherits-cluster-id.sh`, and that of membership with `membership/undialable-node-gets-replicas.sh`.

**Symptom.** A refused command turned placement off, an undialable node got voters, a split's duration included idle time, and `demo` failed with `SPLITKV_CLUSTER_ID` set.

**Cause.** The pin preceded the command. A node was reachable until its second failed dial-back. The begin time was the idle shard's log time. Local nodes inherit the environment.

**Fix.** The pin follows any result but a refusal. An empty node is unreachable until a member has dialed it, or has answered that its release cannot. The leader puts the cluster time in the begin record; a replica of an earlier release overwrites it, which only changes the display. Local nodes get an empty `--cluster-id`.

**Test.** `TestRefusedTransferLeavesPlacementOn`, `TestPendingRepairWaitsForDialBack`, `TestSplitOfIdleShardBeginsWithItsCommand`, `TestLocalClusterIgnoresClusterIDVariable`.

**Cost.** A new node's first replica waits for one dial-back.
