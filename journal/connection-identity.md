# Whom a connection has reached, and for how long it is trusted

## The problem

A node of a second cluster took the address of a stopped leader. The Go client redialed that address, was served, and held a seat that the first cluster had already sold. Peers had always named the cluster and node that they expected. Clients, commands, joining nodes and `shard verify` had not. TLS does not help, because clusters may share a CA.

Separately, a certificate was checked only in the handshake, so a connection outlived its expiry and the removal of its CA.

## Which cluster a new caller means

A running caller pins the first cluster that it reaches. The hard case is a new process whose endpoints include the reused address.

| Option | Result |
|---|---|
| Require a cluster ID | Safe, but breaks every documented command line. It is an option instead |
| Trust the first endpoint that answers | One `put` in three went to the other cluster |
| Ask every endpoint | One paused node delays every command, and 5,000 clients dial every node |
| Take the cluster that two endpoints name | Kept |

One reused address cannot mislead a caller while another endpoint answers. If only one answers within a second, it is believed: refusing would make a cluster unusable just when most of its listed nodes are down. Two answers from the same node ID count once, because endpoints can be aliases.

The second connection costs a dial, and turned out useful. A client that must leave a saturated leader usually has another path at once ([relays.md](relays.md)).

Nodes of cluster version 1 report no identity in the frame handshake. A client accepts such a node until any node tells it that the cluster has reached version 2, after which none can be a member. Commands ask with `GetNode`, which the old release answers.

A gRPC channel reconnects without telling its user, so there the check is made on each call, from metadata. The node fails the call with `UNAVAILABLE` rather than `FAILED_PRECONDITION`, because callers already go to their next address on that code. A caller that sends no metadata cannot be protected.

## Certificates

Once a second a node rereads its directory, and tests the chains that each handshake verified: expiry, the root's presence, and revocation. No signature is checked again. The registry holds weak pointers. Connections are closed in five places, two of them inside gRPC and `net/http`, and one missed unregistration would leak.

- Revocation uses X.509 lists rather than a file of certificates, because users with their own CA already have those.
- The directory used to load as a whole or not at all. A truncated `node.key` would then have kept a removed CA and a revoked certificate trusted. Each part now loads alone.
- A cluster whose node certificates expire now stops, where it used to run until its first reconnect. That is the price of the rule, and the changelog says so.
