# LOSS-23: a Go client followed a reused address into a cluster of 7744f2b

**Found by** the model tester `operator`. A client ran through an upgrade, and a stopped node's address then passed to another cluster that ran 7744f2b.

**How it showed.** That cluster acknowledged a hold, and the same seat was then held in the right one.

**Cause.** The handshake of 7744f2b names no cluster. The client accepted such a node until some handshake had reported cluster version 2, and an open connection reports nothing.

**Fix.** Before it uses such a node, the client repeats the handshake with a member, to learn the version. Asking only connected members was not enough: the model tester `votes` showed a client that had no other connection. It then asks the node for its cluster with `GetNode`, as the commands do.

**What no fix can cover.** 7744f2b tells its cluster only to the admin role. So a client with a lesser certificate cannot tell two clusters of one CA apart, while both have such nodes. Refusing them all would end the rolling upgrade.

**Cost.** Two short connections for each dial of a node of 7744f2b.

**Test.** `TestClientDoesNotFollowAddressIntoClusterOfOldRelease` in `test/operations`.
