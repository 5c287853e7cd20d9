# The fleet

## The question of the first run

Finchline's whole load needs 24 nodes of four cores, and one machine holds only 18 nodes of one core. There the surge fails no request, but three things cannot be learned:

1. What a write costs in CPU and packets when a node has four cores, 16 replicas and a real network. Rounds were tuned on nodes of one core, where no thread wakes another.
2. Whether the collapse of 7502f6a (1.13 million failed requests) is gone with real round trips.
3. Whether the loss of a node and then of its zone fails requests while all 128 shards are busy.

The smallest cluster that answers these is the fleet itself, with 16 drivers, small background shards and runs of two minutes. `bench/fleet/loopback.sh` has rehearsed the scripts.

## The first run

At 454948e7, without TLS: 24 nodes of four cores, 16 drivers of three, a round trip of 2 ms, a hot shard of 2 GiB and 128 others of 64 MiB. The surge came at 30 s, the loss of a node at 70 s and that of its zone at 100 s, of 130 s. The hosts took 0.05 to 0.56 cores from the five nodes that were sampled, and their tunnels about one more. One run.

| | 7502f6a (other days, 300 s) | 454948e7 |
|---|---|---|
| The sale's failed or unknown requests | 1,012,436 | 0 |
| Other shards' | 116,677 | 24,915, all refused as overloaded after the zone's loss |
| The sale's worst second: at the surge; in all | 17.8 s | 1.3 s; 2.4 s |
| Before the surge: CPU and packets for a write | 108 us; 3.7 | 122 us; 4.6 |

1. **Rounds gained nothing here.** Every request takes a gateway's hop, because the 5,000 light clients carry the background load too; the earlier run's background came from 16 busy clients. A node leads 10,700 writes/s.
2. **The collapse is gone.** The shard split into six 0.9 s after the surge, and its children had moved 16 s later.
3. **The node's loss failed nothing; the zone's did.** With every node saturated, placement ran dozens of moves and transfers at once, some to dead nodes, and 236 actions in all. Other shards' p99 was about 6 s for 6 s.

## The second run

The question: do the processor limit and the leaders' batches of forwards lower the cost on real machines, without harm to the surge? The same set-up, on a branch that became ac78171d, at a round trip of 3 ms. The hosts took 0.1 to 1.9 cores from the sampled nodes.

- A write cost 105 us and 4.1 packets before the surge.
- **The sale failed 75,186 requests, and 6 ended as unknown**, 10 to 16 s after the surge, in two children whose moves took 10.6 and 17.3 s. Two of the sale's three nodes had 1.2 to 2.2 of their four cores stolen. One run cannot tell that cause from a regression. Other shards failed 3,355.
- The packet count is the host's, and includes the TCP of its tunnel. One machine sent 412,000 segments while its node sent at most 226,000 messages and responses. 7502f6a's 3.7 is inflated in the same way.
- Two variants were to follow on the same machines. Both are void, because their roles started while the previous run's nodes were still up.

## The third run

The questions: were the second run's failures a regression, and does the loss of a zone still fail requests now that relief makes fewer moves? The set-up is the same.

At 60005df9, **the system shard's leader panicked** 0.4 s after the zone's loss. Relief looked for the node that a running action leaves, and a cancellation has none. Its shards had then lost two voters, so the drivers' final scans failed, and the run has no figures. Placement's model had never cancelled a move during an overload; `TestReliefPlansBesideActionThatNoNodeLeaves` now does.

## The fourth run

The same questions, with that panic fixed.

At 85e35e92, with a round trip of 2 ms and 0.03 to 0.98 cores stolen from a node, **no request failed** through the surge, the node's loss and the zone's. So the second run's failures did not recur, which one run cannot turn into a cause. Placement still took 186 actions.

Open: TLS, throttled disks, five minutes, a power cut inside the split, three runs of one commit, and the floor on the same machines. The p99 before the surge, 100 to 950 ms in the worst driver, is untraced.

## The full run

The questions: does the fleet still fail no request with TLS, disks capped at 125 MiB/s, five minutes of load, a silent loss of the sale's leader inside its split, and later of its zone? What is the floor on those machines? And what breaks first with four on-sales at once, or one of 300,000/s? One machine cannot hold that load. The last two need no more than 100 s each, so they share a second fleet.

At 45749a1e, one run of each. The floor, at 60,000/s alone, had a median of 17 to 24 ms and a p99 of 126 to 146 ms.

| | The fleet, 300 s | Four on-sales | One of 300,000/s |
|---|---|---|---|
| Failed or unknown: the sales; other shards | 753,989; 1,543,868 | 132,519; 0 | 1,854,958; 0 |
| Before the surge: CPU and packets for a write | 108 us; 3.9 | 98 us; 3.8 | 97 us; 3.6 |

- **The fleet** failed nothing through the surge and the leader's loss inside its split, and then failed requests for all 90 s after the zone's loss. A machine was at 2.4 of its 4 cores before the surge: 1.1 in the node, and the rest in the tunnel and the kernel, whose cost follows packets. The hosts took 2 to 2.5 cores from two survivors, and with a zone down every survivor is a required voter.
- **Four on-sales:** one of them split only 24 s after the surge, and its moves took 24 to 27 s.
- **300,000/s** split into nine after 0.9 s. Goodput then stayed at 35,000 to 58,000/s for 8 s, while nine moves shared three capped disks. Afterwards it served the whole rate.
- A correction to the first run: the background comes from 256 clients at 1,000 writes/s each, not from the sale's 5,000.

## Packets, and a few hundred machines

Two questions. Which of two changes to the rounds lowers the packets and CPU of the fleet's base load? That needs the fleet, for 20 s a variant. And what breaks first with 10,000 shards on one-core machines at 500 writes/s each, with on-sales that split and the loss of the system leader's zone? 240 machines are the fewest that give a node's directory, reports and peers a realistic load; each then has 125 replicas, four times its share among 1,000.

**The fleet's base load,** one run of 20 s each, with TLS: 100 us and 3.8 packets a write; 90 and 3.8 with one flush a round; 88 and 3.4 with longer rounds; 80 and 3.3 with both. The host counts each packet about 3.5 times, on its way through the tunnel's three devices.

**240 machines,** at 519a427d. `cluster init` took 5 s. At 120,000 writes/s a node used 0.33 of its core, and its machine 0.6, with 0.12 stolen.

| Step | Failed or unknown | Worst second |
|---|---|---|
| Eight on-sales of 5,000/s, from 100 clients each | 51,387 of the sales' requests, in three of the sales; 15 of 5.4 million others | 10 s |
| The loss of a zone, without on-sales | 16 of 13.2 million | 5.7 s |

- A sale's three nodes had no headroom. Its clients have different home gateways, so nothing batches their requests, and each costs the leader two packets. On a saturated source, the move of a child of 1 MB took 5 to 12 s.
- 75 nodes called themselves slow at some time, and each handed over 42 leaderships: 4,400 changes in a minute, with those of balance.
- A new client at 15,000/s had a p99 of 1 to 5 s in its first seconds, while one gateway of one core carried its load. The script now begins at a tenth of the rate.

## Direct connections on the fleet

The question: 80 to 90% of the background load took a gateway's hop, because its clients were just under the bound for direct connections. With a lower bound, and rounds that grow while packets queue, does the fleet have the headroom to lose a zone?

With TLS, disks at 125 MiB/s, shards of 128 MiB and 150 s, **no request failed** through the surge, the power cut inside the split and the zone's loss. The sale's worst second was 1.4 s, at the power cut, and other shards' 2.1 s, after the zone's loss. The rule that lengthens rounds never fired, so the base load was also run with fixed rounds, for 20 s each:

| Rounds | CPU for a write | Busy cores of a machine | Other shards' median; p99 |
|---|---|---|---|
| As before | 84 us | 1.72 | 18 to 34; 118 ms |
| 32 ms | 56 us | 1.33 | 29 to 37; 132 ms |

## Longer rounds on both shapes

The question, before 1,000 machines are borrowed: with rounds that follow the round trip, do 240 machines have the headroom for their on-sales and a zone's loss together? And what does a write cost on the fleet now, at 2,000 and at 200 writes/s a shard?

**240 machines,** at 26c1ed9a. A node's packets fell from 1,900 to about 850 a second, but its machine stayed at 0.52 of its core. **One sale collapsed for 100 s, and failed 616,091 requests;** another failed 51,500. The three machines of the first were saturated, their nodes got 0.27 of a core beside the tunnel, and placement moved nothing. After the zone's loss, about 90 shards whose two survivors were such machines did not serve, and 120,560 other requests failed.

## A collapsed voter set

The question: why does placement not relieve three nodes that serve almost nothing? One machine lacks the tunnel's cost for each packet, which starves the node. 66 machines with the same load for each are enough, with the status recorded every few seconds.

The status showed the cause in a run that did not collapse: a saturated node's process had 0.35 to 0.5 of its core, and a node counted as saturated only from 0.35. The collapsed ones had 0.22 to 0.30. Now 0.15 suffices once the cores have been full for 3 s, by when a slow leader has handed over. A comparison with a process that took a fifth of each core failed no request in either build, with half as many shards; the new one moved 21 replicas and the old 11. So the fix rests on those readings, not on a reproduction.

## Faster moves on the fleet

The question: do four on-sales, and one of 300,000/s, still fail requests now that urgent moves start together and no longer yield their core? And what does the base load cost?

At 9f1f39bc, with a round trip of 4 ms and 0.5 cores stolen on average, one run of each:

- **Four on-sales failed no request,** with a worst second of 1.2 s. The run at 300,000/s is void, because its preload ended 3 s late.
- The base load cost 61 and 68 us a write, and 427 at 200 writes/s a shard.
- **The zone's loss failed 289,000 requests on other shards,** from when the repair began. The survivors were at 2.8 to 3.1 of their 4 cores, and about 20 moves ran at once.

## 500 machines

The question: do the directory, placement and clients hold at the full size, where a node has 30 replicas but a client 970 leaders? 240 machines found the limits of a node, and cannot show those of the cluster. One cluster runs 750,000 and 1,000,000 writes/s, and then 500,000 with 30 on-sales and the loss of the system leader's zone. That step is last, because it destroys the zone.

Only 500 machines were available. So 485 nodes take the same load for each machine: 242,500 writes/s with 15 on-sales, after steps of 1.5 and 2 times that rate. **1,000 machines have not run.**

At 76cad195, one run of each. `cluster init` took 5.7 s, and the hosts took 0.04 to 0.19 of a core on average.

| Load | Failed or unknown | A machine's busy share; its node's |
|---|---|---|
| 363,750 writes/s for 25 s | 0 of 9.6 million | 0.57; 0.29 |
| 485,000 writes/s for 25 s | 0 of 12.9 million | 0.60; 0.31 |
| 242,500 writes/s, 15 on-sales, and after 80 s the zone's loss | **1,276,041** of the sales' 7.4 million, in 13 sales; **110,278** of 28 million others | 0.62; 0.28 |

- The directory and the clients held. Twice the load cost a machine only a seventh more, so the rounds do their work. The slowest driver's p99 was 6 and 10 s in the first two steps, which is untraced: the pool delays the first packet to a peer in clusters of this size, and some machines had over 0.4 of their core stolen.
- **An on-sale of 5,000/s is more than a machine of one core can receive there.** Its 64 clients have different gateways, so nothing batches their requests. The tunnel and the host then left each of its three nodes 0.2 to 0.3 of a core. Two sales shared one voter set. Placement now split and moved them, but their goodput was near zero for 15 to 20 s first, and some of the children's new nodes starved in turn. That is SURGE-7. The same sales failed nothing on 66 machines, where a gateway serves several of their clients.
- Not built: choosing a sale's gateways from a few nodes, which would batch its requests at the price of a dial during the surge.
- After the zone's loss, 74 shards did not serve at the first reading, 7 s later, and 18 at the next. A quarter of the replicas had been rebuilt after 68 s.

## The final fleets

The question: what are the final figures, now that a machine without headroom repairs one shard at a time? Three fleets run the full five minutes side by side, and a fourth runs the on-sale of 300,000/s and the four on-sales.

At 1498eb32, **all three failed requests.** No checker found a violation.

| | First | Second | Third |
|---|---|---|---|
| The sale's failures before the zone's loss; after it | 62,667; 0 | 0; 32,781 | 0; 98,500 |
| Cores stolen from a node: mean; most | 0.38; 1.4 | 0.43; 1.3 | 0.64; 1.9 |
| A survivor during the repair: busy; stolen cores | 2.9; 0.4 | 2.8; 0.4 | 2.8; 0.5 |

- In the first, the two nodes that the power cut left could not serve the sale, and its children's moves began 4.5 s after the split and took 8 to 14 s on capped disks.
- After the zone's loss, 16 machines carry the whole load, the 5,000 clients' unbatched packets and the repair, and their queues last seconds. About half of a machine's busy time is in its tunnel and kernel. One repair move for each machine did not remove the failures.
- 300,000/s still failed 1.9 million requests, with 0.9 cores stolen from a node. It served 44,000 to 94,000/s for 6 s, until the first children had moved off three capped disks. Four on-sales failed none, with a worst second of 5.2 s.

## Extended rounds under a zone's loss

The question: the only run that lost a zone without failures, since TLS and capped disks, had no extended rounds. Do they cost the fleet its headroom? Two fleets run both builds, in opposite orders.

They do not. With shards of 96 MiB, 115 s of load and the zone lost after 50 s:

| Fleet; stolen cores | Rounds | Failed or unknown: the sale; others | The sale's worst second | Busy cores of a machine, at 5 to 15 s |
|---|---|---|---|---|
| First; 0.18 | extended | 0; 0 | 1.6 s | 1.46 |
| | not extended | 0; 0 | 1.4 s | 2.06 |
| Second; 0.27 | not extended | 637,556; 76,668 | 10 s | 2.03 |
| | extended | 0; 37,115 | 5.0 s | 1.40 |

So they stay. The two fleets differ more than the two builds do. No request failed on the one whose hosts took at most 0.7 cores from any node.

## Where the time goes, before the work on speed

The question: in the main job at dfe8f7e1, for what do requests wait while cores are idle, and why are the last moves last? Only the fleet has that load, a real network and hosts that take cores. Two fleets run side by side, of which the second has a competing process on one of the sale's voters. [Where the time goes](where-the-time-goes.md) has the answer.

## Restarts, a large shard and 300,000/s

The questions: does a rolling restart by the manual fail requests at 60,000 writes/s, on the fleet and on three nodes, and where does a stop spend 9 s? What limits a surge on a shard larger than memory, and one of 300,000/s? Why do threads wait for a core on machines with idle time? Two fleets run these in series, beside three more nodes. The machines have 24 GiB of free disk, so the large shard has 14 GiB, not 25 GB.

At 6233b488, with TLS and capped disks, one run of each unless it says otherwise. A first attempt is void, because its preloads ended late.

**No rolling restart failed a request.** [LOAD-11](bug-load-11-rolling-restart.md#on-separate-machines) has the runs. A stop takes 0.3 to 0.7 s, so the guess that it waits for both of its timeouts was wrong. The start takes the 9 s.

| | A shard of 14 GiB | 300,000/s |
|---|---|---|
| Failed or unknown: the sale; other shards, of 16 MiB | 745,582; 4,490 | 977,721; 0 |
| The split: children; its end, in s from the surge | 27; 5.4 | 9; 2.2 |
| The first moves end, s: the first; half; the last | 18; 29; 46 | 6; 9; 10 |
| The sale's p99 is under 1 s, in the median driver | 38 s | 13 s |
| Goodput until the first move | 3,000/s during the split, then 20,000 to 30,000 | 43,000 to 60,000 |
| Cores stolen from the mean node | 0.9 to 1.1 | 0.5 to 0.6 |

- **The large shard is bound by its three disks,** which need 38 s to read it once, beside the rows that the writes fetch. Twelve copies of 550 MB began together and shared them, so the first ended after 12 s. Later ones, with fewer beside them, took 6 to 11 s. Copies now end in turn. The cuts took a fifth of the leader's CPU: each child's Pebble decodes the parent's whole manifest.
- **300,000/s is bound by three nodes until the first moves end.** They serve a fifth of it, so 6 s leave a backlog of 1.5 million, and much of that outlasts its timeout. From 9 s on the fleet serves the whole rate, with a core idle in the mean node. Each of the three old voters then forwards 26,000 requests a second.
- **Idle time does not mean headroom here.** On a node with a core idle, each of its threads waited for a core about as long as it ran. The tunnel is one thread of higher priority, at half a core, and kernel workers take 0.3 more.
- **Without any confirmation of the time,** an unsafe build that was never committed, a write cost the same 57 µs on the same machines. Other shards' median fell from 45 to 40 ms.
- A run with counters in the clients, on hosts that took a core from the mean node, failed 275,658 requests of other shards during a zone's repair. Clients had judged their leaders' links congested, and sent 114,000 to 138,000 of their 290,000 requests a second through other nodes.

## The first changes on the fleet

The question: with leaders chosen by their available CPU, and credits that drain a backlog, which requests still fail? The same two fleets run the main job with and without a competing process, shortened to 170 s with other shards of 128 MiB.

At 105f3bd8, on hosts that took 0.3 to 0.9 cores from the median node, **the zone's loss and its repair failed nothing in either run.** The default run failed nothing at all. With the competing process, 52,732 of the sale's requests failed, 9 to 17 s after the surge. The dead node had also led the system shard, whose next leader took no action for 4 s. And two pairs of children each moved to one node, whose disk then made their moves take 10 to 11 s, against 6.5 to 8.7.

## One-core machines again

The question: with credits that follow the queue, and placement by available CPU, do on-sales and a zone's loss still fail requests on hundreds of machines of one core? 64 machines rehearse the scripts first, with the same load for each. Then 1,000 are requested once.

At ede60c18, 60 nodes with two sales and a zone's loss failed no request. **1,000 machines were refused,** so 485 nodes and 15 drivers ran, at 96686c99, with 242,500 writes/s on 4,850 shards:

| | 76cad195 | 96686c99 |
|---|---|---|
| Sales that failed requests, of 15 | 13 | 3 |
| Their failed or unknown requests | 1,276,041 | 1,225,761 |
| Others' | 110,278 | 128,417 |

All but 5,385 were in two sales that shared a voter set, which collapsed for the rest of the run. Each voter handled 7,000 to 10,000 packets a second, for which the tunnel and the host took 0.8 of its core. From 50 s on, it refused up to 15,000 requests a second and served at most 700. A move of 9 MB took over 30 s, or its command got no answer. One of their shards still refused reads 20 s after the load, so the final check of the 242,500 writes/s did not finish; all answers before it were right, as were the sales' final rows.

The next question: does pacing the forwards, probes and searches to a slow node end that collapse? A sale's clients must have different gateways, so 160 nodes take three sales of 10,000/s from 128 clients each, with and without that change.

| One run of each, on the same machines | 7ca15987 | With the first form of 1819280a |
|---|---|---|
| Failed or unknown: the sales, of 1.5 million; others | 368,548; 2,728 | 94,417; 412 |
| Seconds with a p99 over 1 s, in each sale | 40, 40, 23 | 24, 16, 27 |

Two of the three sales then failed under 200 requests. The third still served under 1,500 writes/s for 5 s after its cutover, and its first moves took 11 to 14 s.

## The surge after the second changes

The question: the zone's loss no longer fails requests, so why does the surge still, and what does a write cost with fewer processors? Two fleets run only the first 70 s, three times, with other shards of 64 MiB. One has the competing process.

The builds were 5f21308b and, first and last, that with the changes of relief, credits and CPU that were about to land.

| | With them | 5f21308b | With them |
|---|---|---|---|
| Default: failed; µs a write | 0; 52 | 0, but it had split in the preload; 60 | 0; 53 |
| Competing process: the sale's failed or unknown | 798,029 | 577,130 | no result |

The default runs had their p99 under 1 s after 13 to 15 s. **The others were ten times worse than dfe8f7e1,** though in the first and last the host also took one to two cores from another voter.

- In the last, the sale never split. Relief began to move the whole shard off its two starved followers, and a shard that moves for relief could not split. It was still overloaded when the nodes stopped, before the final check.
- With a dead voter, the children's moves began 2.4 to 3.4 s after the cutover, and some waited 7 to 17 s for a slot.
- The only healthy voter led all children and nine other shards, and sent every copy. Meanwhile the sale's goodput fell from 50,000 to between 12,000 and 25,000.

## The main job after the changes

The questions: where does the time go now, and does the surge survive a competing process once a starved follower's move yields to the split? Two fleets run the whole job, and a third only the surge, three times.

The build was db05def0 with the changes that were about to land, two of which, for CPU, were later reverted.

| | Default | Competing process | The same, surge only, on quiet hosts |
|---|---|---|---|
| Failed or unknown: the sale; others | 0; 0 | 546,350; 0 | 0; 0 in all three |
| The children's moves begin after the cutover, s | 2.9 | 0.2 | 0.1; none; 0.7 |
| Shards whole 80 s after the zone's loss | 82 of 139 | 61 of 134 | |

- All failures came 9 to 27 s after the surge. The only healthy voter was a slow machine, which needed 2.6 times the CPU of an earlier run's for the same load, and its page cache was cold. Rows and copies shared its disk, so the copies got 70 to 85 MB/s, against 320 from a warm one. It served 16,000 to 33,000 writes/s. The starved voter's disk was idle, so it now takes a copy that has been slow for 3 s.
- A fast leader on a quiet host serves 60,000/s unsplit. In two of the short runs, the shard split only after the script had killed that leader at 50 s, and its p99 was then 1 to 7 s until the run ended.
- We suspected that the stream of copies had become slower. The warm run shows that it had not. Runs on different machines differ more than builds do.

## 500 machines with paced gateways

The question: does a voter set still collapse among 485 nodes, now that gateways pace what they send to a slow node? The load and the zone's loss are as before.

At 73fce4e4, one run, with every answer and the final state checked:

| | 76cad195 | 96686c99 | 73fce4e4 |
|---|---|---|---|
| The sales' failed or unknown requests | 1,276,041, or 17% | 1,225,761, or 15% | 229,834, or 2.8% |
| Sales that failed any, of 15 | 13 | 3 | 5 |
| Others', of 28 to 31 million | 110,278 | 128,417 | 71,494 |

Every sale had recovered 27 s after the surge, though four failed requests until then. After the zone's loss, two surviving voters fell behind for the remaining minute, with no idle time, 5,000 to 8,000 packets and up to 4,000 refusals a second. One sale failed requests throughout, and another for 15 s. The mean machine had 23% of its core idle then, and its node used 29%; the tunnel and the host took the rest. A third of the shards were whole again 55 s after the loss.

What stands in the way is the cost of a packet, about 85 µs here. A sale's 64 clients have 64 different gateways, so its voters need most of their core for packets, and have none left for the moves that would relieve them. Choosing a sale's gateways from a few nodes is still not built.

## The targets

The question: does the newest build meet the fleet's targets, in three runs of three? Six fleets run the whole job side by side, three of them with the competing process. Machines differ more than builds, so those three then run the surge at dfe8f7e1. One of the others then runs 300,000/s.

At 502bc85e, **it does not.** [Where the time goes](where-the-time-goes.md#at-502bc85e) has the runs and what stands in the way.

- **Only one of the three runs with a competing process took place.** The certificate did not name the machines of the other two fleets, which was our mistake. A second attempt on them is void, because its preload ended late.
- The surge at dfe8f7e1, on the machines of that one run, failed 614,268 of the sale's requests in the 13 drivers that have a result; two others never began. 502bc85e had failed none in its surge there. That is a weak comparison: its leader served the sale unsplit, and so died only after 62 s.
- 300,000/s failed 1,869,644 requests, against 977,721 at 6233b488 on other machines. Half of the first moves had ended after 10 s, against 9, but the last after 24 s, against 10. Its machines' counters were lost, so one run cannot tell a regression from the hosts. Copies that end in turn are the suspect.

## A zone's repair, with and without yielding

The questions: at full size, does a repair that no longer yields end sooner, and what does that do to other shards' p99? And which readings does a starved node have once its zone's peers are saturated too? Seven cores hold neither 16 survivors nor the tunnel's load. One fleet runs the builds alternately, so that they share their machines.

All runs have TLS, disks of 125 MiB/s and the full sizes, with `COMPETE_AT=8 SURGE_AT=15 KILL_LEADER_BY=25 KILL_ZONE_AT=60 DURATION=144`. Each build also logged one line of readings a second. The number is the order of the runs. Two more are void, because their preload ended late. No checker found a violation, and the runs took 186 core-hours.

| Run | Build | Stolen cores of the mean node: surge; repair | Failed or unknown: the sale; others | Whole after 80 s, of about 135 | Others' p99 in the repair: the median driver's median second, ms; the worst second, s |
|---|---|---|---|---|---|
| 1 | Repairs yield | 0.7; 0.4 | 2,024,777; 0 | 60 | 322; 2.3 |
| 5 | | 0.8; 0.6 | 355,727; 55 | 45 | 438; 2.5 |
| 3 | [They do not](deferrable-moves.md#removed) | | 8,449,403; 142,885, by [HANG-91](bug-hang-91-paced-snapshot-blocks-commits.md) | not read | 368; 10 |
| 10 | | 0.9; 0.7 | 0; 0 | 78 | 409; 2.8 |
| 2 | A first form of the next row | 0.4; 0.2 | 23,159; 0 | 116 | 402; 1.8 |
| 4 | With the rules for [a starved node](bug-surge-8-starved-node-after-zone-loss.md) and [its surge](bug-surge-1-starved-voter-beside-dead-one.md) | 0.3; 0.4 | 0; 0 | 98 | 362; 2.7 |
| 6 | And the fix of HANG-91 | 0.9; 0.6 | 702,171; 93,641 | 81 | 535; 4.6 |
| 7 | | 0.6; 0.6 | 0; 0 | 84 | 676; 4.9 |
| 8 | And urgent moves for new children | 0.9; 0.4 | 152,227; 0 | 83 | 344; 2.5 |
| 9 | And relief during a repair: e2ae57ec | 0.6; 0.3 | 0; 0 | 103 | 304; 1.1 |
| 11 | | 0.9; 0.7 | 951,227; 22,958 | 61 | 652; 5.5 |
| 12 | | 0.8; 0.6 | 169,989; 0 | 87 | 408; 4.2 |

At equal steal, the repair is about 1.4 to 1.8 times as far after 80 s without yielding. **The sale's failures show no gain:** they follow the hosts, and whether the shard split before its leader died. Run 10 failed none without any of the later rules. Apart from run 3, the sale failed requests only in its surge's backlog, which in runs 1 and 6 outlasted the zone's loss.

## With one of two starved voters kept free

The questions: does [the last fix for starved voters](bug-surge-1-starved-voter-beside-dead-one.md#both-survivors-kept-leading) change the sale's failures at full size, does the sale fail requests without a competitor, and when does the last child's move end? One machine has neither the 24 disks nor the cores for 316,000 writes/s.

Six runs of 86d021ec, with the settings above, took 92 core-hours; a seventh was void, because its preload ended late. [docs/performance.md](../docs/performance.md#the-fleet) has the figures. No checker found a violation.

- Without a competitor, none of three runs failed a request. With one, the sale failed 63,741, none and 65,859, against none, 951,227 and 169,989 at e2ae57ec.
- **That proves no gain.** These were other machines, whose hosts took 0.2 to 0.4 cores from the mean node, against 0.6 to 0.9. The builds did not alternate.
- What stands in the way is still the copy. In the first run with a competitor, the split ended 2.2 s after the surge, and all six children began to move within another second. Those moves took 8 to 10.6 s, all from two survivors with disks of 125 MiB/s, of which one had a third of its CPU. The sale meanwhile served 12,000 to 28,000 writes/s, and a request's timeout is 10 s. To fail none, the copies must end about 2 s sooner, or the survivors must serve more while they send.
- The last move for relief ended after 16 to 44 s. It is a child's second or third move in the runs that miss 20 s: every child's first move ended within 20 s.
