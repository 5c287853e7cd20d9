# LIMIT-6: whom a client trusts (partly fixed)

**Found by** the model that listed the promises: docs/security.md and docs/api.md excused it.

## A revoked node

**How it showed.** A running client kept using a node after its certificate was revoked, or its CA removed.

**Cause.** A command read its files once, and a connection was checked only at its handshake.

**Fix.** A command rereads `ca.crt` and `ca.crl` at most once a second. The Go client and the gRPC channels repeat
`VerifyConnection` each second, and close a connection that it rejects.

**Cost.** A goroutine and a call each second for each such connection, including a program's own `VerifyConnection`.

**Test.** `TestRunningClientLeavesNodeThatItNoLongerTrusts`.

## A lone endpoint of another cluster (open)

`TestKnownBugNewClientTrustsLoneEndpointOfOtherCluster` holds a seat twice, once in each cluster.

**No fix is possible.** A new client without a cluster ID has only its endpoints and its CA. Take any run in which
cluster A answers at some endpoints, and the others are silent. Replace A by a cluster B with the same history, nodes
and CA. The runs differ only in a random ID that the client has never seen, so it serves in both or in neither.
"Neither" would break every program of 729ebc2 that sets no ID, once an endpoint is down or retired.

A majority of the endpoints does not escape that. It would pass the test, whose other two endpoints are dead, but it
refuses a healthy cluster of 100 nodes in the same state, and still accepts B behind a single load balancer.
`--cluster-id`, or a CA for each cluster, supplies the missing fact.
