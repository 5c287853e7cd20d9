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

A new client without a cluster ID knows only addresses. If one answers, it sees the same messages whether that node is
of the intended cluster or of another. So it can only refuse both, which would break every client with one endpoint,
and one with two as soon as a node fails. Requiring a majority of three or more endpoints would cover the test's case,
but not those, and was not tried. `--cluster-id`, or a CA for each cluster, supplies the missing fact.
