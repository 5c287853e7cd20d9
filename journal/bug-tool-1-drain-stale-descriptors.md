# TOOL-1: a node was removed while it held a shard's only running voter

**Found by** the model tester of status commands, with `status/remove-ignores-unreported-replica.sh`.

**Symptom.** `node remove` and `node drain` exited 0 after a move to the node had completed without the system shard, and the shard had then lost its leader.

**Cause.** Both the directory and the command counted replicas from descriptors, which only a leader reports.

**Fix.** For a live node, the directory also counts the replicas that the node reports: running or damaged, but not frozen parents, which own no key. For a node that is not live there is no such evidence, so the command waits until every shard serves, and says so.

**Test.** `TestRemovalCountsReplicasThatNoDescriptorLists`, `TestDrainOfDeadNodeSaysWhyItWaits`.

**Cost.** A drain ends about 5 s later, once the node has deleted its last replica. A node of an earlier release also waits for its frozen parents to retire. A dead node cannot be removed by the command while any shard is down.
