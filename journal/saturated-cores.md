# Relief on saturated cores

## Problem

After [busy-cluster-relief.md](busy-cluster-relief.md), a surge to 60,000 writes/s still failed 6,000 to 18,000 requests, and a child's move took 15 to 28 s.
`bench/fleet/surge.sh` is that load. Unless noted, each figure is **one run** with 18 nodes of one core, on a virtual machine with one disk, whose
host took up to 11 of 32 cores in some seconds. Rounds, sets of voters and cheaper snapshots landed in between, so few changes were measured alone.

## What the traces showed

| Finding | Evidence | Change |
|---|---|---|
| A saturated core idled for 15 to 25% of the time | `/proc/stat` showed I/O wait, and an execution trace showed the only processor inside the log's write and sync for 1.27 of 6.7 s | Background syncs, write-back and direct reads release the processor. The log has [a thread of its own](rounds.md) |
| The split began 1.4 s into the surge | That idle time kept the CPU's reading near its threshold of 75%, behind a window of 0.5 s | The reading rises without waiting for its window. The split then began at 0.3 to 0.4 s in five of seven surges to 60,000/s, and at 1.4 and 1.6 s in two whose leader served over 55,000/s at first |
| A snapshot had under 5% of its sender's core | 52 reads in 3 s at the sender, and 247 chunks (21 MB/s) at the receiver. Each waited for a turn of the requests, and the sender's for two | While demand exceeds the cores, a move is *urgent*: it is not paced, and neither end yields. 340 to 450 MB then took 2.2 to 4.9 s beside 60,000 writes/s, against 12 s at first. Beside 150,000/s, 230 MB still took 4 s |
| Followers' moves ran while leaders waited for a slot | Up to 15 moves at once took 13 to 26 s each. Six leaders' moves suffice at 60,000/s, and relief made twelve | Followers stay if the node will have headroom once its leaders have left |
| Quiet shards waited 2 to 3.6 s beside 150,000/s | A saturated core's rounds count as 20 ms at most, so every flow's latency exceeded its target, and every credit decayed to a share of the reserve | A shard with under a quarter of the busiest one's requests in flight may grow. They then waited 0.3 to 0.5 s, until the shared disk stalled |
| A shard with a dead voter got no move for 30 s | With the leader killed, two nodes served about 45,000/s, and 166,931 requests failed | Under unmet demand, relief replaces the silent voter after 4 s |
| That replacement did not get the leadership | Probably its snapshot made it look saturated. Relief copied the shard a second time | Such readings do not hold back an urgent transfer |
| The sale's p99 never fell below 240 ms during a move | A learner's node has no replica until its snapshot ends. Its gateway took that for an election, and held each request for 200 ms | Only a voter waits for an election |
| Sampling garbage took 7% of the hot cores in a profile of 4 s | It starts for all replicas at once, and never yielded | It yields. Not measured alone |

## Failures and wrong guesses

- **Releasing the processor for the log's syncs too**, before nodes worked in rounds. Batches shrank until all 18 cores were full before the surge, against 50 to 60%. That run failed no request, but every node looked saturated to placement.
- We expected the sender to limit a snapshot. The receiver did as much, because every node is also a gateway, at about 45 us for each request of 5,000 clients.
- Relief still transfers leaderships to a dead node in the 4 s before it counts as silent. Those fail after 2 s.

## Results

In order of the builds. No run had a violation. Frozen, the unsplit shard served 46,000 to 53,000 of 150,000 writes/s.

| Build | Surge | Failed or unknown | Worst second: sale; others, ms | Lowest second, writes |
|---|---|---|---|---|
| 46aac38 | 60,000/s, 35 s | 0 | 1,507; 436 | 36,000 |
| The first two changes, also for the log | 60,000/s, 30 s | 0 | 1,237; 442 | 34,000 |
| | The leader killed | 166,931 | 10,027; 281 | 16,000 |
| | 150,000/s, 20 s | 1,164,374 | 10,027; 545 | 13,000 |
| With rounds; urgent moves unpaced, but yielding | 60,000/s, 40 and 36 s | 0; 0 | 1,270; 692 and 831; 319 | 44,000; 41,000 |
| | TLS, and a gateway killed; 15 s | 0 | 618; 220 | 38,000 |
| | The leader killed, as the host took 11 cores; 15 s | 0 | 4,981; 1,827 | 17,000 |
| | 150,000/s, 17 and 22 s | 453,151; 1,107,973 | 7,635; 2,621 and 8,356; 3,637 | 47,000; 20,000 |
| | 200,000/s, 17 s | 1,050,100 | 9,568; 2,703 | 44,000 |
| No yields, leaders first, quiet credits; no thread for the log | 150,000/s, 18 s | 1,114,467 | 9,437; 4,620 | 11,000 |
| | The leader killed; 14 s, one driver's log, no final check | not reported | 1,384 at the kill, and 1,999 and rising during the moves; 281 | |
| 400a5e8 | 60,000/s, 45 s | 0 | 1,221; 264 | 36,000 |
| 06902a8: learners forward at once | 60,000/s, 45 s | 0 | 1,130; 232 | 49,000 |
| f87a3b6, alone on all 32 cores; three runs | 60,000/s, 45 s | 0 | 860; 270, then 815; 234, then 889; 211 | 34,000 to 37,000 |

`TestSurgeOnBusyClusterFailsNoRequest` with its first load, 1.4 times what 3,000 clients get, passed four runs of six. The others failed 26,792 and 130,010
requests, beside other work on the machine and its disk. That load is now 101,000 to 111,000 writes/s, about all that its six cores serve, so CI keeps the milder one.

## What remains

- **The second of the split** was the worst in all runs of f87a3b6, and served only about 70% of what the unsplit shard can.
- Beside other work on the disk, the worst second came 10 and 18 s into the surge instead. Goodput dips by about one child's rate at about the times when moves end. The transfer's hold on writes and a cold new leader are the suspects; neither was traced.
- The cut's syncs of directories still hold the processor, for 150 ms of a split into nine.
- **150,000/s is not relieved in 10 s.** Nine leaders must move, three at a time, at 4 s or more each. Gateways then take 70 to 80% of every core, and the drivers nearly all of theirs, so this needs separate machines too.
- A new leader that works off its backlog counts as overloaded 2 s after its snapshot, and sheds about ten small shards.
- Some moves were for a "saturated disk" on nodes that lacked cores. The estimate of the bandwidth may start before the wait for a core is known.
