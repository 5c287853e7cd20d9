# Detours around a leader, and starved gateways

A model wrote this.

## The problem

After a zone's loss on the fleet, each node forwarded 7,300 requests a second, where the sale explains 3,900. Clients dialed 300 to 1,200 times a second.

A build of the client counted the reason of each extra hop, departure and dial. On the fleet, 2,000 of 290,000 requests a second avoided their leader before the zone's loss, 17,000 to 33,000 after it, and 114,000 to 138,000 once the repair began. Most departures were for a congested path. That run failed 275,000 requests.

**A short stall cost a long detour.** A busy client left a path for 2 s, and for twice as long at each repeat, up to 16 s, until 30 s had passed without one. That suits a slow link, which looks healthy whenever it is idle. But a machine that is short of CPU stalls every few seconds, and its tunnel queues its packets. Each request of the detour then takes another node's CPU, and still reaches the same leader. So that node stalls more often too.

**The dials were a wrong guess.** They did not come from those departures, and cost live nodes nothing. Two thirds of the light clients had a home in the lost zone, and each redialed it every 5 to 10 s.

## The rule

A detour around a leader lasts 0.25 s, and twice as long as the direct path takes to drain. It grows to 1, 4 and 16 s only if the path fails within a second of the return. To leave a gateway costs no hop, so that keeps the long times. A client with two other connections doubles the wait between redials of a lost home, up to about 50 s.

Six nodes lose a zone, under 16 clients of 1,000 requests/s and 300 light ones. Once a second, one survivor pauses for 50 to 450 ms, or all its links get a round trip of 25 to 225 ms for 0.5 s. One run of 40 s each, with the same stalls:

| Fault | Client | Requests with an extra hop | Nodes' CPU, core-seconds | p50; p99, ms | Redials of dead nodes |
|---|---|---|---|---|---|
| Links queue | before | 53% | 57 | 39; 356 | 1,256 |
| | returns at the ping's answer | 11% | 52 | 30; 288 | 528 |
| | final | 10% | 51 | 30; 294 | 563 |
| Process pauses | before | 20% | 80 | 9; 243 | 1,307 |
| | returns at the ping's answer | 3% | 79 | 8; 239 | 554 |

A node's links queue for an eighth of the time, so 10% is near what any client that leaves such a link must pay.

**Failed:** returning as soon as the ping is answered. `TestDegradedClientLinkPausesCutoverBriefly` then took 2.4 s. The link still held the requests that had followed the ping, so the client left again at once, with no budget to repeat them. With the wait for the drain, 12 seeds pass.

**Not built:** comparing the latency of both routes. Only that could tell a queue that all of a leader's packets share, which no detour avoids, from one on the client's own link. It needs requests on both at once.

## A starved gateway

In the fleet's runs, nearly every failure was of a shard whose quorum needed a node with a sixth of its cores. That node led nothing, but still forwarded 2,400 to 6,000 requests a second for a thousand clients.

A node that can get under 40% of its cores, while its median fellow voter gets 1.6 times as many, now publishes the highest leader rate. Clients of v0.5.0 already leave such a home, and no client dials. [An earlier attempt](home-gateways.md#lossy-and-capped-nodes-behind-gateways-open) used the verdict *slow* for this, which on the fleet came 12 s late, and ended while the node was still starved. The estimate of available CPU hardly depends on the node's own load, so it holds once the clients have left.

The node also publishes the highest rate for direct connections. From its few remaining requests it would otherwise infer an idle cluster, and tell light clients to dial leaders.

`TestHomeClientsLeaveVoterWhileItIsStarvedOfCPU` covers this. Each client still sends the starved node a request every 5 s, to renew its advice. The TypeScript client and plain gRPC callers stay.

## Clients of a collapsed shard

In a run on 485 machines of one core, two on-sales collapsed on the same three voters. Their 128 clients sent 2 to 2.5 attempts a write, and dialed 4,400 times. The guess was that they had given up on their gateways, and flooded the voters with unbatched requests. The voters' metrics did not bear that out: each took at most 1,300 requests a second from clients, while it sent 6,000 to 11,000 messages a second to other nodes' gateways. So the clients' rule of last resort was left as it is. Limiting it to a few probes until a replica serves one was not built.
