# Moves from saturated nodes

## Problem

[surge-timeline.md](surge-timeline.md) left a surge of three times a node's capacity with a backlog of 13 s, and 71,000 to 126,000 failed requests. On separate machines, a saturated node took 5.5 s to send a child of 1 MB.
The load is `SALE_RATE=150000 bench/fleet/surge.sh`. Unless noted, a figure is **one run** on 28 reserved cores of a busy virtual machine. No run had a violation.

## Where the seconds went

| Seconds | Step | Writes served, thousands a second |
|---|---|---|
| to 0.4 | Detection | 63 |
| to 1.2 | The cut into nine. The leader deferred its own, and so led no child and idled for 20 to 60% | 56 |
| 1.3 to 4.6 | Five moves: 2.3 s for each snapshot of 230 MB, and 1 s for its catch-up and swap | 44 to 121 |
| 4.3 to 9.7 | The other four, since a source sent two at a time. Two quiet shards' moves took such slots too. **These children's requests were the 11,981 that failed** | 141 to 225 |
| to 13 | The drain. Nodes and drivers were 85 to 100% busy | about 200 |

The cluster serves about 220,000/s, so it drains 70,000/s at most. A backlog that is gone by 10 s must therefore stay below about 380,000, and all leaders must have moved by 4.5 s. A snapshot costs its sender 1.2 core-seconds a GiB, so each of the three needs 0.85 s of its core.

**A snapshot had 9 to 22% of that core.** An execution trace of a source showed why. The step queue skips its yield for an urgent move, but the code below it yielded anyway, and each yield waits for a turn of the requests:

- The choice between copying and rewriting sampled 64 rows, with a yield for each sample and each uncached read. That took 1.8 s of a trace of 2 s, whatever the shard's size.
- Each read of a table's metadata or last block that missed the page cache yielded.
- tmpfs cannot tell a miss from a hit, so there every read yielded or was direct, and a direct read gives up the processor.

## Changes

| Change | Without | With |
|---|---|---|
| On busy cores a stream uses the last periodic sample of garbage, and its reads never yield the core | 370 MB from a saturated core, on tmpfs: urgent 5.5 s, paced 9.6 s | 2.7 s; 5.3 s |
| No direct reads where a miss cannot be told | | Not measured alone. With all changes, nine children of 2 GiB left three saturated cores in 2.0 s |
| All urgent moves start at once | Two waves | One. Before the first row, and on a disk that others saturated, it was worse: 410,134 failed |
| Quiet shards wait for the running moves of far denser ones | Four of the first 13 moves were of quiet shards; three of 12 on separate machines | None, in placement's model |
| Moves are urgent from a demand of 1.1 times what is served, not 1.25 | Three nodes served 125,000 of 150,000/s, and their paced moves of 700 MB took 15 to 19 s | Not measured alone |
| A shard splits if its leader needs 60% of the capacity that the node's peers showed | With four sales on separate machines, one leader moved 17 quiet shards away, and its sale split 24 s later | At once, in the model |
| A machine without headroom sends one snapshot for repair or balance, and receives one | After the loss of a zone, about 20 repairs ran at once, and 289,000 requests failed | Shown only in the model |
| A paced snapshot's window starts at 0.5 MiB, not 4 | See below | |

### Wrong guesses

- **That the size of a job limited the stream**, since each waits for a turn. Rounds of 16 MiB and reads of 12 MiB were built in 37987dc9's series, and removed. Once nothing else yielded, the nine snapshots ended after 2.0 s with the old sizes, and after 2.0 to 3.5 s with larger ones, with or without a yield every 12 or 20 ms. The lowest second fell from 52,000 to between 15,000 and 37,000 writes. Those runs had nine nodes, 16 clients at 250,000/s, and a saturated driver.
- **That a lagging voter had narrowed two splits to three and six children.** The first version of the split on an inferred capacity had: it let a *follower* ask, by its own smaller share. On an idle machine that build failed 826,379, 256,227 and 419,573 requests, and never drained: six children of 25,000/s saturate their new leaders, which are also gateways. The start commit had failed 347,370 and 803,621 on such a machine, and 11,981 in the timeline above.
- **That the socket's buffer limited it.** Accepted connections keep only 256 KB unsent. The trace showed 4 to 80 ms of such waits in 2 s.
- **That balance should wait ten minutes after a relief.** It would only have postponed the burst below.

## Results

With every change, on tmpfs, since others saturated the disk. Each run split into nine.

| Cores that the host took | Cutover, s | The leaders' moves, s | Thousands served in each second | Failed |
|---|---|---|---|---|
| up to 0.5 | 1.4 | 2.1 to 3.3 | 26 52 51 55 205 308 281 176 146 | 0 |
| 1 to 6 | 1.7 | 2.5 to 3.9 | 46 41 42 26 98 218 292 282 213 176 | 0 |
| 7 to 13 at first | 2.0 | 3.5 to 5.4 | 14 14 46 30 28 39 146 266 215 187 | 227,703 |

**The floor of 80% is missed.** In the first second the unsplit leader itself serves little, and then cuts. Later, nothing bounds the urgent snapshots' share of the core: 55% would keep the floor. A yield every 12 or 20 ms did not achieve that.
**Not run: this build on a disk.** The runs at 60,000/s in [docs/performance.md](../docs/performance.md#a-surge-on-a-busy-cluster) had one, but still had the follower's split described above.

## The deferred cut

[It triggered in one run of five](audit-of-deferred-cuts-and-placement.md). It required the leader's last sample to be 90% busy, and each follower's to be 15 points lower. Followers are also gateways, and were 65 to 88% busy, and all three readings lag by up to 0.5 s. So by reading, the outcome depended on their phase. It ignored the demand.

Surges of 5 s to 60,000/s, on an otherwise idle machine:

| The leader's cut | Worst second, ms | Lowest second after the first, thousands |
|---|---|---|
| Deferred | 379, 387 | 59, 58 |
| Not deferred | 489, 733, 745, 778 | 47, 59, 46, 56 |

**So it pays where two leaders can serve the demand**, and it is much of why the worst second varied. At 150,000/s it leaves a third of the capacity unused for seconds. It is now deferred if the leader lacks cores, its followers are under 85% busy, and the demand is at most 1.5 times what it serves.

The other cause of variation is the leader's first half second. It served 21,000 to 78,000/s of 150,000 in runs of one build or the next. In the slowest, 21% of its core cleared new pages, for which the host must first find memory.

## A snapshot on a slow link

`TestOverloadEndsAndPlacementComesToRest/saturated_network` failed one seed of 12. After the relief, balance moved a child, and its snapshot of 2.1 MB fitted in the first window. Writes then waited 0.4 s behind it on a link of 5.5 MB/s. With the smaller window, 24 seeds of 24 pass.

## A snapshot to a saturated disk

With disks of 2.5 MiB/s, 15 of 35 snapshots timed out, most after their last byte was sent, and began again. The receiver writes on the queue that also sends its messages, so a write of 5 s made it seem dead.
It now answers the sender's repeated offers while a task runs. The leader still gives up a move without progress after two minutes.

A shard of 512 MiB on such disks stands for 25 GB at 125 MiB/s. With 21 nodes and 12,000 writes/s, its backlog then ended after 80, 120 and 150 s. The last two relapsed once before that, which was not traced. A first wave of moves takes 25 to 45 s at the targets' full bandwidth, and the followers need a second.
**Failed set-ups:** 12 nodes at 15,000/s lack the bandwidth in all, and on cores that others saturate, placement finds no target.

## What remains

- LOAD-13 showed in one run of 28, at 2.09 s; the others paused for 0.4 to 1.8 s. Three nodes and the driver share three full cores there. It was not traced.
- LOAD-11 needs separate machines, and was not run.
- `TestSurgeOnBusyClusterFailsNoRequest` keeps its load of 0.9 times what 16 clients get, which fails on 7502f6a. Its first load is about all that its six cores serve, so restoring it needs more nodes and a series of runs. Two runs passed, with worst seconds of 1,012 and 319 ms; two before these changes had 2,245 and 2,802.
- A paced move still cannot become urgent, and a child cannot split while relief moves it.
