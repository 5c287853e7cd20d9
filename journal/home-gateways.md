# Home gateways, and "slow is not dead"

This replaces [relays](relays.md) and the probes of [the client](client-retries.md). Unless noted, figures are from six cores of a crowded machine.

## The problem

In a surge on a busy cluster, 5,000 clients raised their attempts from 66,000 to 250,000 a second, and dialed up to 6,000 times a second. A client could not tell a busy leader from a failed one, so it asked the leader again, with a read through another node. Without those probes alone, goodput was 32,000 to 37,000/s, against 1,500 to 26,000. The relay advisor acted only once the surge had begun, so its dials came at the worst time. On an evenly busy cluster, its nodes named each other (SURGE-2).

## One rule for leaving a path

A node answers every request, and a gateway says when it reaches no leader. So a client has to judge only its own connection. A ping waits in that connection's sockets and links, and in no shard's queue. The client leaves when a later ping on another connection overtakes it. That covers a dead node, a slow link in either direction and a proxy, which had three kinds of probe. It is relative, so a slow client or a slow network does not meet it.

A ping is an empty query for routes with ID 0. An empty batch would not do: a node merges its answer with other responses. Nodes of 7502f6a answer the query too.

Leaving moves only new requests. Those in flight are repeated if the path is silent, or its ping is 1 s old, and then within the budget. They are free only after 1 s of silence beside a prompt alternative.

| Choice | Evidence |
|---|---|
| The second ping leaves only once the first is late, and a connection gets two a second at most | By calculation: two pings each 250 ms from 5,000 clients are 40,000 packets a second |
| Overtaken means 125 ms plus 1.25 of the other round trips, and the next ping counts from the start of the last | With 1.5, counted from its end, `TestVeryLateClientsLeaveCappedRelay` (LOAD-3) took 2.75 s |
| A further node is dialed after 2 s of silence on all | At 1 s, a unit test with round trips of 1 s everywhere dialed, and then repeated everything |
| A gateway counts unanswered probes, not time | Its own pause would otherwise look like isolation |
| It reports after 0.2 s if all members are silent, and after 0.7 s if only the leader is | One threshold would either return every request at each failover, or miss the 500 ms that the test of an isolated relay allows |
| A client dials replicas only once each gateway has failed the shard for 1 s | Found on rereading: one slow election would have sent all clients to the replicas for 10 s |

With a gateway cut off from the leader at a cutover (SURGE-4), the slowest write took 878 to 939 ms in 8 trials on real processes. It had taken 2.5 s in 1 of 8.

## Slow links

Three real nodes, `tbf` with a queue of 200 ms on the client's link, 13 s of each fault, and 20 small puts a second beside most loads. Times are the slowest small put, or large one if there is no other. A cell without a range is one run.

| Link and load | 7502f6a | The rule alone | Final |
|---|---|---|---|
| 1 Mbit/s to the leader, 20 puts of 20 KB a second | 0.49 s | 0.99 s | 0.88 s |
| The same, one put of 500 KB at a time | 0.53 s | **4.1 s** | 0.41 s |
| 1.3 Mbit/s to all, one put of 1 MB at a time | 6.9 s | 6.4 s | 7.8 s |
| 8 Mbit/s to all, 15 puts of 100 KB a second | 3.3 s | 2.3 s, 4 large failed | 0.26-0.33 s in 5; 0 to 2 large refused |
| 8 Mbit/s saturated, then 0.5 to the leader (LOAD-33) | 6.6, 8.5 s | 2.1 s | 0.39-0.83 s in 6 |
| 200 kbit/s from the leader, 2,000 puts a second | 0.37 s | 0.73 s | 0.73 s |
| 2 Mbit/s from the leader, 40 readers of 20 KB (LOAD-28) | 4.4 s | 1.2 s | 0.48 s |
| The same, 4 readers of 500 KB | timeout | 0.47 s | 0.47 s |
| 2 Mbit/s from all, 40 readers of 20 KB | 4.5 s | **7.2 s**, 8 reads failed | 0.47 s |
| 1.3 Mbit/s from all, one reader of 1 MB | 6.4 s | 1.4 s | 2.8 s |
| 600 kbit/s from all, 32,000 puts (LOAD-34): repeats; unknown | 7,766-9,972; 0 | not run | 2,900-3,808; 0-65 in 5 |
| The same at 300 kbit/s | 10,481-12,729; 216-289 | 8,807; 9 | 6,170-8,363; 0-235 in 4 |
| The client loses two nodes; all for 4 s | 0.76; 4.2 s | 0.94; 4.1 s | 0.93; 4.1 s |

"The rule alone" already had a second connection for reads after a response of 128 KiB.

**Wrong guess:** that the one rule would be enough. A client's own backlog delays its ping as a slow link does, and a repeat then takes the same link's bandwidth. Three additions were needed:

1. Bulk connections for a busy client's reads from 16 KiB, and for its large writes. They are never left for being slow. Leaving them failed 2 to 35 of 240 puts on the shared uplink, in four runs.
2. A large request or a read is repeated only if its connection's backlog cannot drain before the deadline. The first form still repeated young requests, and failed 17 to 58 puts.
3. A large write that has only just begun restarts once on another path, and its first connection is reset. On a shared link, that loses about 0.4 s a put.

Letting a path that overtakes another end its own bypass made LOAD-33's case time out in 3 of 4 runs: an idle slow link answers a ping sooner than a full fast one.

## Two regressions that no test showed

Older reproductions on real processes found them.

**A lasting isolation.** A gateway reported it promptly for only 2 s, so writes took 2.1 s from then on, and 4.2 s if the client had no route and took the stale one for an election. The report now continues, after 0.3 s for each request: the slowest write took 0.84 s.

**A leader that loses 40% of its packets at a cutover.** Its pings often get through, while it holds requests that it cannot pass on. The probes had found its successor. Each row adds to the one before.

| Client | Trials over 2 s | Median; slowest, s |
|---|---|---|
| 7502f6a | 0 of 48 | 0.76; 1.4 |
| Repeats on a deposed leader, if it happens to learn of one | 1 of 18 | 1.28; 3.4 |
| Asks for routes while it bypasses a leader. If busy, pings every 125 ms, and repeats a small backlog as it leaves | 1 of 24 | 1.05; 2.3 |
| Asks another node's cache for the route of a late request, as a gateway does | 0 of 48 | 0.92; 1.8 |

Only clients that send to leaders do any of this. The table of slow links predates it.

## Who may send to leaders

The design had each node grant connections to its busiest clients. That needs state for each connection, and a dial to ask. Instead, each node publishes its clients' rate times the number of nodes, over the bound. Only that many clients can each have such a share. A client compares its total rate, not that for one leader: otherwise a heavy client of 1,000 nodes would send everything through one gateway.

A node also publishes the rate that it leads, and a client prefers its second home if the first leads over twice as much. A flag that a node sets by itself was rejected on paper: once its clients have left, it has nothing to compare with. Between equally busy nodes nothing moves.

| Three runs each, alternating, on tmpfs | Direct: p50, ms; nodes' CPU, us a write | Through gateways |
|---|---|---|
| One shard, 2,000/s, 64 clients | 2.3-2.6; 784-867 | 2.3-2.4; 819-1,072 |
| 16 shards on 6 nodes, 8,000/s, 64 clients | 2.6-6.5; 408-614 | 3.8-9.2; 470-610 |
| One shard, 4 nodes of one core, 24,000/s, 16 clients | 3.1-3.5; 59-62 | 4.6-5.2; 86-89 |
| 64 clients | 3.3-3.8; 62-68 | 4.5-5.4; 102-106 |
| 256 clients | 4.0-5.6; 63-64 | 3.8-6.0; 111-114 |
| 1,024 clients | 7.4-14.4; 62-63 | 5.3-6.3; 114-117 |

The medians cross at about 256 clients, which is the bound. It was not measured on separate machines, where the hop adds a round trip and packets are scarcer.

| One run each | Attempts a write | Dials | Failed; unknown |
|---|---|---|---|
| 2,000 clients offer 140,000/s for 11 s to three cores, which serve 95,000 | 1.018 | 3 | 282; 1 |
| 2,000 clients, 30,000/s, a node paused for 3 s: worst second 0.94 s | 1.019 | 0 | 0 |
| 3,000 clients, 35,000/s on four nodes; one killed 1 s into the surge, three runs: 0.27-0.57 s | 1.002-1.007 | 164-221 | 0 |
| The same with no fault; with clients of 7502f6a; nodes of 7502f6a; both | 1 | 0; 1,315; 1,528; 2,338 | 0 |

## Lossy and capped nodes behind gateways (open)

[LOAD-3](bug-load-3-capped-bandwidth.md#behind-home-gateways) has the later traces and fixes, and [LOAD-34](bug-load-34-repeats-on-shared-downlink.md#the-cause-was-the-packets-not-the-repeats) those of a shared downlink.

LOAD-3's simulation passes, but real processes do not. Five nodes that each receive 9,000 packets a second, 400 clients, 7,000 writes/s, and one fault of 4 s at a split into 8. Cells are each trial's slowest write, in seconds.

| Fault | 7502f6a | Now, with the first change below | Now, three clusters on the six cores |
|---|---|---|---|
| The leader sends 1 Mbit/s | 1.0, 1.1, 1.3, 2.8 | 1.4, 1.8, 1.9, 2.2 | 1.2 to 10; 6 of 8 over 2 |
| The leader loses 40% | 1.2, 3.7 | 1.5, 2.5 | 1.6 to 2.6 |
| A gateway loses 40% | 1.0, 1.1 | **1.5, 3.1** | 2.0 to 2.2 |

The last row is a regression. The likely cause, not traced: enough of that gateway's pings and probes get through, while single requests wait for TCP's retransmissions. Two changes to the client were tried and dropped:

1. Ping again at once after a slow answer, and let every client repeat a small backlog as it leaves.
2. Also ping after any 250 ms of silence, and stay away for 10 s. Five of 8 trials still exceeded 2 s, and one timed out.

**Traced since.** Each ping crosses such a link in time with a chance of about half, and its answer cleared all evidence. The client now reads the kernel's retransmissions at each check. It leaves a path that retransmits a fifth of its segments if another is prompt, and those repeats need no budget.

| Fault, on tmpfs: trials over 2 s; median; slowest, s | Before | After |
|---|---|---|
| A gateway loses 40%; side by side, a new cluster for each trial | 7 of 11; 2.1; 3.0 | 2 of 11; 1.6; 2.7 |
| The leader sends 1 Mbit/s; the same | 7 of 22; 1.4; 4.2 | 12 of 22; 2.1; 5.1 |
| A gateway; the leader loses 40%; twice the CPU | not run | 1 of 16 each; 1.3; 2.3 |
| On saturated cores: a lossy gateway; a capped leader | 5 of 6; 8 of 11 | 4 of 6; 9 of 12 |

So a lossy node improved without meeting the promise, and a capped one may have become worse. Its requests beyond the client's budget stay there. In some trials, one gateway's forwards stayed slow for up to 10 s, even outside the fault; BBR's pacing is suspected, but that was not traced.

**Failed:**

- A node that finds itself slow published the highest leader rate, to send its clients away. It found that only after 2.7 s in the trial that was read, and kept saying so long after the fault. All rows but the last include this, and it is removed.
- Two pings a second for busy clients too, with loss read between them. `TestReliefOfMildOverloadFailsNoWrite/network` then failed one seed of four, and none with eight, which therefore stay.

**A capped leader, traced.** Writes that were slow had left the old leader in time, but their second gateway was the capped node. Its pings returned in 125 ms, which is not late, while its forwards waited in its own socket. Two changes were tried, in the commits "Use loss-based congestion control between nodes" and "Move stranded requests off a capped gateway", and undone. Twelve cutovers each, on four reserved cores:

| The leader sends 1 Mbit/s | Trials over 2 s | Median, s | Slowest, s |
|---|---|---|---|
| Unchanged, with BBR | 7 | 2.2 | 4.5 |
| CUBIC between nodes | 10 | 3.1 | 3.7 |
| And a slow gateway returns forwards after 0.7 s, which the client repeats without budget | 9 | 2.6 | 4.0 |

BBR did keep one connection at 43 kbit/s for 12 s after a cap, but CUBIC was no better during it. Not tried: comparing the latency of requests, instead of pings, between a client's two gateways.

**Two pings a second** are back for busy clients. They ping every 125 ms only while their last ping took over 31 ms, which is what the test of a filling link needed.

## What remains

- The bound is approximate. A node with few clients publishes a low rate, so up to 16% of those 400 clients' attempts did not count as relayed.
- In one later run of LOAD-33's case, small puts took 0.38 s, but 31 of 192 large ones timed out. In one overload from 16 direct clients, 23 writes ended as unknown.
- A gateway's idle core spends 25 to 50 us on a request, probably on wake-ups; it was not profiled. On a cluster that is short of CPU as a whole, that matters.
- A client learns its gateways only in a handshake, so long-lived clients do not move to new nodes.
- A node whose task queue is stuck, but which answers pings, held a home client's request for 8 s, until [HANG-66](bug-hang-66-stuck-replica-holds-requests.md) was fixed.
- Repeats after a closed connection are free, so on a downlink with a fraction of the needed bandwidth they reach a quarter of the writes.
- Of seeds 2 to 21, the LOAD-3 test took 2.2 and 2.3 s in two, and "leader killed" 557 ms in one. The simulated client sees a reset only at its next check, which may explain the last.
- Reads stay on a slow link for as long as they meet their deadlines.

## The resulting rules

| Client | Sends to |
|---|---|
| One with at least about 1/256 of the cluster's requests, or 2,000 a second. Each KiB counts as a request | the leaders |
| Any other | the first of its two homes, or the second while the first leads a surge |
| A Go client of release v0.4.0 | the leaders. One that gets 4,000 requests a second from such clients names up to 16 other nodes as their relays |
| A gRPC caller | the node that it dialed. Spread such callers over all nodes |

A client connects to its homes when it starts. They are spread evenly over the nodes that are not draining, and are in different zones, or else on different machines. Set `Config.Zone` to have the first in the client's own zone. A lost home is replaced within 10 s. A new node gets the clients that start or dial after it has joined.

A slow response is never taken for a failure. The client only pings, twice a second unless it sees packet loss, or is busy and its last ping was slow, and a ping waits in no shard's queue.

| Event | Result |
|---|---|
| A shard is slow or overloaded | Requests wait or are [refused](../docs/overload.md). The client repeats nothing, and dials nothing |
| The leader fails | The gateway finds the next, and repeats the requests itself. A client that sends to leaders asks another node for the route |
| A connection breaks, or its node stops | The client repeats its requests through another node within milliseconds |
| A node hangs, or its link to the client is far slower than another node's | The client leaves it after about 0.4 s, or later on a network with long round trips |
| A node loses many packets (seen on Linux only) | Its clients use their other home, and repeat its late requests there |
| All of a client's connections are slow | It stays. It closes those that are silent for 4 s, and repeats their requests |
| A gateway reaches no replica of a shard; only not its leader | It says so after about 0.3 s; 0.8 s, and the client uses another for that shard |

Other requests that a node may still hold are repeated only within a budget: a tenth of the client's recent requests, plus ten. Whoever repeats a write marks it as in doubt, so [it applies at most once](../docs/guarantees.md) and is never reported as rejected. A write without a write ID is never repeated, and ends as unknown.

Small writes do not wait behind large transfers. For a minute after a response of 128 KiB or more, a client's reads use connections of their own. A busy client does that from 16 KiB on, and for writes of over 32 KiB.
