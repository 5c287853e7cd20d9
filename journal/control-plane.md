# A control plane that does not feed its own overload

## Problem

At 7744f2b, 873 nodes on 291 one-core machines had not finished `cluster init` after 100 s, and the busiest machine held 4,877 sockets. On 975 machines `cluster status` called 9,982 of 10,000 shards unavailable while writes to them applied. Five steps had one node contact all, or all contact one:

| Step | Cause |
|---|---|
| Init | one node dialed every founder three times, and sent each the plan |
| Join | every waiting founder dialed each join address four times a second |
| First report | only the leader could name a relay, so every node began by contacting it |
| A slow leader | relays refused, their groups fell back on the leader, and each node probed a random node every second |
| Status | the answering node dialed every shard's leader |

The directory's simulation had missed all of this, because a message cost nothing in it. `TestNoNodeIsContactedByAllOnCostlyNetwork` now charges 0.5 ms for a message and 3 ms for a connection at both ends, and delays a first message by up to 2 s. With 900 nodes:

| | Most contacts of one node, cold start | After 40 s without the system shard |
|---|---|---|
| Relays named by the leader | 899 | not recovered after 15 s |
| Relays computed from the registry | 46 | all nodes report after 7.25 s; 82 contacts |

## Relays from the registry

[directory.md](directory.md) rejected relays that the nodes choose, because consecutive IDs share a machine and would fail together. Ranking by a hash of the ID removes that objection.

A switch between direct and relayed reporting at some cluster size would leave the large path untested in ordinary use. Instead each group gets its share of 32 direct reporters, at least one. Up to 32 nodes that share is everyone, at 40 it leaves eight relayed, and at 2,000 it is one of each group.

The hard case is a relay that is alive but gets no answer from the leader. If the fault is the relay's, its group must leave it, or all would be declared dead. If it is the leader's, leaving only adds connections. A node cannot tell which, so it skips at most two such relays and stays with the third, which forwards anyway. The leader's contacts can so triple in an outage, but no more.

A skipped relay is tested with a copy of a real report, not by switching back to it. Switching back costs a timeout for each dead relay, and three of those exceed the 4 s after which a node is no longer live. The copy also covers a relay that was only slow to connect: its late reply restores it.

Random probes served one case, a node that returns after every member of the system shard has moved. It now asks the next live node by ID, and only when no member answers at all. If that node knows no more, it is asking its own successor.

## Init through a tree, not in parts

The first design sent each founder only its own shards. But every node caches every route, so each needs the whole plan a moment later anyway, from its relay. And an interrupted init could no longer be finished from any one founder's copy. A tree with a fan-out of 16 delivers the same bytes once to each node, keeps that property, and also carries the two other steps. For up to 16 addresses the calls are the released ones, so a small cluster can still be founded on mixed releases.

## Status: reports, or the leaders themselves

Reading only reports was rejected. `shard list` is documented to work while the system shard is down, and scripts list a shard right after splitting it. So the choice follows the request's fan-out, not the cluster's size: leaders on up to 32 nodes are asked, more are read from reports, and shards without a report are asked if they are few.

`status --wait` must not accept a report from before a restart. The time of arrival does not prove that, since a report can wait in a relay. So each reply carries a reading of the leader's clock, which the next report echoes. That bounds the report's age from above without comparing two clocks.

## On real machines

Machines of one core with two nodes each, ten shards a machine, and `bench spread` at about 200 writes/s a machine. One run each; 15 to 18% of a core was stolen under load. Packets are those of the machine's network device: TCP's own counters also include the tunnel, and first suggested 33 for a write.

| Machines | Commit | Init, s | Writes/s | Failed or unknown | Packets a write |
|---|---|---|---|---|---|
| 291 | 38a9fe1 | 6 | 58,000 for 30 s | 0 | |
| 282 | 485f0bf | 7 | 56,000 for 15 s; for 55 s with a zone cut off | 0; 0 | 8.2 |
| 975 | 37fbf3d | 16 | 200,000 for 90 s | 2,183,480 | |
| 975 | clients of dc29c9b | | 200,000 for 60 s | 14,234 | 7.7 |
| 975 | the same, a zone cut off | | 200,000 for 66 s | 30,559 | |

The wrong guess was that the servers would be the limit. Both collapses that remained were in the Go client:

- At 14,500/s over 582 nodes, 8 of 12 clients fell to 800/s. Each served probe made the client walk all its unanswered attempts, and a backlog causes a probe for each shard. Those passes are now paced, and clients, on machines of 8 cores instead of 4, then applied 25,000/s.
- With 1,950 connections, 8 of 25 clients failed requests after a cold start. Their sockets held 600 to 850 KB of unread responses, and up to 424 goroutines waited for the client's mutex: a sender for each connection, ahead of the few receivers. With one sender admitted at a time, one client of 25 still fell behind. The single mutex remained the limit, until the client was restructured.

**Overload**, on the 282 machines. 450,000/s were served, but 0.18% ended as unknown, because clients made many nodes dial four slow leaders. At 900,000/s offered, about 600,000/s applied, and the drivers were saturated too. There were 691 campaigns up to the zone's loss, those of bootstrap, splits and transfers included, so "no election" is not shown. Balance also started 1,060 moves of tiny shards. Both causes were changed; neither change was run under that overload.

## The lost zone on 975 machines

The lost zone held the system leader. 0.23% of the requests failed, and a minute later the new leader counted 736 of 1,300 nodes as live. The guess was one cause, repair commands. Socket counts, sampled every 5 s, showed two:

| Machine | Sockets, the tunnel's included | When | Role |
|---|---|---|---|
| A | 415 to 2,243, later 4,098 | within 6 s of the cut, long before any repair | none: neither a system member nor a relay |
| B | 516 to 4,669 | 40 s after the cut, as repair began | a surviving member of the system shard |

**The failed requests came from the client.** They began one timeout after the cut, and stayed at 0.29% of the load: the 31 shards of one machine. A client used any node as a forwarder unless two replicas were connected. With one zone gone, one closed connection was enough. It chose by shard ID modulo its number of connections, which changed 650 times as the zone's connections closed, and each node so chosen dialed the slow leader. With two voters left, those shards needed A. `TestSlowShardIsNotDialedByEveryNode` counts 196 forwarders for one client and one shard. Now there is none while a replica is connected, and otherwise three. The logs do not name the failed shards, so the link to A rests on the rate, and on several of A's fellow voters being among the next busiest machines.

**Status came from the commands.** The model had charged nothing for a command. With that charge it gives nearly the real figure, at 1,950 nodes (`TestRepairOfSystemLeadersZoneContactsFewNodes -max-nodes 1950`):

| Commands | Most contacts of one node | Fewest nodes live, of 1,300 | Repaired after |
|---|---|---|---|
| Straight to the shard's leader | 1,311 | 744 | 57 s |
| Down the path of reports | 82 | 1,300 | 53 s |

The 620 live nodes after init had the same cause. Founders start up to 4 s apart, so some planned leaders lose their elections. The log shows balance's transfers 5 s after the first leader began, and its sockets rose from 392 to 4,795 at that moment.

Reading the code found a third: the request for a full report passed only one relay. A node behind two stayed unsynchronized, and its shards unknown, until its first relay returned.

## One path for everything

Each node remembers through which node each report or call arrived. Upward messages follow the reports, downward ones that table, and a hop count ends the cycles that a change of leader can make. Calls, answers, commands and requests for full reports all use it.

- Letting the last relay run the command was rejected: its leader hints are stale, and it would open a second connection to each node of its group.
- A paused relay can hold a message for any time. The first version overlooked that for calls: a test froze, unfroze, resumed the relay, and found the cluster frozen. A relayed call or command now carries a reading of the leader's clock, and expires with its term or after 15 s. A move also names the generation on which it was decided.
- A backup's coordinator also dialed every node. With 140 local processes its sockets rose from 42 to 141, and now stay at 39. The longest pause was 21 to 38 ms in six backups before, and 31 to 35 ms in three after. Up to 128 nodes it still dials, because the extra hops lengthen the pause. It was not run on separate machines.
- A relay pushes at most 100 pages a second. In the repair above that lowers its busiest second from 327 to 252 messages.
- The join addresses cannot avoid a first call from each node. Backoff alone still allows about ten more in 20 s, so the address now gives each caller a time.

After a change of the system leader, a real status listed 34 of 36 running nodes as not live, and 175 shards as not serving. Holding the answer until all have reported would take 4 s whenever one is down, so both are now called unknown.

## Twice the capacity

The earlier 600,000/s on 282 machines was the drivers' limit. A one-core machine is fully busy at 200 writes/s, on about 1,600 packets a second. More load only fills those packets: 18 such machines applied 114,000/s with no more of them. Twice the capacity of 300 machines is so over 6 million writes a second, which no affordable drivers offer. It was run on fewer, with two nodes and ten shards a machine, automation on, one run each:

| Machines | Capacity, about | Offered | Goodput, by 5 s | Campaigns; new leaders, during the load | Normal after |
|---|---|---|---|---|---|
| 9 cgroups of 15% of a core, on one busy machine | 34,000/s | 72,000/s | 24,000-51,000, mean 38,000 | 0; 1 | 11 s |
| the same | | 49,000/s | 27,000-36,000 | 0; 0 | 10 s |
| 9 of one core | 95,000/s without a failure | 180,000/s | 118,000-169,000 | 13; 8 | **15 to 20 s** |

In the last, relief started 56 moves for a saturated disk, ten after the load had ended, and 56 more leaders changed in the next 20 s. The counters do not tell a transfer from an election, and campaigns include pre-votes, so "no election" is not shown there.

In the simulation, twice the unbatched packet limit for 20 s causes no election and no move in 20 seeds. Batching serves all of it, so that tests saturated links, not a backlog. In 7 of 200 seeds of `TestPacketLimitCausesNoCollapse`, a node with three or four leaderships finds itself slow and transfers them, which that test counts as an election. After the later changes to the verdict, 3 of 599 did (at 53401d0: seeds 76, 146 and 357). In the two that were traced, the system leader's node estimated 255 to 273 ms for itself and 75 to 85 ms for another voter, so the nodes were not evenly slow; goodput did not change.

## 294 machines

588 nodes, 2,940 shards, six cold clients, commit 5008e65, one run; 7 to 21% of a core was stolen. **The run was not clean.** Eight founders crashed during init, from a bug that was fixed since, and two shards lost two of their three voters for good. Their share of the load is about 4,700 requests, and 4,628 ended as unknown, at a rate that the zone's loss did not change. The final reads stopped at those shards, after about 1.08 million keys with no violation; they now go on.

| Phase | Applied/s | p50; worst second's p99, ms | New leaders |
|---|---|---|---|
| Cold clients | 58,800 | 33-49; 1,163 | 0 |
| Three times that, 13 s | 176,000 | 108; 430 | 0 |
| The system leader's zone is cut off, 48 s | 58,800 | 25-42; 1,105 | 999 |

The busiest machine held 380 sockets before the cut and at most 438 during repair. Status had the right nodes and shards at each reading from 7 s after the cut. It took 3.1 to 4.2 s, waiting for the two lost shards, and 7.2 s once, when that wait followed the election; both waits now share 4 s. Repair ran at 38 shards a second under load, 130 without, and ended 67 s after the cut.

At 05a09ff, 132 local processes at 1,650/s lost the system leader's zone to SIGSTOP: no request failed, every key was checked, and status took at most 3.2 s. The fixes have not run on 1,000 machines.

## The resulting paths

- **Reports.** Each node reports once a second, up to four times a second under pressure, and at once when a shard that it leads changes. A report lists only changes. Liveness, load and leadership are never written to the log.
- **Routes.** Every node caches every route and address. Each record carries a durable revision, and a node asks for what follows its own; any node can answer. The end of a move and each new shard are pushed. A change of leader is not: the first forwarded request corrects the hint.
- **Report relays.** The nodes of one zone among 128 consecutive IDs form a group. About 32 nodes in all, and at least one of each group, report to the leader and relay for the rest. Relays and their failover order follow from the registry, so a slow leader never draws every node to itself. The registry marks dead nodes, which are skipped.
- **Status.** `cluster status`, `shard list` and the dashboard ask the shards' leaders if those are on at most 32 nodes. Otherwise they read the reports, with `age_seconds`, and say "unknown" for a shard that has none. `cluster status` waits at most 4 s for the shards, and with `--wait` accepts only reports made after it began.
- **IDs.** Node, shard and split IDs are never reused. If a join is interrupted, the next one from that directory removes the unused ID. The last 2,048 splits are kept.
- **Addresses.** A node may restart at a new address. Members of the system shard that move together find each other through any other node. An address that the registry does not confirm expires once the system shard has been reachable for 8 s. If all nodes move at once, give them the same new addresses in `--join`, and start them in any order.

A machine that exchanges packets with all others stops serving its own shards. So each step of the control plane has a bounded number of contacts:

| Step | Path |
|---|---|
| `cluster init` | a tree in which each founder calls 16 others |
| Reports, routes, the cluster version | the [report relays](../docs/cluster.md#the-directory): about 32 nodes for the system leader, and at most 128 for a relay |
| Calls to the system leader, and its commands | the path of the node's reports, or its reverse |
| The steps of a consistent backup | the same, above 128 nodes. While the system shard is down, the coordinator dials every node |
| A new system leader | only nodes without a relay search for it, or ask their `--join` addresses |
| Status and listings | the system leader, and the leaders on at most 32 nodes |
| A Go client's retries | its [gateways](../docs/gateways.md), its four oldest connections and the shard's replicas |
| `--join` | **each node calls its join addresses when it starts.** Before init, each address then paces them to 50 calls a second. For thousands of nodes, list the founders in `--endpoints` of `cluster init` instead, or vary the addresses |

[Performance](../docs/performance.md) has the runs on real machines. `go test ./internal/cluster/directory -run Scale -v -max-nodes 1000` runs the directory and placement over modelled shards, and prints the system leader's CPU, traffic and peers.
