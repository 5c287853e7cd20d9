# Credits between nodes

## Problem

SURGE-1: an on-sale of 60,000 writes/s from 5,000 clients, on a cluster whose other shards were busy, failed over a million requests. The leader received forwards without bound and ahead of its fetches, which yielded: 47% of its CPU went to receiving, and 2.8% to fetches. It refused only after a whole timeout. Clients then probed and repeated ([home-gateways.md](home-gateways.md)), followers campaigned, and relays resent their backlogs.

Every figure here is one run. Rates are applied writes a second.

- *The fleet* is one otherwise idle machine of 32 cores and one disk: 18 nodes of one core, 64 shards at 1,000 writes/s, and 5,000 clients on a shard of 256 MiB, with automation frozen unless stated. Its hosts took up to 0.9 cores, unless stated.
- *Local* runs had seven cores of a machine with a load average of 20 to 120, so compare only neighbors.

## The design

A flow is one sender's requests of one class to one shard. Each forward states what its flow has in flight. The reply grants

    in flight x min(2, target / latency) + a share of the node's reserve

where the target is four commit times, 1.5 round trips to the sender, and 10 ms. In flight over latency is the flow's rate, so the grants of a node add up to its rate times its service time, plus the reserve of 512 requests. The leader needs no rate estimator, and a split multiplies nothing. The fields belong to `Forward` and `ForwardReply`, so they can share any frame.

| Option | Why not |
|---|---|
| A fixed window for each relay and shard (prototype) | 256 served 21,000/s and 1,024 served 53,000/s, reads included. No constant suits both a fast disk and a long round trip, and children multiply it |
| One credit for each peer, which the sender divides (on paper) | A stalled shard or a flood of scans holds a fixed part of it, and throttles shards whose leader is idle |
| Only refusing early (prototype: 43,000/s) | The leader still receives everything, and then the retries |
| Receiving forwards yields (fleet, with credits, 200 ms) | 13,000/s against 18,000/s. The backlog moves into the sockets, where the shards share it: the transit's p90 rose from 24 to 124 ms |

Placement sizes its relief by the leader's arrivals, which credits would hide. So a forward also counts the requests that its sender holds back.

## Each change's own gain

| Change | Load | Without | With |
|---|---|---|---|
| Credits | local, half a core, 50,000/s, clients that probe | 20,000/s, at worst 300; 125,000 unknown; other shards' p99 1.2 s | 29,000/s, at worst 20,000; 1,700 unknown; 0.4 s |
| Credits | fleet, clients that probe | near zero at 60,000/s offered | 34,000/s at 120,000/s; no election |
| A long queue refuses forwards | local, 70,000/s through nodes of 7502f6a; the first 8 s | 3,700/s | 10,800/s; 43,000/s if those nodes use credits too |
| Fetches of credited writes do not yield | fleet, 12,000 callers | 54,000/s; other shards' p99 90 to 130 ms | 66,000/s; 150 to 210 ms |
| gRPC's readers yield, and late calls are refused early | see [below](#plain-grpc) | | |

**Wrong guess:** that the leader, whose profile showed 80% of a core, idled for lack of credit. Twice the target and reserve gave 48,000/s against 54,000/s. The loss lay in the yields: after each 0.3 ms of fetches, every other shard ran a small round, with its system calls.

**Failed:** no yields at all, on the assumption that credits bound the turn. A longer turn lengthens the commit time, which raises the credits: one leader had 25,000 requests in flight at 90,000/s offered, and 80,000 at 180,000/s. At 130,000/s, its messages were so late that its followers replaced it; 11,475 writes ended unknown, and other shards' p99 reached 690 ms. Credited fetches now yield after 2.5 ms, and on saturated cores a commit time counts as 20 ms at most. Only that slice was tried.

**Wrong guess:** that a byte should cost what it costs the log, with 1 KiB as a third of a write. A gateway then had only 3 MB in flight to a leader 300 ms away, and `TestBusyShardCutsOverDespiteSlowReplication` paused for 3.6 s. Credit protects the receiver's CPU, so 8 KiB count as one request. That test also showed refusals while the replication window was still growing; they now wait for eight of the slowed round trips. It then missed its limit in 1 of 36 runs, against 2 of 18 before credits.

## The queue in the gateway

It first used the leader's rule, and refused a new request whose expected wait was long. But credit returns in bursts. A queue of 40 ms at the measured rate cannot fill one, which lowers the rate and so the queue. It now refuses its oldest requests, and needs no rate. This was not measured apart from the client's changes.

Equal shares leave the whole backlog of a mild overload with the busiest gateway: 12,000 callers had a p50 of 140 ms and a p99 of 1,000 ms. At a cutover, the first child also took a node's whole initial credit. Flows that wait longer than the others now get more, and a backlog moves to the children in order of arrival. Neither was measured alone. Flows that wait less lose nothing, since those are the quiet shards.

## Short timeouts

Fleet, 120,000/s with 200 ms, 9 s. A write takes 25 ms there before the surge.

| | Rate | Unknown |
|---|---|---|
| Fetches yield | 25,000 | 18,829 |
| And the target is at most a third of the timeout, the leader leaves half of it, and the gateway's wait is an eighth | 10,000 | 2,599 |
| The same without the yields, and with half the reserve (kept) | 32,000 | 1,133 |

## Plain gRPC

A unary call costs a node about 70 us, and its refusal by the shard most of that. Local, 64 channels to a leader of one core, which served 11,000 to 15,000/s in a closed loop: 80,000/s took its goodput to zero, and its peers closed their connections.

The readers now yield, so the backlog forms in the sockets. The node marks how many bytes the kernel holds and when, and refuses late calls in gRPC's tap handle, before they get a goroutine. That can only return a status, so the manual names the one that means *rejected*.

| Channels | Closed loop | Offered, timeout | Rate |
|---|---|---|---|
| 1 | 19,000 | 26,000, 200 ms | 14,000; no unknown |
| 64 | 15,000 | 26,000, 200 ms; 10 s | 13,000; 12,000 |
| 2,000 | 9,000 | 20,000, 1 s | 6,000; no unknown |
| 64 | 15,000 | 60,000, 1 s; the driver fell behind | 3,000 |

**Failed:** the wait in the socket alone. One channel still got nothing, because its backlog lay in the client's buffers. A socket that has not been empty for a timeout is now refused until it is.

## Cost

Local closed loops over three nodes of one core, six alternating pairs, thousands a second. The build also had other changes, and one with unlimited credits was no faster (101 to 123).

| | 7502f6a | With credits |
|---|---|---|
| Frames, 4,000 callers | 168, 155, 157, 105, 142, 122 | 127, 141, 136, 107, 125, 125 |
| Unary, 500 callers | 39, 38, 40, 30, 34, 38 | 37, 33, 33, 35, 34, 37 |

## What stayed

[standing-overload.md](standing-overload.md) has since deleted the leader's rules, and has later results than the sections below.

Credits replaced the pacing of a backlog's replay. They do not replace the leader's rules for requests that reach it directly: the overload rule, shedding before decoding, and late refusals, each of which has a [measured gain](admission.md#retry-storms). **Failed:** deleting the 200 ms that an unstated timeout counts as. Small writes then waited 2.6 s beside a flood of `SetTTL` on a large value, which suggests that they also do if the flood states a long timeout.

## Results on the fleet

A closed loop applied 58,000/s, and 78,000/s beside only two other shards. No other shard failed a request in any run.

| Load | Rate | Unknown | Other shards' worst p99, ms |
|---|---|---|---|
| 120,000/s for 68 s, timeouts of 10 s; the host took 1.8 cores; no election | 31,000 | 1,261, all in the first 21 s | 410 |
| The same for 18 s, when fetches still yielded after 0.3 ms; closed loop 54,000/s | 39,000 | 0 | 176 |
| 120,000/s, 200 ms | 25,000 | 1,350 | 103 |
| 160,000/s, 200 ms, two other shards | 53,000 | 723 | 29 |
| 120,000/s and an operator's split, which took 0.8 s | 49,000 before it | 3; 255 when gateways repeated what the parent still held | 317 |
| 130,000/s from clients of 7502f6a (\*) | 43,000 | 29,357 | 823 |
| 130,000/s from naive clients, 1 s (\*) | 58,000 | 542,255 | 412 |
| 100,000/s of unary calls to all nodes, 1 s (\*) | 50,000 | 2,814 | 391 |
| 60,000/s on 2 GiB with automation, and the leader killed after 1 s (\*): no failure, worst second 1.25 s | | 0 | 261 |

(\*) With fetches that did not yield; not repeated since.

## What remains

- **Missed:** 90% of the capacity, and no unknown write, at twice the capacity. Five minutes and TLS were not run. The causes are not traced. The hot shard's followers are also saturated gateways, and all processes share one machine's caches; with 200 ms the leader's profile showed only 67% of a core, so a third of the timeout may be too little credit.
- With long timeouts, an overload takes about 15 s to be recognized, and until then clients retry everything.
- Unary calls with a deadline above 10 s, or none, are never refused early, because gRPC would keep their contexts.
- LOAD-37 is unchanged. LOAD-13 showed neither on this build (pauses of 0.3 to 0.5 s in four runs) nor on 7502f6a (two runs). LOAD-11 needs separate machines.

## The resulting rules

A node sends a leader only what the leader's node has granted it, even if that is the same node. The grants of one node add up to its measured rate times four commit times, plus about 1,000 requests, however many shards and gateways it has. A shard without credit delays no other. Administrative commands need none, and placement sees the demand that the gateways hold back.

A leader that answers slowly gets fewer and larger forwards, up to 8 ms apart. While every core is busy, a node serves Raft first, and reads its clients' connections only when it has nothing else to do.
