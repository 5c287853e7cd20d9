# A node works in rounds

Unless stated otherwise, figures come from reserved cores of a 32-vCPU virtual machine whose other cores and disk were busy. The load is `bench onsale --no-split` with the default mix, for 6 to 8 s. CPU is that of all nodes, and latencies are medians over seconds. Each cell is one run, and none had a failed request or a violation. The same build varies by about 15%.

## Problem

Each shard paced, logged and sent by itself. On six one-core nodes with 21 shards at 1,000 writes/s, a write took 183 to 223 us: 6 to 7 reads and writes of descriptors, 2.2 to 2.6 thread switches, 4.4 to 5 packets, 0.38 entries and 0.19 syncs.

## Roofline

For that load from 16 connections, a node leads 3.5 shards and has 4 peers. Prices are estimated from `perf` on this machine, where each wake-up finds cold caches.

| For one round of one node | Count | Price, us | us |
|---|---|---|---|
| Frames: a ping, its reply, entries and their acknowledgement for each peer | 16 | 30, at both ends | 480 |
| Syncs | 1 | 200 | 200 |
| Entries, on three replicas | 3.5 | 150 | 525 |
| Reads and writes of client sockets | 32 | 10 | 320 |
| Wake-ups | 6 | 25 | 150 |

That is 1.7 ms a round, beside about 30 us for each write: 90 us a write with rounds 8 ms apart, and 60 at 16 ms. Only the interval can give a factor of three.

## Design

- **Only the intake is paced.** A hold has five hops. If each waited for a round, the same latency would allow a fifth of the interval.
- **Rounds start on the wall clock**, so that a follower gets the entries of all its leaders together. This was not measured alone.
- **A cork** defers frames, syncs, confirmations and responses until no shard is at work. It replaces a loop that owns all shards: their queues stay parallel, and a stuck one costs the others 1 ms a hop.
- **An entry waits up to 1 ms for its shard's running fetches.** That replaces the spacing of entries and read rounds.

## What each change gained

Six one-core nodes, as above. Rows are cumulative, except those with "and". From the third on, they include placement on few peers and socket calls that bypass the scheduler.

| | CPU, us | Switches | Packets | Syncs | p50 / p99, ms |
|---|---|---|---|---|---|
| 46aac38 | 202, 183, 223 | 2.4, 2.2, 2.6 | 4.9, 4.4, 5.1 | 0.19 | 9-11 / 26-28 |
| Rounds of 8 ms, with the cork | 153 | 2.4 | 2.9 | | 9.5 / 18 |
| Few peers, raw socket calls | 143 | 2.3 | 2.4 | 0.11 | 10.5 / 20 |
| The log's own thread | 122 | 1.5 | 2.6 | 0.12 | 8.9 / 18 |
| and a sync that waits 1 ms; not kept | 117 | 1.2 | 2.5 | 0.08 | 10.0 / 21 |
| Rounds of 16 ms | 76 | 0.8 | 1.9 | 0.054 | 13.8 / 24 |
| and a sync that waits 2 ms; not kept | 76 | 0.6 | 1.8 | 0.024 | 15.4 / 27 |
| Corked confirmations; entries wait for fetches | 75, 80 | 0.7 | 1.7 | 0.041 | 14 / 26-29 |
| and no thread for the log | 86, 86 | 1.1 | 1.7 | 0.043 | 14 / 27-30 |

**The median rises** by about 5 ms there. About one of the packets is the client's request.

A blocking system call wakes Go's monitor thread, which then polls every 20 us. That took 15% of a paced node's CPU. The log's thread never takes a processor, so it wakes nothing. On nodes of four cores it gained nothing (46.5 against 44.9 us), so it is used only while no core is idle. Linux AIO can block in `io_submit`, and containers often forbid io_uring; neither was tried.

On 18 one-core nodes with 64 shards, 46aac38 took 168 us at a p50 / p99 of 19 / 52 ms. Rounds of 8 ms took 128 us at 10 / 22, and those of 16 ms 102 us at 16 / 29. The final build, for 60 s and with 5,000 more clients at 2,000 writes/s, took 91 us at a typical p99 of 31 ms. **The target of 43 us is missed.** The profile is flat by then: thread switches take 17%, and no Go function over 1.3%.

## Why one shard took 120 us on 8 cores

Below 125,000 writes/s nothing was paced, so a node made entries as fast as its disk and idle cores allowed, and its CPU followed the machine, not the load. Each entry costs three syncs, a frame to each client with a response, and about 50 thread switches, because every handoff finds an idle core to wake. On 4 cores, the scheduler took 22% of the CPU, and system calls 55%.

| Three nodes of 4 cores, 60,000/s, 64 connections | CPU, us | Entries a second | p50 / p99, ms |
|---|---|---|---|
| One shard, 46aac38 | 70 | 880 | 5.6 / 12.9 |
| Rounds of 2; 4 ms | 60; 51, 58 | 880; 650 | 6.0 / 11.2; 7.4 / 12.5 |
| 4 ms, corked confirmations, entries wait for fetches | 45 | 410 | 6.3 / 11.3 |
| 16 shards, 46aac38 | 142 | 12,100 | 4.9 / 11.7 |
| Rounds of 8; 16 ms | 65, 58; 49 | 2,450; 1,250 | 9 / 15; 15 / 25 |

So 16 ms is used only with at least two busy shards for each core.

| The same nodes; 46aac38, then the final build | CPU, us | Packets | p50 / p99, ms |
|---|---|---|---|
| 16 shards at 2,000/s, as on one of the fleet's nodes | 239; 91 | 3.9; 1.1 | 3.8 / 7.8; **9.2 / 15.0** |
| At 200/s | 1,197; 567 | 10.7; 3.9 | 2.5 / 5.8; **6.9 / 11.7** |
| One shard at 20/s, three alternating pairs | | | p50 of 3.1, 3.6, 3.9; 3.1, 3.0, 3.2 |

**Where cores were spare, rounds double the latency.** Such a node still switches threads about 80 times a round. Running a round's tasks on one worker should remove most of those, and was not tried.

## Blocking callers

Callers that wait for each response lose throughput to any interval. Their requests arrive in one part of a round, which a second poll of the sockets shows.

The first rule halved the interval until arrivals looked steady. They do once the interval is below the latency, and 16 to 512 callers lost 23 to 49% of their writes. Now pacing begins with a trial of four times the interval, and a failure ends it. A client that sends on a timer must not use a divisor of the interval.

| Thousands a second; three nodes of 2 cores, 12 shards | Callers: 1 | 16 | 64 | 512 |
|---|---|---|---|---|
| Holds, before | 0.32, 0.48 | 2.8, 3.5 | 12, 11 | 89, 87 |
| With rounds | 0.51, 0.55 | 4.3, 3.8 | 15, 9 | 98, **53** |
| Gets, before | 2.0, 1.8 | 17, 17 | 65, 50 | 172, 136 |
| With rounds | 1.5, 1.9 | 17, 17 | 54, 48 | 143, 170 |

Callers whose latency is near the trial's length can still pass it. A few blocking callers beside a steady load wait for its rounds. Requests over gRPC are not paced.

### A trial that passes by chance

The 53 above was no noise. With each window's interval logged, slow runs of 512 callers showed 16 ms after a trial: on all nodes for two windows of four, or on one node until the load ended. A trial has one probe, and passes if the loop wakes too late for it. One paced node probably stays so because its callers return through the other nodes, which spreads their arrivals.

Pacing now also ends if its first window falls below 90% of the rate before. Later windows are not compared: a stall would then end pacing just before its backlog arrives.

Three nodes, 12 shards, tmpfs, and one Go client for all builds. Each figure is 2 s of holds, in thousands a second, and builds alternate.

| Cores of a node; callers | 46aac38 | Rounds | With the rate check |
|---|---|---|---|
| 1; 512 | 73, 73, 96 | 90, **49**, 107 | |
| 1; 512, four runs of two figures | 47, 72, 89, 73, 82, 86, 81, 80 | **61, 62**, 104, 83, 111, 94, 92, 84 | 78, 86, 97, 99, 95, 87, 128, 81 |
| 2; 16 | 5.3, 5.8, 5.6 | 6.4, 6.1, 6.2 | 5.6, 6.4, 5.6 |
| 2; 512 | 124, 118, 118 | 127, **78**, 148 | 137, 110, 142 |
| 2; 1,500 | 190, 158, 183 | 158, **124**, 167 | 164, 166, 171 |
| 2; 4,000 | 178, 133, 192, 163, 172, 182 | 145, 159, 166 | 151, 135, 193, 175, 176, 158 |
| 2; 512 gets | 107, 137, 141 | | 146, 147, 117 |
| 2; 512 gets straight after 4,000 callers | 141, 119, 153, 134, 151, 141 | **116, 103, 122** | **110, 77, 97, 67, 94, 86** |

4,000 callers are still paced, and lose less than the runs vary.

**PACE-1** was the last row. A node that is already paced needs two windows to notice blocking callers, and in three of six runs one node had not after 2 s. Without any pacing, that row is 151, 141 and 130. Rounds of at most 384 requests instead of 768 gave 94, 122 and 137. That was not kept, because it shortens the rounds of a surge's leader, and no surge was measured with it.

### Light load and rechecks

Three one-core nodes with 12 shards at 500 writes/s, on tmpfs, with fixed intervals and one run each:

| Interval, ms | 0 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| CPU, us | 305 | 275 | 221 | 146 | 104 |
| p50 / p99, ms | 3.0 / 16 | 3.4 / 10 | 5.7 / 12 | 8.5 / 15 | 13.5 / 23 |

Without rounds, a core is 60% busy at those 2,200 requests/s, and 85% at 4,000. So below 2,750, a node now takes the shortest interval that gathers six requests. In two alternating pairs, the median fell from 14.9 and 11.8 ms to 5.0 and 4.6, and the p99 from 27 and 21 to 16 and 12. **The CPU rose from 134 and 71 us to 216 and 150.** A node that leads few shards also costs its followers more; no surge was run with this rule.

A paced node now also quarters its interval for 64 ms, every 4 s and whenever its rate falls by a fifth, and stops pacing if the rate then rises. At 1,000 writes/s on 11 shards that costs nothing visible: 70, 85, 80 us before, and 77, 77, 72 after, although one run had a median of 29 ms instead of 15 to 17. Its gain is shown only in the package's model. 512 callers from the start made 53, 44, 122 thousand writes/s before and 38, 62, 112 after, which is the machine's noise.

### What is left of PACE-1

Blocking callers beside a steady load still wait for its rounds. A node could read their sockets at once, but each such request is a round of its own, with pings, an entry, three syncs and cold wake-ups. Without rounds, that costs about 1 ms of the cluster's CPU (7502f6a at 200 writes/s a shard). Four callers at 3 ms would so use 1.3 cores, as much as 25,000 paced writes a second. The wait is the price of rounds, and stays.

## Transactions

Only a transaction's intake waits for a round. On three one-core nodes and tmpfs, 500 checkouts/s over three shards ran beside 6,000 writes/s of the default mix on 12 others, with rounds of 16 ms.

| Median, ms | Checkout | Default mix |
|---|---|---|
| 46aac38 | 4.7, 3.3, 2.9 | 2.4, 2.4, 2.2 |
| Rounds | 14.5, 15.9, 13.8 | 12.6, 13.4, 11.8 |

The ratio is 1.2, against a limit of 2.5. **But both medians are 10 ms higher**, and the default mix's p99 rose from 13 or 14 ms to between 22 and 26.

## Time confirmation

A confirmation waited for the running one, so a hold took 2.5 round trips. They now overlap while distance explains the wait. In the simulation, at a round trip of 40 ms, a hold under load takes 87 to 88 ms instead of 104 to 107, and 86 to 88 without load.

The first rule overlapped them until pings were known to queue, so a sudden delay also caused more pings. With it, `TestBusyShardCutsOverDespiteSlowReplication` exceeded 2 s with 5 of 24 seeds, the default one among them. **That case is marginal on every build:** 3 of 24 seeds fail at 46aac38, and 4 with rounds but no overlap, by up to 0.2 s.

**Pings still have frames of their own**, which all shards and the round's reads share. To ride on the entries' frames, a hold would wait one more round. For the same latency, an interval of twice the length has as many frames, and half the entries, syncs and client calls. So that was not built. It would win where a round trip is as long as the interval.

## A defect that new seeds showed

`TestLeaderIsPacedByWhatMajorityApplies` failed with 8 of 32 seeds before rounds. When a slow follower caught up for a moment, its limit was lifted, and the leader logged its whole queue. Raising the limit gradually for 5 s only moved the burst (15 of 32). With a ramp that restarts at each stall, none of 32 fails.

## Where the rest goes

`perf` with the kernel, in us a write, one run each. This was before the next three sections.

| | Six nodes of 1 core, 21 shards at 1,000/s | Three of 4 cores, 16 at 2,000/s | At 200/s |
|---|---|---|---|
| Clients' sockets and decoding | 13.6 | 11.4 | 68 |
| Peers' sockets and dispatch | 11.7 | 13.7 | 148 |
| The log | 8.1 | 6.6 | 87 |
| Raft | 8.6 | 13.3 | 88 |
| Dispatch, fetch, evaluation, apply | 13.0 | 17.0 | 76 |
| Go's scheduler; its monitor thread | 2.7; 1.9 | 11.9; 2.0 | 140; 31 |
| First touch of heap pages | 11.9 | 0.9 | 5 |
| All, with the rest; target | 79; 43 | 84; 35 | 692; 200 |

The monitor thread is down to 2 to 4%. On several cores, the cost is that a round spreads over threads. Nodes of **one** core take 43 us for about the second column's rate on 11 shards, and 229 for the third's, at the same 8 ms; at 16 ms, 32 and 150. On two cores at 200/s and 16 ms, `GOMAXPROCS=1` alone gave 190 us instead of 344. So the next step is one worker for a round's tasks, with more only behind a backlog or a blocked task. It would gain little on one core, where pings are half of the peers' frames.

## The fewest processors that keep up

Three nodes of four cores with 16 shards at 2,000 writes/s, one run each. The rows marked with a star ran under `perf`, which adds most where threads switch.

| Processors | Event loops | Interval, ms | CPU, us | Switches | p50 / p99, ms |
|---|---|---|---|---|---|
| 4* | 3 | 8 | 107 | 0.92 | 9.9 / 16 |
| 4 | 3 | 16 | 54 | 0.51 | 14 / 24 |
| 2 | 1 | 16 | 44 | 0.34 | 14 / 24 |
| 1 | 1 | 8 | 48 | 0.33 | 9.9 / 16, and one second of 61 |
| 1* | 1 | 16 | 39 | 0.21 | 15 / 25 |

So one processor costs no latency at that load, and halves the CPU at 8 ms.

**Two designs.** A run queue in `env.System` would keep tasks on one worker. But each peer's reader and writer, the event loops and every timer are goroutines too, and each wakes a thread when it readies another. They would all have to move into that worker, with a watchdog for tasks that block on a file. It was not built. `platform/maxprocs` lowers `GOMAXPROCS` instead, which covers every goroutine and leaves blocked calls to the runtime. It lifts the limit whole at the first sign of saturation.

What that needed:

- **A collection holds the lock that `GOMAXPROCS` takes**, so a surge that began during one would stay on one processor. The node therefore lifts the limit and collects just before the runtime would. The first threshold, 65% of the headroom, was the safe one by the runtime's pacer. On the fleet it made the runtime release pages that the next full cycle needed, and populating them took 3 to 9% of the CPU instead of 0.5 to 1.6%. It is now 88%, which has not run there. A cycle takes about 0.1 s of CPU with 700 MiB live.
- **Frequent bursts** would each meet one processor. After repeated lifts, the limit is twice as high for up to 4 s. At first every lift did that, and a burst about every 8 s kept a node off one processor for half of the time, at 1.7 cores for the cluster instead of 1.2. With the present rule, runs of 30 s on shared cores took 47 and 52 us, against 51, 52 and 62.
- **Page faults ahead of the heap** now hold no processor. Their CPU still counts, so a growing heap keeps a node at two.
- **`ioctl` and `getsockopt`** woke the monitor thread, which took 6.5% of a node on one processor. As raw calls, it takes 1.4 to 2.2%.
- **A node's event loops share one round**, so that each shard gets one batch. That was not measured alone.

## Gateways

The first run of [the fleet](fleet.md) gained nothing from rounds. Its 5,000 light clients send everything through gateways, and there were two causes.

- A node received just under the 11,000 requests a second that made four cores busy, so its rounds were 2 ms apart: 21 requests for 23 peers. The threshold no longer depends on the cores.
- Only clients were paced. A leader served each gateway's forward on arrival, with pings, an entry and a sync. Now it takes forwarded calls at 3/8 and 7/8 of a round, or once a shard has 128.

Six nodes of two shared cores, with 32 shards at 700 writes/s from 1,000 clients; one run each. Rates are of one node.

| Leaders take forwards | Entries/s | Syncs/s | CPU, us | p50 / p99, ms |
|---|---|---|---|---|
| On arrival | 863 | 482 | 168 | 18 / 36 |
| Twice a round | 362 | 211 | 136 | 24 / 50 |

**That costs 6 ms.** Pacing the peers' sockets in event loops would also save a wake-up for each frame, about 2 us a write by estimate, but would delay replies and hot shards too.

The fleet then took 105 us instead of 122, while its hosts took up to 2.2 of a node's 4 cores. A shard made 80 to 130 entries a second. Its 4.1 packets are the machine's, and include the tunnel's own TCP: one machine sent 457 MB for 121 MB of peer messages, and 412,000 segments for at most 226,000 messages and responses, or 2.3 a write.

**A client that has one request in a round needs a packet for it**, and a read and a write of its socket. With the hop's decoding and matching, those are costs of each write, which no interval lowers. In a profile of eight nodes they were 30% of the CPU, and no Go function had over 1.6%.

## Pings share the heartbeats' frames

Beside 256 KiB/s of entries, pings had a connection of their own, so a round had six frames for each peer and direction instead of four. A ping now uses the control lane once the peer has acknowledged the last append. The kernel's count of unsent bytes would be simpler, but misses a proxy's queue.

## Results, and the limit behind each miss

[Performance](../docs/performance.md#the-cost-of-many-shards) has the runs. The limit alone took one shard at 60,000/s from 42 to 27 us, and a surge from 4,000 to 150,000/s had a worst second of 23, 35 and 21 ms with it, and 27, 17 and 18 without.

A round now has the roofline's frames. Each node's CPU for a second is about F/T + m x rate, for a round's cost F, the interval T and a write's own cost m.

| 18 nodes of one core, 3,555 writes/s each | CPU, us | Packets | p50 / p99, ms |
|---|---|---|---|
| 7502f6a | 170, 168, 189 | | 16 / 48, 15 / 42, 12 / 45 |
| Rounds of 16 ms | 62, 66, 75 | 1.7 | 15 / 29, 16 / 27, 15 / 29 |
| Rounds of 32 ms; not kept | 43 | 1.3 | 25 / 43 |

The runs that were closest in time give m = 22 us and F = 2.4 ms, against the roofline's estimate of 1.7. **So even a round at the roofline leaves 52 us at 16 ms, and 43 needs a longer one.** 32 ms meets the target as it is written. It was not kept: it frees 7% of a core for 10 ms on every request, and a node cannot tell this cluster from a small one, where 7502f6a's p99 is half as long.

- **Four cores at 200 writes/s a shard.** 268 us for 8.5 writes is 2.3 ms a round, the same F. 200 us needs rounds of 11 ms, while 7502f6a's median there is 2 ms and ours already 7. In a profile, 41% is system calls, and the largest item is the wake-up of halted virtual cores, at 16%.
- **At 2,000/s.** A round of 8 ms has 85 writes, so F/85 + m is 49 us, and 35 needs 16 ms. That gave 39 us under `perf`, at a p99 of 25 ms instead of 16. It would save 3% of the four cores, so nodes with spare cores stay at 8 ms. Behind gateways, m alone exceeds the target.
- **A split into 16.** Each node then leads shards, and so pays F at 8 ms for 160 writes, or 15 us a write. One shard pays one leader's round at 4 ms for 240. The ratio of 1.3 would meet 1.2 at 16 ms, but a p99 of 25 ms is the limit of surge capacity.

A cutover's pause was 2 to 11 ms longer than 7502f6a's in three pairs, which is about the rounds that a request waits for. A neighbor's p99 beside an overload was worse in two pairs of three and better in one, while the hot shard applied 105,000 to 120,000 writes/s instead of 64,000 to 86,000. Neither was traced.

**A sync that waits 1 ms** for the other leaders' entries was built again (3b7e4374), because one run on 18 nodes gave 55 us. In three alternating pairs on six nodes it cut syncs from 163 to 104 a second, but took 69, 71 and 63 us against 64, 69 and 62, and added 1 ms. Two pairs at 200 writes/s showed no gain either, so it was undone.

## One round trip for a hold

`spec/hold.pml` lets a follower refuse an entry whose time is stale by its own clock. **Counterexample:** a resumed leader logs a stale entry, both followers refuse it, and the leader wins the next term with its longer log and commits it. The hold then expires early.

The model holds if the leader logs the entry only after a follower has, and answers after its own sync. That trades the second round trip for a second serial sync. It was not built: it covers three voters only, an append that the network delays needs today's pings as a fallback, and it leaves out pipelined entries.

## The rules at that point

An idle node serves a request at once. A busy one reads its Go clients every 2, 4, 8 or 16 ms: less often with more busy shards for each core. Below 2,750 requests/s, it takes the shortest interval that gathers six. That adds half the interval to the median latency. Rounds start at multiples of the interval on the wall clock, so nodes work at the same time; a wrong clock costs only CPU. A node is not paced while most of its callers wait for one response before their next request.

A leader whose requests mostly come through gateways takes them twice a round, or once it has 128. No other step waits for a round. Frames, log syncs and time confirmations wait only for the shards that are still at work, at most 1 ms, so all shards share them.

A node lowers `GOMAXPROCS` to what its load needs, so that a round's tasks wake no other threads. It takes all its cores again within about 40 ms of saturating those, and for each garbage collection. Setting the variable `GOMAXPROCS` turns this off.

## The two regressions

Three nodes on reserved cores of a busy machine, on tmpfs, with a log of each admission, entry and commit.

**The cutover's pause** was 18 to 25 ms against 9 to 13. The cutover itself took 3 to 5 ms. But the benchmark reports the longest pause within 2 s of a split, and that had two other causes:

- A child's new leader began pacing with a trial of four times its interval, so it read nothing for 16 ms. A trial now has the interval itself. The later checks of the rate find the blocking callers that it misses.
- The children's first flush, 0.3 s later, ran on one processor for 12 to 20 ms. A large flush now lifts that limit.

With the first fix alone, four pairs gave 20, 14, 16 and 14 ms against 27, 11, 12 and 8. With both, they gave 11.3, 11.2, 13.7 and 11.7 against 10.2, 12.8, 10.7 and 10.5. A round of 4 ms stays part of every pause. Blocking callers lost nothing by the shorter trial: 16 made 4,300 writes/s three times against 7502f6a's 4,000 to 4,100, and 512 made 77, 102 and 103 thousand against 68, 81 and 78.

**A quiet neighbor.** The earlier test could not show a regression: its neighbor was led by another node, and shared the saturated driver. In six pairs it was worse twice and better four times. With six quiet shards from a driver of their own, two of which share the one core of a leader that is offered 220,000 writes/s, the regression is plain. Go polls the network only once its run queue is empty, which took 15 ms: 5 for the event loop, and the rest for one slice of fetches and its entries. A hold needs five such polls. Credits had lengthened that slice from 0.3 to 2.5 ms.

| | Quiet p99, ms | Hot shard, thousands/s |
|---|---|---|
| 7502f6a | 92, 141, 116, 118, 135 | 85 to 110 |
| Slice of 2.5 ms | 185, 166, 182, 141, 178, 178, 211, 143 | 89 to 126 |
| 1.2 ms, with the faster heap growth below | 200, 109, 126 | 84 to 122 |
| 0.8 ms | 111, 115 | 94, 99 |
| 1 ms; 7502f6a beside it | 115, 150, 127; 174, 114, 115 | 99 to 108; 72 to 93 |
| The loop yields between sockets | 319, 253, 261 | 123 to 143, with unknown writes |
| The loop takes 16 sockets a turn instead of 64 | 254, 184 | 104, 110 |
| The heap's goal grows 32 times as fast | 159, 231, 144 | 96 to 127 |

The slice is now 1 ms. **Wrong guesses:** that the loop's turns of 7 to 12 ms were to blame. Shorter ones starve it, and the quiet request then waits in its socket. And that collections were, because the leader ran three times as many as 7502f6a's.

## Blocking clients are read at once

The earlier verdict on PACE-1 took the cost of a lone round as a reason to make blocking callers wait. But that is what they cost without rounds, and they are few. A node cannot tell them from light clients, since a caller's requests go to several nodes. So the client marks its batches, once 85% of its recent requests have followed a response at once, with under 16 in flight. The node adds that socket to the epoll instance on which its loop sleeps.

One caller beside 16,000 other writes/s, on three nodes with rounds of 16 ms and shared cores, went from 57 writes/s at a median of 16 ms to 346 at 1.4. The first rule, a follow-up within 0.5 ms, missed the benchmark's own caller, which takes over 1 ms. A sole caller now has 2.5 ms. Several do not, because an open loop of 1,000/s would then pass for blocking.
