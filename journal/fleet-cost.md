# What a write costs on real machines

This follows [rounds](rounds.md). On [the fleet](fleet.md), a write took 93 to 108 us and 3.6 to 4.5 packets, no better than 7502f6a, while three local nodes took 40 to 61 us. Fleet figures are single runs of 20 s with TLS, on machines whose hosts took 0.6 to 0.9 cores. Local ones are single runs on reserved cores of a busy machine, on tmpfs.

## The account

Two profiles of 10 s, and the counters of five nodes:

| For one node | Measured |
|---|---|
| Requests from clients that it forwarded | 75 to 92% |
| Peers: for Raft; for forwards | 4 to 10; 23 |
| Requests in one forward, which serves one shard | about 3 |
| Entries a second on one shard; syncs a second | 45 to 110; 140 to 380 |
| System calls; of those, peers' sockets and `epoll_wait` | 26%; 14% of the CPU |
| Allocation; Go's scheduler; route look-ups | 10%; 8%; 3% |
| Any other function | under 2% |
| Time confirmation, which is one round trip | 12 to 50 ms, where an idle one takes 2 to 3 |

No thread spins. The host's packet count includes the tunnel's three interfaces, and only about 1 in 3.5 is the node's own. So 3.8 counted packets were about 1.1.

## Three causes

**The background load took a gateway's hop.** It comes from 256 clients of 1,000 writes/s, each with eight shards. The bound for direct connections was 1/256 of the cluster's rate, or 2,000/s, so they sat just under it, and a surge raised it further. Earlier entries took that load for light clients, and tuned the hop instead. On six one-core nodes, the hop takes a write from 39 us (at 10,500 writes/s a node) to 100 (at 6,400).

The bound is now 1/512, or 500/s. At 512 equal clients, one hot leader has a somewhat higher median than through gateways, and half the CPU ([client-cost](client-cost.md#gateways-and-the-bound-on-direct-clients)). A bound on a client's share of one leader was rejected on paper: a client knows no leader's rate before it dials, and by the mean rate the 5,000 clients of a sale would all dial one node.

**Rounds were too short for the network.** There a packet costs the machine about as much again in its tunnel, and its queues make up most of the latency.

| Fleet | CPU, us | Counted packets | Busy cores of a machine | Background p50, ms |
|---|---|---|---|---|
| Through gateways, 16 ms | 100 | 3.8 | 1.86 | 48-75 |
| and leaders take forwards once a round; not kept | 90 | 3.8 | 1.80 | 41-71 |
| Through gateways, 32 ms | 88 | 3.4 | 1.68 | 53-79 |
| and once a round; not kept | 80 | 3.3 | 1.65 | 61-91 |
| Direct, 8 ms | 84 | 3.5 | 1.72 | 18-34 |
| Direct, 32 ms | 56 | 2.8 | 1.33 | 29-37 |

**Wrong guess:** that the pings' queueing delay would show when to lengthen rounds. With direct clients it fell to 1 to 4 ms, and the rule, at four times that, hardly engaged (85 us). The interval now grows to 12 whole round trips on a node with four busy shards. One hot shard keeps its short rounds, since it has little to share. Extended nodes also ask clients to gather requests for 0.29 of the interval: with direct clients, their frames were most of a node's packets.

**A check ended pacing.** The log of intervals showed the 32 ms run unpaced for one second in four. With several event loops, the last long round is counted after the check has begun, and passed for a rise of the rate. One loop never shows that, and nor do 8 ms, so no local run had. The run of 56 us still had this defect.

## Many shards with little load

1,000 one-core machines have ten leaders of 50 writes/s each. No interval of up to 8 ms gathered six requests, so such a node had no rounds. A node with five busy shards and 200 requests/s for each core now takes 16 ms. Six such nodes:

| Interval, ms | CPU, us | Packets, with the clients' | Syncs | Entries | p50 / p99, ms |
|---|---|---|---|---|---|
| None | 761 | 11.1 | 2.4 | 0.98 | 1.2 / 8 |
| 16 | 412 | 5.0 | 0.55 | 0.71 | 10 / 20 |
| 32 | 245 | 3.8 | 0.25 | 0.51 | 18 / 35 |

On 240 real machines with 42 leaders each, 16 ms gave 590 us and 3.8 sent packets: about two for Raft and pings, one response, and TCP's acknowledgements. That profile is flat. Raft's queues take 35%, of which ticks are 5; sockets 15%; and the log 12%. An entry makes about 300 allocations on its three replicas, a third of them inside the Raft library, and no site has over 5%.

With 32 ms, one such node took 0.22 cores instead of 0.30 to 0.33, at a median of 33 ms.

## The result, and the limit behind each miss

The fleet at 9f1f39bc, with TLS, on other machines whose round trip was 4 ms:

| Writes/s a shard | CPU, us; target | Packets that a node sends; target | With the tunnel's | Background p50, ms |
|---|---|---|---|---|
| 2,000, two runs | **61, 68**; 35 | 0.3 to 0.7; 1.5 | 2.2, 1.9 | |
| 200 | **427**; 200 | 3.0; 7 | 10.9 | 31 to 42 |

**During the surge, medians were 66 to 109 ms on other shards**, against 36 to 48 with rounds of 8 ms at a round trip of 2 ms. Longer rounds and the clients' delay explain about 20 ms of that, and three round trips 6. The rest was not separated from the change of machines.

- **At 2,000/s, a write's own cost is the limit.** A round has 350 writes, so even its 5 ms are only 15 us of each. In three profiles, compactions take 11%, clients' sockets with TLS and decoding 11, applying 8, fetches 7, peers' sockets with their entries and messages 20, and Raft's queues 10. The same load takes 39 us on local one-core nodes, at 16 ms and without TLS.
- **At 200/s, a round's cost is.** A node makes 62 rounds of 17 writes a second, each with 5 or 6 syncs and 50 packets, for about 7 ms. System calls take 38%, and the log's thread 13. That is three times a local round, because these virtual cores halt between the steps, and a socket's write also wakes the tunnel. By that figure, 200 us needs rounds of about 40 ms. A node at a tenth of its cores only doubles its interval: the next doubling would save 4% of its cores for 8 ms more.

## One machine

A quiet machine of 32 cores and one disk, with three runs of 96471ac3 that alternate with 7502f6a. Up to four clusters ran at once, on cores of their own. No request failed outside the overload. [Performance](../docs/performance.md#the-cost-of-many-shards) has the costs.

| | Now | 7502f6a |
|---|---|---|
| 18 nodes: p99, ms | 27, 24, 24 | 151, 52, 44 |
| Median of a lone write, ms | 2.1, 2.1, 2.3 | 2.8, 3.1, 2.7 |
| Writes resume after a leader's kill, ms | 25, 24, 22 | 28, 31, 25 |
| A cutover's pause at 20,000/s, ms | 12, 13, 11, 16, 14, 17 | 15, 20, 14, 18, 14, 19 |
| Quiet shards' p99 on an overloaded core, ms; tmpfs | **108, 113, 113, 107, 124, 116** | 139, 90, 101, 99, 91, 93 |
| The overloaded shard, thousands/s | 106 to 114 | 79 to 95 |
| One blocking caller beside 16,000 writes/s, writes/s | 487, 439, 476 | 164, 145, 170 |
| Six one-core nodes, 60 shards at 50/s: us; packets | 465, 406, 389; 5.0 to 5.5 | 1,182, 1,195, 1,137; 12.7 to 13.0 |
| Their median, ms | **10 to 11** | 2.6 to 2.7 |

- **18 nodes cost 0.40 of 7502f6a**, by the medians. The 16 shards of a split cost 0.95, 1.37 and 1.56 times one. Loopback's round trips extend no round, so [the earlier limit](rounds.md#results-and-the-limit-behind-each-miss) stands: a round costs about 2.4 ms, in a flat profile. These two misses, and the two on four cores, close only with a longer interval, which a node takes where the network adds that much latency anyway.
- **The quiet shards' p99 is still about a sixth higher**, by the medians, while the hot shard serves a third more. Each of a hold's five steps waits for one slice of fetches, which is 1 ms against 0.3. The shorter one had cost the hot shard a fifth of its rate ([credits](credits.md)).
- **A hold's 2.2 round trips** are two of 40 ms and 7 ms of local work, and were not measured again. Pings still have frames of their own, for [the reason given before](rounds.md#time-confirmation).

## What was left alone

- **TCP's acknowledgements.** Reading two small frames of one client makes Linux send one at once, which is 3.5% of the CPU and a third of a direct node's packets. No socket option prevents that. Fuller frames from clients do.
- **Polling the peers' sockets in rounds** would save at most the 8% of the scheduler, and only for forwards, which the background load no longer makes.
- **One forward for all shards of a node**, for the same reason.
