# Relays for a hot shard

This describes 7502f6a. [Home gateways](home-gateways.md) have replaced its relays and probes, and that file has the present figures.

## The problem

On separate machines, 5,000 clients at 60,000 writes/s waited 3 to 9 s, and 150,000 to 400,000 requests failed in 20 s. A server that does nothing failed the same way: each request is a packet, and those machines handle about 40,000 a second. A prototype with fixed relays failed none. It left open when to relay, through which nodes, and how 5,000 clients change over.

Unless noted, figures are from virtual machines with a round trip of 2 to 3 ms: three replicas of 8 cores, six spare nodes and eight load machines of 4, TLS. Their hosts took 0 to 1.7 cores from a machine, and the floor's own p99 ranged from 19 ms to 2.3 s within minutes. A range is over the eight drivers.

## When to relay

| Option | Result |
|---|---|
| Always | On one machine, p50 3.9 ms instead of 2.8, and p99 10.4 instead of 8.8 (one run each). At 2,000/s on separate machines, the floor is 17 ms instead of 11 |
| Above a fixed rate | One machine served 200,000/s directly, and the virtual machines not 60,000/s. No constant fits both |
| When clients' requests arrive late | A saturated client process looks the same. Not built |
| When probes of other nodes all return late | Kept |

A probe follows every 256 requests, so detection takes no timer, and is faster in a faster surge. A probe counts as late while it is still out, because the queue holds the answer too. In 14 runs on one quiet machine, up to 200,000/s and five minutes long, it never fired. On separate machines it fired 12 to 90 ms into the surge. It first took 72 to 187 ms, because the probes had to dial through the growing queue; they now begin at 1,000 requests/s.

The end is harder, because relays remove the evidence. The first rule was a quarter of the peak rate. On rereading, a node that leads 14 shards at 2,000/s never falls that far. The advice now also ends at the rate that the node served directly before, with a doubling wait in case that is wrong.

## Who holds the advice

The plan was to send advice once on each connection, with an expiry that relays would renew. That needs state for each connection, and a hand-over between leaders. Instead, each request names the advice that it follows, as it names its route's generation. The leader attaches its own if that differs, and a relay copies both fields.

So a relay has no state, and a new leader learns from the requests both that it needs relays and which ones. In the simulation a cutover and a killed leader cause no dial at all. Clients pick by rendezvous hashing, so a changed list moves only the clients that it must.

Grouping several shards in one forward was not built. The transport already puts them in one frame, and one slow shard would delay the reply for all.

## The first second

Advice travels in responses, through the very queue that it must relieve. At 30,000 responses a second, telling 5,000 clients takes about 170 ms, whatever else is done. Two things keep dials from adding to that: a client uses any relay or follower that it is connected to at once, and it usually has one, because [finding its cluster](connection-identity.md) opens two connections.

| p99 of the surge's first second, ms | |
|---|---|
| First version | 210, 322, 487, 590 |
| Probes before the surge; a smaller share stays on the leader | 97, 148, 165, 319, 455, 473 |
| Dials within 0.5 s instead of 1 s | median 172 of 27 runs; 57 to 938 |
| The leader is the only endpoint, dials within 1 s | 1,171 |

Each row ran on other machines and with other changes to the node, so the rows do not isolate their causes. The last one is why a client that is still on the leader dials within 250 ms; it was not measured again. A changeover takes 3,900 to 4,700 dials, and none failed a request.

A saturated leader receives far fewer requests than it is offered, so one probe in 256 took 100 ms to find the queue. The handshakes then competed with the backlog. In alternation, on one set of machines:

| p99 of the first second, ms | |
|---|---|
| Unchanged | 246, 224, 223 |
| A client that already uses a relay dials its own within 3 s | 410, 151, 69 |
| And three late probes suffice | 120, 69, 102 |

Three probes also fired twice before the surge, so the 40 ms stayed, and probes became four times as frequent. The first form of that trusted one sample of the rate, and nodes that were starved of CPU took their own bursts for a surge; the rate now counts over the queue's whole duration. A long spread of dials is safe only if the clients are already spread, so it grows with the number of relays among their endpoints.

**The final form showed no clear gain.** Its first seconds had 79, 171, 272 and 440 ms, and it took 105 to 127 ms to find the queue. The first form had 57 ms in its one run.

## Steady state

| Five minutes, 2 GiB | Failed | p50 / p99, ms | Floor's p99 before; after |
|---|---|---|---|
| 60,000/s | 0 | 17-19 / 39-47 | 23-24; 322 |
| 60,000/s, an earlier build, 195 s | 0 | 14-16 / 33-36 | 19-22; 332 |
| 120,000/s | 0 | 20-23 / 56-62 | 1,900; 590 |
| 120,000/s, with two automatic splits | 0 | 42-60 / 254-348 | 38-44; 445 |
| 120,000/s, with ten | 12 million | timeouts | 35-41; 770 |

The goal was 1.25 times the floor. Against the floor's calm readings the product takes 1.7 to 1.9 times. Reads alone have the floor's p50, so the rest is in the write path. **Wrong guess:** that the spacing of replies costs a millisecond of it. Without that spacing, the median of nine clusters was 21.3 ms, against 20.3 and 21.7 for two runs of the unchanged binary. It was [the limit of two small entries in flight](network-latency.md).

On three nodes, all three relay: p99 was 70 to 94 ms in two short runs, with no failure.

## Failures

| Worst second's p99, ms; no request failed | First version | Second |
|---|---|---|
| A relay is killed | 49 | 27 |
| A relay stops silently | 305 | 283 |
| The leader is killed | 631 | 39, but it had probably just handed over |
| The leader is killed inside a split | | 2,114 |
| The leader stops silently | 987 | 1,245 |

- In the first kill, the dying process took 250 ms to close its sockets. Clients then saw a new leader and repeated what their relays still held, and about 2,000 left a healthy relay. A relayed attempt now stays where it is when the leader changes.
- The 2,114 ms were our bug. Only 16 calls of a backlog search for a leader, and the call with the most rejections chose the node without being among them. So 600 calls left at 16 a poll until their hold timed out.
- After a silent stop the election takes 0.6 s. The writes lost in the old leader are the oldest, and their retries queued behind the whole backlog. Relays now replay a backlog at twice its rate of arrival.

The last two fixes ran only on one machine, at 20,000/s: 53 to 117 ms for three kills inside a split, and 651 ms for a pause. The series on separate machines was lost, because the injected power loss also ended the script.

## The collapse at 120,000/s

One follower fell behind, and both children came to be led by one node. Its CPU counted as saturated, so each child was split into 12. No leadership could move, and 24 shards on the same two working replicas cost far more than two. Goodput, full until then, was near zero for a minute, and never became steady again. No answer was wrong.

The clients and the advice made it worse: 408,000 dials, because each connection that was silent for a second was replaced, and 646 changes of advice, because a relay that was 400 ms late was dropped onto the others. The first timeout now doubles for a node that keeps accepting connections, and the second is 2 s. Neither change has been measured under such a load.

The logs and the code later gave five causes:

| Cause | Change |
|---|---|
| The follower had probably fallen behind in the preload, as one did in a later run. Its catch-up was paced at 8 MiB/s while the log did not grow | Only the disk's scheduler paces a catch-up |
| A leader took the queue of its own traffic for a slow network, and handed its child to the other leader | [slow-leaders.md](slow-leaders.md) |
| That node counted as short of CPU with half of its cores idle. It was short of packets, which a split multiplies | [relief.md](relief.md) |
| Raft's window of 12 MiB is for each shard, and 24 of them overflow the 64 MiB queue to a node. Each lost message voids those behind it | A leader withholds old entries while 4 MiB are queued |
| A node that led again 5 to 10 s after it had handed over sent all clients straight to itself | Only the rate with which a surge ended counts as its remainder |

The last two were found by reading, and reproduced apart. For the fourth, a node behind a link of 40 MB/s missed 20 s of 50,000 writes/s on 24 shards. It caught up only after the load had ended, in 64 s, and received 2,502 MB. It now takes 23 s under the load, and 867 MB, which is the link's limit (one run each).

## A client of a large cluster

A new client used to send every request through its first connection, whose node then dialed every leader. A switch at 32 nodes cured that in a prototype. One rule serves all sizes instead: what costs the forwarder is the number of leaders, so nodes other than replicas and relays get the requests of at most four.

Fetching all routes would cost 5,000 clients of 10,000 shards gigabytes. Pages start at 16 routes and double only while requests keep missing. A cold client learns 5,000 shards in about 20 pages.
