# The CPU that a node really has

A model did this work. It fixes [LOAD-39](bug-load-39-starved-voter-leads.md).

## Problem

Splits, hand-overs and placement took all cores for equal. On the fleet, hosts take 2 to 2.8 of a machine's 4 cores, for seconds or for a whole run, and on noisy hosts from 7 to 10 of 24 machines at once. Nearly every failed request of two runs belonged to a shard whose majority needed such a node.

## The estimate

`signals.CoreUsage` divides the cores' time into the process's own, idle, stolen and the rest, with a half-life of 1 s. The question is what the process *could* get.

| Option | Why not |
|---|---|
| Own plus idle time | The tunnel and the steal grow with a node's own packets. A leader would look smaller than its followers, and leadership would circle. On paper only |
| The same, on cores that a competitor fills | It is then just what the node uses. With three such voters, the leader looks three times as large as its followers, and keeps every child. On paper only |
| Own time over the cores' busy time | Independent of the load behind a tunnel, but zero for an idle node beside any noise. On paper only |
| Running over runnable time, from each thread's `schedstat` | A file for each thread. As a floor, in a replay of the fleet's counters, it marked exactly the same nodes |
| **Own time, plus the part of the idle time that the node would keep; at least a quarter of what is not stolen** | Kept. Up to twice the node's own time counts as induced by it, and shares the idle time |

Estimates count as equal within a factor of 1.6. More precision has no use: following costs a third of leading, so the best share for a voter with half the CPU of two others is already zero.

**Wrong guess:** that a process's CPU time excludes steal. A node with 2.3 cores stolen showed 1.18 cores of its own, of 1.35 busy ones, where others had 0.55 of theirs. Steal above a quarter therefore discounts it. Replayed on two runs' counters, as the share of seconds in which a node was marked:

| Node; seconds | Without the discount | With it |
|---|---|---|
| 2.3 cores stolen; 120-200 | 86% | 96% |
| The same, in a saturated cluster; 246-296 | 32% | 94% |
| Two busy loops on each core; 22-296 | 100% | 100% |
| The next most marked node; 246-296 | 0% | 6%; 18% |

Placement compares each node with the upper quartile. The median marked about as many (9 of 24 against 10), and fails when two of three are starved.

## What uses it

| Decision | Rule |
|---|---|
| A split's leaders | Each child goes to the voter with the lowest resulting utilization. A follower counts as 0.4 of a leader: with a third, a voter with 0.9 cores beside one with 2.0 led a child for 4 s on the fleet, probably for a gain of 1%. The cutover does not wait for a starved follower, and no cut is deferred for one |
| A hand-over | Successors with clearly less CPU are skipped. A leader that uses up its share yields to a voter with clearly more |
| Relief | Work is divided by the node's share. A starved node whose tasks wait counts as saturated, since its own detector wants 15% of the cores |
| Targets | Relief and balance skip a starved node, and repair takes it last |
| A dead voter | A hot shard that needs a starved follower replaces it at once. Before, the only healthy voter moved its *own* replica, and left the children with a new, a starved and a dead voter for 30 s |
| Credits | See [SURGE-7](bug-surge-7-starved-voters.md) |

**Choosing leaders was not enough.** With only the split's rule, the script of LOAD-39 still failed 692,732 requests: 2 s after the unfreeze, placement gave two children to the starved voter, which had the least work.

## Churn

**The first rules for placement caused more churn than they removed.** On noisy hosts, two runs had 170 to 250 changes of leader and 45 to 60 moves for a saturated CPU, a third of them with no request at risk. Five nodes were marked at once, and one peer got 12 of their leaders and became the next to need relief. Every quiet shard also counted as hot, because it was a tenth of a starved node's capacity. Now a quiet shard's leader leaves after 10 s, and fills no target beyond 1.15 times the mean, and that mean is weighted by the nodes' shares.

Balance had two causes of its own. A preload fills shards one after another, and 41 and 65 moves evened out bytes that were about to change; that now waits for bulk loads. And a node got its leaders back within seconds of each recovery; that now takes a minute. With both, and the first rules, the preloads had 11 and 14 moves for balance, with shards of half the size.

The slow verdicts at round trips of 41 to 82 ms looked false, but in the cases that we compared with the counters, those nodes were starved.

## A move that kept a shard whole

**Moving a starved follower caused a regression.** In one run with a competing process, relief began to copy a sale's whole 2 GiB off two starved followers, just as the surge began. A move for relief forbade a split, and a snapshot's source does not count as overloaded, so the shard stayed whole for 55 s. Such a move now yields to the split, and hides no demand of 1.25 times what is served (`TestHotShardSplitsAlthoughItsStarvedFollowersAreMoving`). Ignoring a snapshot's load for every moving shard failed `TestOverloadEndsAndNothingOscillates`.

## Sooner decisions

| Observation on the fleet | Change | Effect |
|---|---|---|
| The split began 1.5 to 1.7 s into the surge, since the fast detector wanted 75% of the cores for the process alone | Busy cores suffice, if the process has 35% | 0.5 s in the next run |
| Writes waited 0.5 to 1.1 s in gateways for 13 s, with demand equal to service, and nothing was saturated | A mean wait for credit of 250 ms is a backlog | Unit test |
| The dead node had also led the system shard, whose new leader waited 4 s for its report | Relief alone may run after 1 s, once most nodes have reported | In the directory's model, under 3 s from the death |
| After a voter lost power, its children's moves began 2.4 to 3.4 s after the cutover, in four runs of four. By reading, they waited for the backlog to drain, since that voter counted as connected | A voter that is silent for 1 s is disconnected, and then no drain is awaited | 0.2 to 0.7 s on the fleet |

## Failed: moves onto busy gateways

On six one-core nodes at 120,000 writes/s, the three other nodes are saturated as gateways, and relief finds few targets. We let hot shards with a growing backlog move there. Three alternating pairs of 14 s; the driver was saturated too, and the second build also had the wait for credit as a signal:

| | Snapshots | Failed | Worst second's p99, s |
|---|---|---|---|
| Without | 3; 6; 4 | 0; 0; 0 | 6.8; 9.2; 3.9 |
| With | 9; 8; 6 | 145,305; 24,587; 0 | 10.3; 10.2; 6.2 |

A cluster without idle CPU gains nothing from a copy, so this was removed.

## Where that leaves the surge

With these changes and others of the same day, the fleet's default run failed no request, and the sale's p99 was under 1 s after 8 s. With a competing process, three runs of the surge on quiet hosts failed none, but **the whole job failed 546,350**. Its only healthy voter had a cold cache, and its disk served both the rows and all copies, which took up to 24 s. In two of the quiet runs, the leader served the sale unsplit until it died, and the p99 then stayed at 1 to 7 s for the last 16 s. So the target of 16 s is missed with a competitor.

## Not done

- Just after a zone's loss, relief still sends transfers to its nodes, which fail after 2 s and hold no write.
- Voters that are all starved still hand over now and then, since the floor of a quarter looks like spare CPU. Refusing that would keep a throttled leader on a crowded machine.
- A slow node hands over all its shards, also those whose other voters are as starved. On 160 one-core machines, one such voter so came to lead 15.
- A slow node that finds its successor lossy can campaign against it and hand back, three times in 4 s in one preload.
- After a zone's return, relief now prefers the target that separates a shard's voters. Moving a voter without a conflict to that zone stays allowed: the other order also takes two moves.
