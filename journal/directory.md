# The directory

## Problem

Every node must learn every route and address, and one leader must know which of 5,000 nodes are alive and which of 10,000 shards are hot. The arithmetic rules out the obvious design. The directory is about 1 MB. If each node copies it after a change of leader, that is 5 GB. If the leader pushes each change to each node, a lost zone (10,000 moves of three descriptors each) is 150 million deliveries.

All numbers below come from `TestScaleLosingAZone` unless stated: production code, modelled shards, 5,000 nodes, 10,000 shards, the leader's zone destroyed. CPU is the thread CPU time of the leader's tasks. Each is one run on a machine shared with other work; the same build gave 3.1% and 3.9% during repair.

## Decisions

### Durable revisions instead of a delta log and a full sync

The first sketch had an in-memory log of deltas, numbered by the leader's term, and a paged full copy for a node that missed one or met a new leader. That is two protocols, and the 5 GB. Neither was built.

Each record now stores the revision of its last change, and each node keeps the current records in revision order. "What follows revision r" is the delta, the gap repair and the full copy. Any node can answer it, and a new leader sends nothing. The price is one transaction before a route is published: 3 a second during the repair, because they batch.

A useful side effect: a node whose system shard has wholly moved needs no special discovery. It probes a random node, and the ordinary reply carries the new route and addresses.

### What is worth publishing

Only a new shard and the end of a move. That is one entry a move instead of three. Leader changes are never published: the stale route still names a member, which forwards. In the steady state the system shard sees no write at all, and the test asserts it.

### Relays

[control-plane.md](control-plane.md) has since replaced the way that relays are chosen, and the random probes.

| | Leader's connections | Out during repair | CPU, steady / repair |
|---|---|---|---|
| Every node reports directly (`minRelayedNodes` raised) | 4,999 | 47,600 KB/s | 2.5% / 58% |
| A relay for each zone among 128 IDs | 119 | 1,160 KB/s | 1.6% / 3.9% |

Neither row counts the transport, which would widen the gap. Gossip was rejected on paper: its delay grows with the cluster, and relief needs a hot report within a second. Relays chosen by the nodes themselves (the lowest live ID) were rejected too: consecutive IDs share a machine, so a node would time out on five dead candidates in a row. The leader names the relay, and the fallback is always the leader. Groups stay within a zone, so a lost zone orphans nobody.

Relays do not make reports reliable. Each report has a sequence number, and the leader asks for a full report on any gap, which is a few shards for one node. The same request handles a restart of either side.

### Pacing load reports

Wrong guess: "report a shard when its load changes by 10%" would be quiet. The first model had constant loads and hid the problem. A rate measured over 500 ms fluctuates by more than that, so with noise of 30% nearly every shard is reported every second. Small changes now share a budget of about 1,000 statuses a second across the cluster. A change of 1,000 requests/s, or the start of refusals, goes at once.

| | In during repair | CPU during repair |
|---|---|---|
| Every change of 10% | 2,260 KB/s | 6.8% |
| With the budget | 400 KB/s | 3.9% |

### Placement rounds only when needed

A round reads every node and shard. Four a second cost 8.3% of a core at rest and 9.8% during repair. One every 2 s, and every tick only after urgent news, cost 1.6% and 3.9%.

### One compare-and-swap for all durability

Each transaction requires the head record to hold the value that this leader last wrote, and writes a value that is never repeated (term and counter). That fences a deposed leader, turns a retry after an unknown outcome into "applied, or a conflict that shows my own value", and proves that the start-up scan saw everything. IDs are handed out only after their counter is durable. With the condition removed, `TestRandomFaults` reports a reused ID on at least 6 of its 20 seeds.

### No repair storm after a partition

A leader that keeps its quorum on the small side of a partition sees almost everyone die. It cannot act then, because it reaches no shard leader. The storm comes on healing: the first nodes back are told to replace the rest. Pausing all timers while most nodes are silent was rejected, as a real loss of most nodes would never be repaired. Instead, a node's return gives 10 s to the nodes that fell silent when it did. Without that rule `TestHealedPartitionStartsNoRepair` sees 30 moves on 64 shards; with it, none.

## What the tests found

One bug in 400 seeds (seed 43), invisible in the scripted tests. A relay became the system leader. One of its members went on addressing it as a relay; the leader accepted those reports as direct, and made that member the group's new relay. The member, believing it had a relay, refused its group's reports. Each refused node returned to the leader, was asked for a full report, and sent it to the refusing relay, forever. Heartbeats still arrived, so every node looked live while a split stayed unpublished. Replies now distinguish "accepted" from "relayed", and a node avoids a relay that has refused it. 1,000 seeds then passed.

## Real processes

- 40 nodes, 400 empty shards, system leader killed: a new leader listed all 39 nodes as live within 3 s, and the 31 replicas were rebuilt by 32 s (30 s is the timeout), with 31 moves. Draining 30 replicas took 1.2 s.
- 100 nodes and 10,000 shards took 48 s to start, on a machine whose load average passed 1,000 meanwhile. Elections during that start left leaders uneven, and balance made 644 transfers, most within 4 s. The idle figures are in docs/cluster.md; they predate the change to placement rounds.

## Limits

- The simulation shares decoded messages among nodes, and one route cache in each relay group, or it would not fit in memory. It measures the leader, not the other nodes' CPU.
- If the system shard loses committed entries (an operator confirms old disks), revisions repeat, and nodes that had seen the lost ones skip their replacements. Routes still heal by forwarding.

## Repair of the system leader's zone, in the model

The production directory and placement code runs over modelled shards (two for each node, 1 GiB, 8 s a move), in three zones. The system leader's zone is destroyed. CPU is that of the directory's own tasks on an AMD EPYC core, without transport or Raft.

    go test ./internal/cluster/directory -run Scale -v -max-nodes 1000

| Nodes | Leader's CPU, steady / repair | Its traffic in repair, in / out | Its peers | Other nodes' peers, mean / max | Repaired after |
|---|---|---|---|---|---|
| 10 | 0.01% / 0.01% | 4 / 0.3 KB/s | 9 | 6 / 7 | 56 s |
| 200 | 0.2% / 0.3% | 87 / 9 KB/s | 30 | 19 / 25 | 72 s |
| 1,000 | 0.5% / 1.3% | 173 / 35 KB/s | 24 | 20 / 63 | 72 s |

The repair time includes the 30 s timeout. A peer is a node with a message in the last 10 s, or, for other nodes, a shared shard.
