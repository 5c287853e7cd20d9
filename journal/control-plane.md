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
