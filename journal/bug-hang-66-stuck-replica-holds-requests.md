# HANG-66: a stuck replica held the requests of its node's clients

**Found by** a model's reading of [the rule for leaving a path](home-gateways.md#what-remains). A model wrote the fix.

**Cause.** The expected failure had mock nodes that answered only pings, which did not say what could be stuck. So the simulation stalled each kind of task on a leader and on a follower, under 24 home clients for 10 s. Cells are the slowest request.

| Stalled on the leader | Before | After |
|---|---|---|
| Its Raft queue | never answered; 196 failed, also long after the election | 0.76 s |
| Its fetches; its whole disk | never answered; 2 and 6 failed | 0.94 s |
| Its log; its applier | 0.8 s | the same |
| Anything on a follower | 12 ms | not run again |

Such a replica loses its leadership, but returns no call. A gateway takes back its forwards from a deposed peer, and had no such rule for its own replica. With a stuck Raft queue, that replica's view also said for ever that it led, so it got new requests too.

**Fix.** The gateway ends a call that is 0.7 s old, once its replica has not led for 0.2 s: a write as *unknown*, so that the client repeats it elsewhere. One atomic swap decides whether the gateway or the replica answers. A replica whose queue has run no tick for 0.6 s counts as absent.

Only clients that keep routes, and the prepares of transactions, get that answer. A plain gRPC caller would lose a result that may only be late.

**A second cause.** The first test wrote across partitions by accident, and still took 3.1 s. A prepare has no write ID, so the gateway left it on a deposed peer that answered probes, for up to 4 s. It now ends after 0.7 s, unless it waits for a lock.

That change made seed 7 of `TestTransactionsUnderRandomFaults` report a torn transaction, as 1 of 100 further seeds did without it. A trace of seed 7 showed no such thing. Three attempts of one transaction had reserved its marker, so the marker's value was withheld and its record got a later version, as [the manual](../docs/transactions.md) allows. The checker now accepts that version, but only if the response lacks that counter.

**Rejected on paper.** A client cannot tell a stuck node from an overloaded shard, which holds requests for seconds. A node that withheld its answers to pings would send away all its clients for one replica.

**Test.** `TestRequestsLeaveStuckReplicaOfTheirGateway` replaces the expected failure, whose mock no client could pass. Without either fix, requests wait for its whole stall.

**Cost.** One atomic store and one swap for each request that a node leads for its own clients, and 8 bytes.

**Later.** A leader of which only the reads hang, and a read that a stuck follower holds, became [HANG-86](bug-hang-86-leader-with-slow-reads.md).

## Plain gRPC calls

A model wrote this later fix. A call without routes stayed in the stuck replica until its deadline, although the same call would have left a stuck peer. It now follows the rules of a forward. After 0.7 s the gateway repeats a read, or a write with an ID, on the new leader. Any other write ends as *unknown* after 4 s, because until then its result may only be late. That also covers the node's own requests, such as a commit or a write to the system shard.

`TestPlainCallsLeaveStuckReplicaOfTheirGateway` got no response without the fix. The cost above now applies to these calls too.

**Still open.** A gateway that answers pings but neither forwards nor ticks holds a Go client's request for 8 s. `TestKnownBugStuckGatewayThatAnswersPingsHoldsRequests` shows that with mock nodes. The client cannot tell it from an overloaded shard, whose gateway holds a write for up to 7 s.
