# LOSS-23: a Go client followed a reused address into a cluster of 7744f2b

**Found by** the model tester `operator`. A client ran through an upgrade, and a stopped node's address then passed to another cluster that ran 7744f2b.

**How it showed.** That cluster acknowledged a hold, and the same seat was then held in the right one.

**Cause.** The handshake of 7744f2b names no cluster. The client accepted such a node until some handshake had reported cluster version 2, and an open connection reports nothing.

**Fix.** Before it uses such a node, the client repeats the handshake with a member, to learn the version. Asking only connected members was not enough: the model tester `votes` showed a client that had no other connection. It then asks the node for its cluster with `GetNode`, as the commands do.

**What no fix can cover** (`TestKnownBugNonAdminClientFollowsAddressIntoClusterOfOldRelease`). 7744f2b tells its cluster only through the Admin service and the dashboard, which need the admin role, and through formation and peer handshakes, which need the node role. Take a client with a lesser certificate, whose only reachable address stops answering and then answers again. Either its node has restarted, or a node of another cluster has the address. The client must use the first, or a rolling upgrade fails, and refuse the second. It can see the same in both:

| Evidence | Why it does not separate them |
|---|---|
| The node's certificate | It names a host, not a cluster. Two clusters may share it, and a member may renew it |
| Node and shard IDs, routes and terms | Each cluster counts them from the same start, so two with the same addresses can agree in all |
| Records and versions | Other clients may have made any change meanwhile, and the other cluster's counter may be the higher one |
| A hidden token, as a retry or idempotency result | It expires within 10 minutes, so it is also missing after an outage. A read-only client cannot write one |
| A permanent token, as a record | A read-only client cannot write it either. It would show in scans, make `restore` refuse the cluster, and pass to another with a backup or export |

This is from the source of 7744f2b; none of these was built.

**Cost.** Two short connections for each dial of a node of 7744f2b.

**Test.** `TestClientDoesNotFollowAddressIntoClusterOfOldRelease` in `test/operations`.

**Since then,** nodes older than 7502f6a are [refused](supported-releases.md). That closes the cases above that need one, whose code and tests are deleted.
