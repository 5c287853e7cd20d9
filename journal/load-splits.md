# Who splits a shard, when, and where

## Problem

A leader used to decide alone, from refusals and latency, and always cut in two at the median request. That erred in four ways:

- It could not know whether a split would help. A full cluster, or three nodes whose disks each write everything, kept splitting.
- A slow node looked like an overloaded one.
- Reads and large values counted as small writes, so a shard saturated by scans never split.
- The median of ascending keys leaves all load on one child, which then splits again for ever.

[relief.md](relief.md#latest-results) has the measured times.

## Decisions

### One signal for each resource: the wait for it

`internal/flow/signals` names the resource that has been saturated for a second. Utilization does not show overload, because batches grow with the load. It only separates a resource that the node's own work saturates from one that is slow.

The signals are not independent, which the first version ignored. On 282 machines that lacked CPU, placement began 45 actions for a "saturated disk": flushes fall behind without a core, and every measured wait includes one for a core. The CPU now takes precedence where the cores are full.

### Placement decides, and the leader chooses the keys

Only placement sees whether there is room. It takes the work that a node served when it saturated as that node's capacity. A shard that needs 60% of it splits into children of 25%, rounded up to a multiple of three so that the old voters lead equal shares at once.

The price is that load splits need the system shard, and about 0.25 s for the report. Splits by size stay with the leader.

### An overload outlasts its signal

Saturation ends just below capacity, where latency is still poor and the backlog never drains. So relief continues to 55% of the estimated capacity, or 1.15 times the mean.

The voters of a saturated node inherit its capacity, since a split gives them as much work. That caused a cascade once: an old node stayed saturated with little work, its estimate decayed, and its peers, with that estimate, split six healthy shards within 5 s. Now only a node far above the mean passes on its estimate, and an inherited one causes no split.

### No split for ever

Children may split 1.5 s after their parent. If they need to within 5 s more, the delay doubles. In the model, load that jumps to the newest shard each 15 s gets all 40 splits in ten minutes; load that jumps each second gets at most 10.

### Keys

The leader samples requests in proportion to their cost. Before it cuts at quantiles, it cuts around what quantiles divide badly: a hot partition, the growing end of sequential keys, and a large range without load, which no move of a hot child should copy. If no cut separates a tenth of the load, it declines.

On nine one-core nodes, three runs each:

| Mix | Rate | Result |
|---|---|---|
| `seat-map-readers` | 6,000/s | Splits; p50 falls from 18 to 46 ms to about 3 ms |
| `sell-out` | 170,000/s | Relieved after 6, 6 and 19 s; 3 to 5 splits follow the load |
| `orders-and-seats` | 250,000/s | One or two splits, then none. Not relieved |
| `hot-counter` | 300,000/s | The same |

After [relief became faster](relief.md#the-timeline-of-a-relief), the mixes ran again, on a machine that other jobs kept at a load average of 100 to 200. One core's throughput varied threefold there, so these runs do not compare with the first.

| Mix | Rate | Result |
|---|---|---|
| `orders-and-seats` | 200,000 to 220,000/s; unsplit, about 135,000/s | No request failed. One run was relieved after 8 s. Two served the full rate from 7 and 9 s, but still had a backlog after 15 and 19 s |
| `hot-counter` | 300,000 to 330,000/s | The counter gets its own shard, alone on its leader's node, and fills that core at about 260,000/s. No split divides a partition, and the events say so every 3 s |
| `sell-out` | 170,000 to 220,000/s | **Poor.** In five runs the backlog lasted from 16 s to over 31 s, and up to 336,000 requests failed |

The hot range of `sell-out` slides into the large idle child every 5 to 7 s, and each time needs a new relief. Cutting that child ahead of the load would avoid this, and is not built.

### Even load causes no action

A token bucket limits the whole cluster to 32 commands a second, plus one for each four nodes with headroom. A model of 1,950 nodes with 10% noise then looked quiet. Real clusters were not:

| Observation | Cause | Change |
|---|---|---|
| 86 actions in 3 minutes on 24 evenly overloaded machines | Probably unsteady served rates: with 60% noise, the model even split shards | Where over three quarters of the nodes are saturated, relief begins at 2.5 times the mean, not 1.25 |
| 1,050 actions for balance on 282 machines, as an even load ended | Probably balance by bytes, on shards of a few MiB | It ignores differences below 256 MiB |

### A split can prolong a collapse

At 120,000 writes/s on nine machines, one run of three collapsed for minutes. A follower lagged, both shards were led by one node, and each split into twelve because that node served so little. Every transfer then failed, and eight more splits followed. Since then:

- A shard counts for at most 2.25 times its share of its node's work.
- Children do not split while transfers or moves of their siblings fail, or are still leaving their node.
- Beside a slow or dead follower, a lack of CPU splits only a node's sole busy shard, and only in three. A ban would let one slow node block relief for ever.
- A follower that has lagged for 3 s counts as slow.
- A split that brought no relief is not repeated for 30 s, and that delay doubles.

With local processes at about twice their capacity and one follower paused, automation made one split and no request failed. With automation frozen, 2.5 million failed. The run on nine machines was not repeated.
