# Few sets of voters

## Problem

[Placement](placement.md) spread each node's shards over as many peers as it could, for the sake of repair. Each step of a
[round](rounds.md) costs one frame for each peer, however many shards the two share. With 18 nodes and 64 shards, a node had
10 peers for 11 replicas, so hardly any two shards shared a frame.

## Options

All three are `setsPerNode` in `placement/peers.go`; 1000 gives a new cluster the old spread. The old repair and balance precede 1d0bfc2b.

18 nodes of one core in three zones, 64 shards, 17 clients, automation frozen, **tmpfs**, on a quiet machine. Three alternating
runs of 4 s, with rounds. Packets include the clients', which are about 1.4 a write at 1,000/s by the counts of [smaller runs](client-cost.md).

| Sets for each node | Many | **Two** | One |
|---|---|---|---|
| Mean peers | 10.3 | 3.4 | 2 |
| 1,000 writes/s a shard: us a write | 71.6, 79.2, 75.1 | 67.9, 70.5, 66.7 | 58.2, 64.2, 64.3 |
| Packets | 2.29-2.32 | 2.05 | 1.76-1.77 |
| p99, ms | 22.7-23.4 | 22.4-23.0 | 21.8-22.5 |
| 200 writes/s: us | 591, 605, 575 | 563, 537, 576 | 554, 544, 539 |
| Packets | 8.2-8.3 | 7.7-7.9 | 6.6-6.7 |
| Before rounds, 1,000/s, on a busy machine: us; packets | 251; 7.9 | 235, 224; 5.9, 5.4 | 215; 5.1 |

The next table is from the model of the package's tests, **not from real processes**. It has three zones and shards of 1 GiB. A node
receives 100 MiB/s and sends two such snapshots at once, so a real sender's link or disk may make few sets slower than this.

| 24 nodes, 130 shards, each step after the last | Many | **Two** | One |
|---|---|---|---|
| New: mean peers | 14.6 | 4.0 | 2.0 |
| A node dies: peers; seconds of repair | 14.3; 41 | 5.0; 51 | 3.0; 41 |
| It is replaced: peers; moves | 14.9; 15 | 5.0; 18 | 3.0; 18 |
| Three nodes join | 13.9; 43 | 5.8; 46 | 4.6; 47 |
| 24 more join | 12.0; 194 | 7.3; 212 | 7.5; 226 |
| 99 nodes, 1,000 shards: peers; seconds of one node's repair | 40; 52 | 3.9; 72 | 2.0; 83 |
| 20 new nodes in zones of 7, 7 and 6: peers | 12.8 | 7.8 | 5.1 |

## Decision

Two sets. They save 9% of the CPU and 11% of the packets, for a repair that is 25 to 40% longer in the model. A second failure
during it hits a shared shard about a quarter as often on 24 nodes, but then hits more of them.

One set saves twice that, but a hot shard's three nodes then hold every voter of all their other shards, so relief cannot take
any leader off them without a copy. With two, it can for about half. With one, a dead node's leaders also fall on only two nodes.
**That is an argument, not a measurement:** the surge was not run with the three options side by side.

On six one-core nodes with 21 shards and a disk, two alternating pairs on a busy machine showed no gain: 112 and 82 us with two sets,
and 103 and 91 with one. So two stay.

## How targets are chosen

There is no table of sets to store or to repair. A link that k shards use costs each of them 1/k. Among the nodes that are as
diverse as the emptiest, have a free slot, and hold at most one more replica, the cheapest wins. Balance starts the moves that
save the most first. Nothing depends on the number of voters. No rule moves a replica for this cost alone, so the argument for
termination is unchanged, and an upgraded cluster copies nothing. It also gains only as its replicas move for other reasons.

## Wrong guesses

- **That ordering balance's moves was free.** It emptied one donor, which then took replicas from others: 54 moves instead of 43 for
  three new nodes. The rule for bytes now has the guard of that for counts: only a node at or above its zone's mean gives.
- **That a surplus of one cannot add up.** With two zones it did, and balance moved a replica of a new cluster. At `cluster init`
  it now counts from the emptiest node of all. Machines of unequal sizes can still cause a move of an empty shard.
- **That the new placement had broken the reports during a zone's repair.** That test's network reordered two messages of one
  connection. Of 30 seeds, 14 failed with the old placement, 6 with the new, and none once the model kept the order.

## Not done

- Relief and the rule for disk space ignore peers, so each on-sale adds some.
- Idle shards count as links, although they send nothing.
