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
- With 1,950 connections, 8 of 25 clients failed requests after a cold start. Their sockets held 600 to 850 KB of unread responses, and up to 424 goroutines waited for the client's mutex: a sender for each connection, ahead of the few receivers. With one sender admitted at a time, one client of 25 still fell behind. The single mutex remains the limit.

**Overload**, on the 282 machines. 450,000/s were served, but 0.18% ended as unknown, because clients made many nodes dial four slow leaders. At 900,000/s offered, about 600,000/s applied, and the drivers were saturated too. There were 691 campaigns up to the zone's loss, those of bootstrap, splits and transfers included, so "no election" is not shown. Balance also started 1,060 moves of tiny shards. Both causes were changed; neither change was run under that overload.

**Still open.** On 975 machines the lost zone held the system leader. About a minute later the new leader counted 736 of 1,300 nodes as live, the busiest machine held 4,786 sockets, the tunnel's included, and two machines lost network links. Probably repair makes the leader dial every shard's leader, which is again one node contacting all; commands and calls should pass through the relays as reports do. That was not traced. Two seconds after init, only 620 of 1,950 nodes were live too. And a machine held 5,000 sockets before init, probably a join address.
