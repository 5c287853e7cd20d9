# HANG-93: the replicas of a node whose disk stays frozen are not rebuilt (open)

A model tester found it with `fsfreeze`.

**Cause.** Only silence makes a node dead, and its reports need no disk.

| Option, none of them built | Risk |
|---|---|
| The node exits once a sync has hung for `--dead-node-timeout` | A stall of shared storage would end all nodes at once |
| The node stops reporting | `cluster status` would lose the reason |
| The report says how long the disk has hung, and repair treats that like silence | It needs a new field, and the grace for nodes that have failed together. This looks best |

**Test.** `TestKnownBugReplicaOnFrozenDiskIsNotRebuilt`. It also shows that the replica is rebuilt once the node is killed.
