# HANG-20: an upgraded sole voter waited for a node of 7744f2b

**Found by** the model tester of `upgrade/`, with `upgrade/sole-voter-waits-for-old-node.sh`.

**How it showed.** All replicas were on one of two nodes. After that node's upgrade, no shard served.

**Cause.** A sole voter asks every other node for a newer descriptor, and 7744f2b ignores the query.

**Fix.** Until its disk is marked, the node also forwards a `GetStatus` command. 7744f2b answers that with its replica's
descriptor, or with its route. If it knows the shard as split, or not at all, the answer has no descriptor, and the voter
keeps waiting. Counting any sign of life as an answer would have let a copy from before the cluster grew serve alone.

**Test.** `TestSoleVoterConsultsNodesOfEarlierRelease`, which also checks that such a copy does not lead.

**Cost.** One more message for each query at cluster version 1.
