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

## Still open

The last two rows. Decoding and refusing an attempt costs about 2 us, and a node of two cores has one loop, so above roughly 500,000 attempts a second it cannot even refuse in time. Delays of 250 and 900 ms gave 65,000 and 103,000/s there. A loop that sees a standing queue could refuse from the request's ID alone, without decoding it; that was not built.
