# Retry storms and overload

## Problem

A cutover, a failover or an overload reaches thousands of clients at the same moment. [client-retries.md](client-retries.md) has the design: requests wait in the node during a cutover, routes ride on responses, and retries have a budget. This entry tests it at full size. It found one crash and two collapses.

All runs are `splitkv bench onsale --local-nodes 3 --freeze-automation --shard-size 64MiB` on 12 or 16 cores of a shared virtual machine, with data on tmpfs. Other jobs saturated the remaining cores, and the hypervisor took up to 10% of all CPU time. Counts are reliable, and latencies are upper bounds. Every finished run passed the checker.

## What holds

| Case, at 60,000 writes/s | Runs | Attempts per write, worst second | Failed | Latency |
|---|---|---|---|---|
| 5,000 clients through a cutover | 3 | 1.000 in each | 0 | |
| The same clients replaced together (`--reconnect-at`) | 3 | 1.000 in each | 0 | all back in 0.85, 1.03 and 1.09 s; p99 of that second 483, 655 and 606 ms |
| 5,000 clients, leader killed inside a split | 1 | 1.15 | 0 | writes resumed in 178 ms |
| The same with `--naive-clients` | 2 | 1.16, 1.17 | 0 | writes resumed in 193 and 162 ms |
| 64 clients, a follower paused for 3 s inside a split | 3 | 1.000 in each | 0 | see below |

p99 of each second around the paused follower, in ms:

| Before | Paused | Catching up |
|---|---|---|
| 7, 7, 9, 12 | 22, 17, 8 | 21, 29, 11 |
| 6, 7, 112, 65 | 7, 7, 23 | 39, 14, 21 |
| 7, 6, 6, 33 | 30, 26, 28 | 17, 7, 9 |

The pause is not distinguishable from this machine's noise, but neither is "no effect" shown. The catch-up, which shares cores with the leader here, probably adds 10 to 30 ms.

The driver holds a socket for each client and node. A fourth reconnection run ended at its limit of open files, and gave no result.

## A crash

In a run of naive clients with a killed leader, the restarted node panicked. It replayed the split's begin and commit entries in one batch. The children's record became durable before the applier had reported that batch, and the split reporter read a split that the Raft queue did not know yet. The reporter now waits for both (`TestReporterWaitsForTheAppliedCutover`). The simulation had not found this order of events.

## Overload

Two cores a node, `--no-split --request-timeout 1s`, three rounds in alternation. The machine grew quieter from round to round, so compare within a column.

| Offered | Measure | Round 1 | Round 2 | Round 3 |
|---|---|---|---|---|
| 125,000/s | Applied per second (the capacity) | 93,700 | 114,600 | 121,500, not saturated |
| 220,000/s | Applied per second | 70,000 (75%) | 100,200 (87%) | 131,600 |
| | Attempts per write, worst second | 1.12 | 1.12 | 1.12 |
| | Neighbor's p99 at 2,000/s, none failed | 55 ms | 42 ms | 23 ms |
| 220,000/s, `--naive-clients` | Applied per second | 45,700 (49%) | 34,500 (30%) | 54,100 (under 45%) |
| | Attempts per write, worst second | 8.6 | 8.6 | 4.8 |

The storm is reproduced, and the budget prevents it: 1.12 attempts against up to 8.6. The servers do not keep their goodput against it. Part of that loss is the driver's: it fell 1.2 s behind its schedule, and an answer after the timeout counts as unknown.

## 5,000 connections could starve Raft

With 5,000 clients on two cores a node, one run each:

| Clients | Offered | Applied per second | Elections |
|---|---|---|---|
| default | 90,000/s | 5,000 in the worst second, then 41,000 to 74,000 | not logged |
| naive | 100,000/s | 11,500; none in the last 4 s | not logged |
| naive | 90,000/s | 745 | at least 2 new leaders; "quorum is not active" twice |

Clients then redial (24,000 dials), which adds load. In the last run another job may have shared two nodes' cores.

The suspected cause was that a busy Go process takes at most 128 sockets from the poller at a time, in order, so a peer's socket waits behind thousands of clients' sockets. [Event loops](transport.md#event-loops) take the clients out of that poller, and leave Raft a quarter of the cores. On a quiet machine the naive run at 90,000/s then applied 85,000/s with no failure, against 78,000/s and 19,500 failures before; at 150,000/s it applied 119,000/s, and normal clients 121,000/s. Eleven overload runs had no election. So a noisy machine explains much of the 745/s.

## A refusal is not free

The rest of this entry is from a quiet machine with a disk, and with nodes of 8 cores unless stated.

A refused write used to pass through the shard's Raft queue, the one thread that limits a shard. Now the leader publishes that it would refuse, and the event loops do so (8a76518, which also sends large entries' responses from another task). At 800,000/s offered, goodput went from 405,000, 472,000 and 505,000/s to 517,000, 521,000 and 506,000/s, in alternation.

Against naive clients that is not enough: the faster a refusal, the sooner the next attempt. The sockets then hold a standing queue, and the leader executes requests whose callers have given up. Only a late answer slows such a client. A stream that repeats refused writes at over three times the Go client's budget gets those refusals after 500 ms; first attempts are still refused at once. One run each, with `--request-timeout 1s`:

| Load | Normal clients, applied/s | Naive | Naive, late refusals | Attempts a write, worst second |
|---|---|---|---|---|
| 5,000 clients, 300,000/s | 246,000 | 146,000 | 262,000 | 1.3, 2.1, 1.6 |
| 5,000 clients, 120,000/s, disks throttled to 40 MiB/s | 88,000 | 80,000 | 86,000 | 1.6, 9.2, 3.0 |
| 64 clients, 800,000/s (the driver fell 1 s behind with naive clients) | 550,000 | 379,000 | 397,000 | 1.2, 6.2, 2.2 |
| Nodes of 2 cores, 5,000 clients, 220,000/s | 92,000 | 68,000 | 79,000 | 1.8, 2.7, 2.5 |
| Nodes of 2 cores, 64 clients, 350,000/s | 206,000 | 60,000 | 68,000 | 1.1, 1.9, 1.6 |

These runs used the budget itself as the threshold. **That was wrong:** a normal client spends exactly its budget, so it tripped the detector, and its p99 rose from 371 to 606 ms. Hence the factor of three.

The last two rows stayed bad: decoding and refusing an attempt cost about 2 us, and a node of two cores has one loop. Delays of 250 and 900 ms gave 65,000 and 103,000/s there. The next section replaces this design.

## The queue that no shard could see

These runs have nodes of 2 cores and `--no-split --freeze-automation --shard-size 64MiB --surge-at 1s --duration 10s --request-timeout 1s --max-in-flight 1000000`. Goodput is the mean of the last 6 s. The machine was shared, at load averages of 10 to 100, and a node's capacity moved between 100,000 and 190,000/s, so compare only neighbors in a table.

**Wrong guess:** that this was a problem of naive clients. On the slower machine, normal clients at 350,000/s also went to zero goodput within 6 s. The leader's loop had 0.7 of a core, because it takes turns with the replica's goroutines. It fell behind, and the sockets held over a second of requests. The shard saw only its own queue of 10 ms, and went on executing writes whose callers had given up.

One run each, 64 connections, 200,000/s offered, each change on top of the last:

| Change | Normal clients | Naive clients |
|---|---|---|
| Before | 63,000, falling to 13,000 | 5,000 |
| Refuse without decoding; all of a storm's refusals wait 0.5 s | 65,000, falling to 3,000 | 41,000, falling to 14,000 |
| They wait 2 s | not run again | 103,000 |
| An overloaded shard refuses writes from a socket that has stayed undrained for 20 ms | 95,000, steady | 89,000; 88,000 with 0.5 s |

- **Cheap refusals alone gained nothing** that these runs can show. `BenchmarkRefusal` has 0.50 to 0.53 us and no allocation of its own for a write, against 1.1 to 1.5 us and 8 allocations. But the CPU that they freed went to the replica, and the loop stayed behind. They matter once something gives the loop priority, because they set how fast it catches up.
- **Refusing late requests is that priority.** Go's scheduler has none, but a replica with no admitted work needs no CPU. Only a shard that has refused within 200 ms does this, so a quiet shard's writes on the same socket are served. A drained socket ends it, so it cannot sustain itself.
- **The delay must cover first attempts.** Otherwise every refused write has a second attempt at once. At 2 s, attempts per write fall from about 1.6 to 1.0 with a timeout of 1 s. A delay of 0.5 to 0.75 s (250,000/s, one run) gave 36,000/s against 63,000/s for normal clients, and saturated the driver.

A delay of 2 s exceeds the Go client's `AttemptTimeout`, so it must never hit a well-behaved client, and a budget cannot ensure that. The client's budget also counts its reads and its traffic to other nodes, and it arrives on a new leader's stream with a second's savings. So exceeding the budget now only raises the advised delay to 500 ms. The late answer is for a stream that returns a refused write before the advised delay has passed. One sampled refusal at a time proves that, and queueing can only hide it, never fake it. The longer advice also exposes a client whose round trip exceeds 50 ms.

Rejected on paper: holding a connection's reads would stop its pings and its requests to quiet shards. The age of `WriteID.sent_micros` would measure the queue exactly, but a client whose clock stepped back would be refused for the whole overload.

The final design, in alternation:

| Load | Naive, before | Naive, after | Normal, before | Normal, after |
|---|---|---|---|---|
| 64 connections, 200,000/s | 41,000, 59,000, 120,000 | 131,000, 158,000, 136,000 | not run | 158,000, 154,000, 163,000 |
| 64 connections, 350,000/s, with a quiet shard | 14,000, 0 | 101,000, 95,000 | 102,000, 28,000 | 121,000, 90,000 |
| 64 connections, 200,000/s, timeout 10 s, 200,000 in flight (the driver saturated) | 29,000 | 49,000 | not run | not run |
| 5,000 connections, 140,000/s | 45,000, 52,000, 48,000 | 56,000, 35,000, 52,000 | not run | 60,000, 68,000, 65,000 |

With 64 connections, naive clients get 83 to 106% of the goodput of normal ones in the same round, and 91% over all five rounds. The quiet shard had no failure; its p99 was 22 and 29 ms with naive clients, and 14 and 16 ms with normal ones. A naive caller pays for this: a refused write with a timeout under 2 s ends as unknown.

## Still open

**5,000 connections on nodes of 2 cores**, with normal clients too. Two later runs of naive clients, on a quieter machine, gave 77,000 and 128,000/s. Each read drains its socket, so no request counts as late. We think that the queue is in epoll's ready list instead: median latency is 0.3 to 1 s. Clients then probe and move to the followers (over 10,000 dials), and a quiet shard's p99 rises to between 150 and 700 ms. With `AttemptTimeout` at 20 s they stayed: the quiet shard's p99 was 32 to 45 ms, normal clients got 79,000 and 100,000/s, and naive ones 37,000 and 59,000/s. So moving explains the harm to the neighbor, but not the lost goodput. The next thing to try is to time a marker through the ready list, and to count requests as late in the rest of a round that has lasted too long. Refusing for the whole round would not do: one system call for each of 5,000 sockets already takes about as long as the limit.

**Naive clients with long timeouts** abandon a delayed attempt after `AttemptTimeout`, and repeat it through a follower. Forwarded writes are decoded in full.

Nodes of 4 and 8 cores were not run with this design: 16 cores cannot hold three of them and a driver that overloads them.
