# The timeline of a surge

## Problem

After [saturated-cores.md](saturated-cores.md), a surge to 60,000 writes/s still often misses its worst second of 1 s, and fails requests if its leader is killed.
[The last part](#where-the-cores-went) changed that. The load is that of `bench/fleet/surge.sh`. Unless noted, each figure is one run of 7 to 17 s, on 28 cores of a virtual machine whose host took
1 to 7 of the nodes' and drivers' cores, with a shared disk. No run had a violation.

## Where the time goes

From an execution trace of the leader, the nodes' logs, and the drivers' latencies in steps of 0.1 s.

| Seconds | Step | Finding |
|---|---|---|
| 0 to 0.4 | Detection | The leader's core is full from the first 0.1 s |
| to 0.6 | Keys, IDs and the begin entry | |
| to 1.3 | The cut | **The preload of 2 GiB leaves 1,820 tables**, of about 1 MB. Each is linked and then opened, probably for Pebble's statistics. System calls held the processor for up to 42% of the time, against 8% before; directory syncs took 1 to 2 ms each |
| to 1.6 or 1.8 | The children start | They serve no more than the parent did, and then 120,000 to 190,000/s. Not traced |
| 4 to 15 | Moves that only add headroom | In two runs, goodput fell to 37,000 and 40,000/s during them, and the worst second was 3 s. In the one that recorded the cores, all nodes and drivers slowed together, as the host took up to 4 cores |

With the leader killed at 1 s, its successor was elected 0.2 s later in one run, and 0.6 s in the other. Two nodes then serve less than 60,000/s, so the backlog lasts until moves have ended.

## Changes

| Change | Without | With | Result |
|---|---|---|---|
| Placement suspects a node to which the busy leaders have lost their connections | The first three moves, 3 s after the kill, replaced a *live* voter; one did not end. 178,403 requests failed, and goodput was 40,000/s after 15 s | They began after 2.5 s, replaced the dead voter, and took 3 to 4 s. 108,090 failed, and goodput was about 60,000/s from 7 s on | Kept |
| Directory syncs release the processor | Begin to cutover, 0.69 s | 0.72 and 0.80 s | No gain shown; not kept |
| A fourfold demand ends the load window at once, and the next reads the CPU anew | The split command at 0.4 and 0.3 s | 0.3 s four times; 0.5 and 0.8 s | No gain shown; not kept |

With all three, three surges of 45 s on an otherwise idle machine failed no request. Their worst seconds were 3,047, 1,458 and 1,253 ms, and 528, 295 and 236 ms on the other shards.
No run without the changes alternated with them.

`SenderQueue.Push` puts first only the requests that are older than its head, so at a cutover others can wait twice. A merge by arrival, together with the two changes
that were not kept, alternated with 7cb2515 on that machine, in surges of 4 s. The medians lie within the spread of the runs without them.

| Worst second, ms | The sale | Other shards |
|---|---|---|
| 7cb2515 | 799, 1,417, 946 | 210, 295, 226 |
| With the three changes | 1,032, 934, 893 | 199, 184, 210 |

**Wrong guess:** that the children share many tables of the state row. Only 16 tables were under 64 KB.

`TestSurgeOnBusyClusterFailsNoRequest` with its first load and floor passed three runs of three, but with worst seconds of 4.3, 3.3 and 1.3 s. Gateways refuse after 3 s, so that is no margin.

## 9d9bc6a against 5be4dd3

Three alternating runs of the whole script on a machine that ran nothing else. No request failed, and every run missed a limit. Its processors waited 16 to 215 s for the host's in a run.

| Commit | Sale's worst second, ms | Other shards', ms | us a write before the surge |
|---|---|---|---|
| 5be4dd3 | 1,671, 905, 1,286 | 389, 385, 373 | 93, 89, 94 |
| 9d9bc6a | 1,540, 1,147, 1,688 | 307, 424, 465 | 91, 99, 93 |

## Where the cores went

These runs add `perf record -g` on the nodes' cores, and the drivers' counts in steps of 0.1 s. Each figure is **one run** of 16 s on 28 cores, with a disk that others shared, unless noted.

The unsplit leader now served 57,000/s by itself. **Relief caused the backlog**: goodput was 26,000 to 34,000/s for a second from the split's begin, and then about 65,000/s on three full cores.

| Finding | Evidence | Change |
|---|---|---|
| The cut took 36% of the leader's core for 0.6 to 0.9 s, while its followers were 50 to 70% busy | Links 6%, the rest of the checkpoints 8%, six opens of the whole manifest 9%, table statistics 12% | The leader cuts after the cutover, and its followers lead the children |
| Page faults took 27% of the followers' cores after the cutover | The live heap grew by 45 MB/s, and the goal by twice that. A first touch cost 0.7 ms a MB, or 2.5 in huge pages | A busy node's goal moves by 5 MB/s at most. Not measured alone |
| Flushes took 8% after the cutover, and samples of garbage 5%. Compactions took 12% from 10 s on, and 17% on a move's target | | They wait while the cores are busy |
| The slowest requests waited three times the mean | 1,686 against 471 ms | The queue is in order of arrival. A moved backlog starts with a quarter of the initial credit, which was 18,000 requests for each new leader |
| With the leader killed, relief did nothing for 8 s on two full cores. A dip then made its moves urgent, and they deepened it to 27,000/s | | A saturated node replaces the silent voter. Moves are urgent from a demand of 1.25 times what is served |
| At 150,000/s some requests took 9.5 s, when the mean was 1.7 s | Children that had not moved yet had a queue of over 3 s. Its head was refused, and each retry started at the tail. The client's own queue, our first suspect, was not examined | A request waits 5 s for credit |

| Build | Surge | Failed | Worst second: sale; others, ms | Lowest second |
|---|---|---|---|---|
| eb181ec | 60,000/s | 0 | 1,556; 561 | 41,000 |
| Deferred flushes and compactions, the ordered queue, less initial credit, and the two changes that were not kept above | 60,000/s | 0 | 762; 142 | 45,000 |
| | The leader killed | 0 | 1,278; 262 | 35,000 |
| And the steady heap goal. Urgency by the node's capacity | 150,000/s, 2,000 clients | 708,275 | 7,340; 279 | 26,000 |
| And the deferred cut. Urgency by the led shards' demand | the same | 13,436 | 7,668; 237 | 50,000 |
| And 5 s for credit, and two urgent snapshots from one core | the same | 174 | 6,423; 692 | 45,000 |

Main also got cheaper writes between these runs. On an idle machine with 5,000 clients, the last build failed 70,598 and 125,989 requests, and the one before it 579,516 in the run between those, which the host delayed twice as much.
[docs/performance.md](../docs/performance.md#a-surge-on-a-busy-cluster) has that series.

### Failures and wrong guesses

- **Yields in Pebble's loading of table statistics**, through the file system's `Open`: 10.2% of the cores against 11.7%. Credits leave gaps in which the loader runs anyway. Not kept.
- **Urgency by the node's capacity.** That is a peak, and counts a follower's work. Two of three sources got paced moves, which took 8 and 13 s instead of 2.
- **A larger range of huge pages.** Not built: a first touch of them cost more than that of small pages.
- **Merging the preload's 1,820 tables.** Not built: a shard of 25 GB has about as many.

### On separate machines

After the loss of a zone, relief moved replicas between saturated nodes, and transferred leaderships to dead ones. Balance ran beside it, and refilled the nodes that it had relieved.
Each of those now has a rule, and a test in placement's model. None has run on those machines.

### What remains

[moves-from-saturated-nodes.md](moves-from-saturated-nodes.md) continues from here.

- Other shards that have the hot shard's three voters cannot shed their leaders, and have a p99 of 100 to 270 ms while those cores are full.
- A paced move from a full core takes 5 to 16 s, and cannot become urgent later.
- At 150,000/s, each of nine leaders must move, at 2 to 4 s for each wave. Gateways then take 60 to 70% of every other core.
- `TestSurgeOnBusyClusterFailsNoRequest` keeps its milder load. Its first one, 1.4 times the capacity, is now 111,000 to 131,000/s, and its six cores served 96,000 to 109,000/s in all. Two runs of three passed, and one failed 69,659 requests.
- Its milder load is no longer mild: cheaper writes raised it to 87,000 to 109,000/s. Three runs at 501d8cf passed, with worst seconds of 422, 1,573 and 3,949 ms. The last served 70,000 to 81,000/s for several seconds; that was not traced.
