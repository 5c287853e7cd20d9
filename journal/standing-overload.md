# Goodput in a standing overload

## Problem

With [credits](credits.md), twice a shard's capacity still got only 43 to 73% of it, with up to 0.1% of the writes unknown (SURGE-5). The leader also kept its own, older overload rule for its direct clients.

Figures are single runs unless stated. *The fleet* is 18 nodes of one core and 5,000 clients, on tmpfs, on 28 reserved cores of a busy machine. A core's speed there varied by a third between runs.

## Causes

**Forwards of two requests.** The leader was 99% busy, and sent 33,000 messages a second for 58,000 requests. Receiving and answering took 44% of its core. The transport merges messages into frames, but each forward still has its own message, collector, timer, grant and task. A flow now sends one forward in each quarter of its latency, between 2 and 8 ms, so the batches grow exactly when the leader needs that. A waiting request is copied out of its batch only after 250 ms.

**Stale requests.** After a refusal, a light client may have about one request in flight. The next waited up to half of its timeout, and so did retries. Such requests ended as unknown, and since the target latency is a third of the remaining time, they halved their gateway's credit. The client now adopts the node's report of an overload, and then waits an eighth of the timeout. A retry needs three quarters of the timeout, up to 500 ms.

| The fleet, other shards idle, 6 to 10 s | Closed loop, requests/s | With 200 ms | Unknown | Leader's messages/s |
|---|---|---|---|---|
| The client's short wait; 143,000/s offered | 78,000 | 58,000 | 238 | 33,000 |
| And spaced forwards, and earlier retries; 176,000/s offered | 101,000 | 111,000 | 0 | 5,400 |

The short wait alone cut unknown writes from 1,416 to 538 on five nodes with a throttled leader. Goodput fell from 39,000 to 22,000/s in that pair, but the closed loop also from 31,000 to 23,000/s. The last two changes were not measured apart.

**Wrong guesses:** that the leader idled for lack of credit, and that its followers were saturated as gateways. They used 37 to 64% of their cores.

## One rule

A node's own clients are now one more sender, with a flow, credit and a `SenderQueue`. A leader's queue only bounds memory and time. `Backlog` is the one definition of an overload, in gateways, coordinators and the Go client. At twice the capacity and 10 s, it is met after 9 s, against about 15.

| Deleted | Replaced by |
|---|---|
| The leader's threshold from its service rate, its pauses, and its grace for slow networks | credit |
| The gateway's rule from repeated expiries, and the client's from its own rate | `Backlog` |
| The replica's shedder and its copied policy | the gateway, which names its overloaded flows to the decoder |
| A second scheduler for fetches without credit | nothing |

Three rules stayed, since credit cannot do their work: late refusals slow a client that retries at once; a write that would commit too late does not start; and a very long queue refuses forwards from senders that know no credits.

The fault tests found three gaps:

- A `SetTTL` that proves large held credit for small writes. It now returns to the gateway as a large write.
- An isolated leader's node reported an overload, which keeps clients there. It reports *unavailable*.
- An unstated timeout must still count as 200 ms, now in gateways too.

By calculation, the reserve is seconds of large writes on a slow disk, so it is limited to 100 ms of a flow's rate.

Three nodes of one core and 64 direct clients served 101,000 requests/s in a closed loop. At 264,000/s, they served 151,000/s with 200 ms, 101,000/s to naive clients, and 108,000/s to clients of 7502f6a.

## Unary gRPC

A call costs about 65 us, and its early refusal 9. Calls that wait for credit are not runnable, so one yield let the readers accept far more than the node served: the leader proposed 7 entries a second, and its followers campaigned. A node that holds over 512 calls a core now yields 16 times more for each read.

| 64 channels to a leader of one core, applied writes/s | Closed loop | 56,000/s, 1 s | 56,000/s, 10 s |
|---|---|---|---|
| One yield | 14,700 | 7,300 | 4,100 |
| Further yields | 12,000 | 13,400 | 12,900 |

The excess then waits in the sockets, where much of it expires, and its callers hear *unknown*. With 10 s the driver was saturated, and goodput fell to 1,000/s in the last 2 of 14 s, when sockets had been full for a timeout and were refused whole.

## Five minutes

`bench/fleet/overload.sh` on an idle machine of 32 cores, with one disk for all 18 nodes, before node-wide rounds and the log's own thread. A write's p50 was 40 ms before the overload, and its p99 100 ms. The closed loop lasted 45 s.

| Load | Requests/s | Applied writes/s | Unknown | Host's share, cores |
|---|---|---|---|---|
| Closed loop | 45,653 | 40,835 | 0 | 0.2 |
| Twice that, 10 s | 46,117 | 37,109 | 1 | 0.5 |
| 200 ms | 42,539 | 33,943 | 12,212 | 0.2 |
| 200 ms | 31,949 | 23,661 | 18,318 | 1.0 |

Reads have their own flows and are all served, so writes get less than their share of the closed loop.

On the fleet with busy shards, for 10 to 16 s: 114% of the closed loop with an operator's split, which took 0.53 s; 128% from naive clients; and 123% from clients of 7502f6a.

## Where the time of an unknown write went

Slow syncs were a **wrong guess**: on seven nodes, 4,859 writes ended as unknown on the disk, and 5,297 on tmpfs. A trace of every hop showed bursts of 100 to 300 ms instead, with two causes.

**A gateway reads late.** With few gateways, a collection or a slow core leaves requests in the sockets for up to 300 ms. Their refusals come too late, and those that are served have no time left. An overloaded gateway now refuses, undecoded, a write that took a fifth of its timeout to arrive. The client also reads its socket before a call times out. That was only a few cases in each trace, and has no test.

**Fractions compound.** The gateway allowed half of the timeout, the link three quarters of the rest, and the leader half of what was then left. A forward already states its wait, so the leader now keeps half of the timeout as the gateway saw it, up to 200 ms. It does so only behind a backlog, because a long link alone must not cause refusals.

| Unknown writes with 200 ms, in each run | No margin | Half | Five eighths, and a target latency of a quarter |
|---|---|---|---|
| 9 nodes, tmpfs, 140,000 or 170,000/s for 12 s | 1,432; 24 | 2; 1 | 0; 1 |
| 18 nodes, one disk, 111,000/s for 30 s | 47 | 136; 208 | 9 |
| 18 nodes, tmpfs, a closed loop of 6,000 for 25 s; a prototype that counted each wait twice | 2,102 | 42; 0 on the disk | 2 |

The first column includes the refusal of stale writes, which was not measured alone. On the fleet, the bursts are too rare for these runs to show that half gains anything. The last column was never worse, and served 69,000 requests/s there, against 69,000 and 76,000; it is the next thing to measure for longer. Without garbage collection, the closed loop still had 377, so collections are not the only cause. The host withheld 1 to 105 core-seconds in a run, and the speed of one run varied by up to a half from second to second.

**The limit.** In the remaining bursts, the leader's core took 96 to 104 ms to commit, or a gateway as long to read. A logged write cannot be withdrawn, so any stall that exceeds the margin leaves it unknown, and the margin cannot exceed the timeout. Only a shorter tail on a saturated core, or a longer timeout, removes the rest.

## Restored limits

- Refusals end within 50 ms of an overload again, not 270. A queue in an overload keeps only what it has lately sent in 150 ms, so no surplus is left to refuse. The rule of the leader's long queue is deleted.
- A backlog is an overload after the whole timeout again, not nine tenths. That also restores the test of a transaction without a timeout.

## The stalls were flushes

The limit above was a **wrong guess** too. A thread of real-time priority on each core, which recorded every late wake-up, showed that the host seldom stalled: at most 42 ms in a run with 4,152 unknown writes. Every burst of those lay near a collection, but that was **wrong** as well: the leader collected every 0.6 s, for 25 ms of CPU.

An execution trace showed the flush. Its sort ran for 55 ms on the leader and 58 ms on a follower at the same moment, since replicas fill their memory tables together. Go preempts only after 10 to 20 ms, so each step of a commit waited for such a slice. The refresh of the row cache did the same. Both now yield after 2 ms. The sort stops yielding once a scan waits for it.

One-core nodes on tmpfs, 5,000 clients, 160,000 requests/s with 200 ms, on reserved cores of a busy machine. The two halves differ in their nodes, so they do not isolate the yields:

| Build | Nodes; seconds | Requests/s | Unknown | Answered after 150 ms, per thousand |
|---|---|---|---|---|
| Unchanged, three runs | 6; 50, 18, 22 | 86,000; 85,000; 88,000 | 4,152; 2,429; 1,064 | 7.2; 6.8; 5.4 |
| A target latency of a sixth of the timeout | 6; 22 | 73,000 | 137 | 2.3 |
| And a margin of five eighths, and half the waits | 6; 22 | 69,000 | 10 | 2.8 |
| And a tenth | 6; 22 | 58,000 | 13 | 1.4 |
| Unchanged; saturated drivers | 7; 15 | 81,000 | 95 | |
| Flushes yield | 7; 30 | 105,000 | 19 | 2.2 |
| And five eighths | 7; 30 | 96,000 | 1 | 3.3 |
| And a quarter, not a third | 7; 30 | 97,000 | 3 | 0.9 |

The quarter was kept and the margin left at half, because only the quarter shortened the tail.

**The limit.** Three runs of five minutes had 3, 5 and 1 bursts of unknown writes, and no wake-up was over 20 ms late: these are not the host's. In a typical one, a write waited 21 ms in its client, reached its gateway at 30 ms and its leader at 69, and left the leader at 180 and the gateway at 203. A trace of one such burst showed a collection (22 ms), an apply (22 ms) and a flush's page faults (30 ms) within 170 ms on the leader's one core. No single cause is left, and each row above that allows less in flight pays with goodput: a tenth served 72%, and still had 13.

## Unknown writes with 10 s

Five minutes had 207 to 476 of them, and a split 10 s into the overload 2,288 to 6,202. A trace showed that nearly none was in flight at its deadline. Each was in doubt, as after a change of gateway or a cutover, and its retries were then refused like any new write until it timed out. Such writes now have their own flow in the gateway and in the client, with credit but behind no backlog. The split then left 162, 69 and 4. Those were in flight for their last 0.6 to 2 s, on drivers that ran 3 to 7 s late.

Three runs of five minutes then had none, with more cores for the drivers than before.

A client that is short of CPU also ran its last retry 30 ms before the deadline. That now ends as rejected. It was not measured alone.

## Latency after an overload

After five minutes with 10 s, the p50 was 11 to 13 ms, against 6 to 10 before. Other shards were back at their usual 6 ms, and only the hot leader's core stayed at 100%. Its profile 2 s after the overload showed Pebble's compactions in 55% of the samples. They yield to requests, so an overload leaves them behind, and each step of a commit then waits for one of their pieces. That work cannot be skipped, and smaller pieces were not tried. The earlier 30 ms against 16 had one disk for 18 nodes, and was not reproduced.

## Three runs of each

[Performance](../docs/performance.md#overload-and-memory) has the figures. The runs with 200 ms had 8 nodes and 7 cores of drivers, two clusters at a time on an idle machine, and carried the trace above. Their closed loops served 70,000/s while the host took 0.65 cores, and the overloads 81,000 to 87,000/s while it took at most 0.13. So those shares are too high, and the load was about 1.7 times what was served.

The runs with 10 s had 7 nodes and 7 cores of drivers, reserved on a busy machine, and carried the trace too. Their capacity of 90,000/s is an earlier closed loop's on 7 nodes. With 4 or 5 cores, the drivers ran 5 to 11 s late.

The short runs had 6 nodes and 5 cores of drivers, and a closed loop of 90,000/s. A split does not add capacity there, because all nodes are gateways at over 80% of their cores. For the same reason, a closed loop of unary calls gets only 56,000/s, and 180,000/s is more than the whole cluster can refuse. The naive, old and unary rows predate the flow of writes in doubt.

## What remains

- No standing overload was run with TLS.
- A write that waits in a running fetch is refused only when that ends, which the simulation showed to be up to 30 ms too late.
- Unary calls beyond about seven times a node's capacity cost it more to refuse than it has.
