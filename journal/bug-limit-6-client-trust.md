# LIMIT-6: whom a client trusts

**Found by** the model that listed the promises: docs/security.md and docs/api.md excused it.

## A revoked node

**How it showed.** A running client kept using a node after its certificate was revoked, or its CA removed.

**Cause.** A command read its files once, and a connection was checked only at its handshake.

**Fix.** A command rereads `ca.crt` and `ca.crl` at most once a second. The Go client and the gRPC channels repeat
`VerifyConnection` each second, and close a connection that it rejects.

**Cost.** A goroutine and a call each second for each such connection, including a program's own `VerifyConnection`.

**Test.** `TestRunningClientLeavesNodeThatItNoLongerTrusts`.

## A lone endpoint of another cluster

**How it showed.** A cluster was killed, and another started at its first endpoint. A new client held a seat a second time.

**The client cannot infer its cluster.** It has only its endpoints and its CA. Take any run in which
cluster A answers at some endpoints, and the others are silent. Replace A by a cluster B with the same history, nodes
and CA. The runs differ only in a random ID that the client has never seen, so it serves in both or in neither.
From that we first concluded that no fix was possible. That overlooked an input which every deployed client has: its certificate.

**Fix.** A client certificate carries `splitkv://cluster/ID` as a subject alternative name. The *node* checks it, on frame
connections, on each gRPC call and on the dashboard, so it covers generated clients and Go clients of 7502f6a without a change to them.
The refusal is `UNAVAILABLE`, so a caller moves on to its next endpoint. A malformed name matches no cluster. The manual now creates
client certificates after the cluster, whose ID `cluster start` and `cluster init` print as an `export` line that `create-client` reads.

| Option | Why not |
|---|---|
| Require a majority of the endpoints | It refuses a healthy cluster of 100 nodes whose other two endpoints are retired, and accepts B behind one load balancer |
| `create-ca` draws the ID, and `cluster init` adopts it | The order of the set-up could stay. But two clusters of one CA, which is the case at hand, would share an ID, and their *nodes* would accept each other |
| `create-client` asks `--endpoints` for the ID | It trusts a lone endpoint, and makes the mistake last a year |
| `create-client` fails without an ID | It breaks set-up scripts of 7502f6a, and `cluster init` needs such a certificate. It prints a note instead |
| The ID as a second organizational unit | Nodes of 7502f6a give such a certificate no role, so it would fail during an upgrade |

**What is left is a definition.** A caller that names no cluster, in its certificate, its configuration or its metadata, has asked for
the cluster at its endpoints, and gets linearizable answers from that one. By the argument above, no other meaning can be implemented.
Beyond loopback, a deployment gets there only with `--insecure`, or with certificates made before this change or against the manual.

**Cost.** A restored cluster has a new ID, so recovery needs the CA's key to issue new client certificates. That is intended: a client
must not alternate between the remains of the old cluster and the restored one.

**Tests.** `TestOtherClusterAtLoneEndpointRefusesCertificate` and `TestOnlyExactClusterURIIsAccepted`.
