# Time to relief

## Problem

At 1.5 times the unsplit capacity, p99 should be back under 25 ms within 10 s if CPU-bound, and within 60 s if disk-bound. [placement.md](placement.md) could show neither.

[The first attempts](#first-attempts) failed on both. [The redesign](#redesign) follows them, and then [the runs against a searched capacity](#against-a-searched-capacity). All of those describe an earlier mechanism. The present one splits into [many children](#many-children-side-by-side), and [its timeline](#the-timeline-of-a-relief) has its figures on an idle cluster. [busy-cluster-relief.md](busy-cluster-relief.md) continues from there.

## First attempts

These runs are `splitkv bench onsale --no-split --request-timeout 1s --surge-at 2s` on 12 or 16 cores of a shared virtual machine. Other jobs saturated the remaining cores, and the hypervisor took up to 10% of all CPU time. The shared disk was noisy too, so data was on tmpfs, where an fsync is free. Every run passed the checker.

### One change: pressure extends to peers

After a split, the two leaders' nodes have equal work, but their readings differ. The second leader's CPU rises only at the cutover, and then had to last 2 s. Storage pressure depends on where each node is in its cycle of flushes: in one run the second move began 10 s late, and left the node that led neither child. A node's pressure now extends to peers with about as much work. Decisions still depend on work alone, so the argument against oscillation stands.

CPU-bound, 165,000/s, alternating runs:

| Seconds | Before | After |
|---|---|---|
| From the first move's start to the second's | 2.5, 2.3, 2.0 | 0, 0, 0 |
| From the split's begin until both moves end | 7.0, 7.2, 5.8 | 5.0, 4.9, 4.4 |
| From the surge to the last failed request | 3, 7, 7 | 4, 3, 6 |

### CPU-bound: p99 not met

`--local-nodes 5 --cores-per-node 2 --shard-size 128MiB`. Offered 125,000/s, the frozen shard applied 94,000, 115,000 and 122,000/s, so 165,000/s is about 1.5 times its throughput. The split begins about 2 s after the surge and takes under 1 s, the moves begin 1.2 s later and take 3 s, and the whole rate is then served.

p99 stayed at 60 to 210 ms. This setup cannot show 25 ms: an unsplit shard at only 50,000/s had 26 to 122 ms in each second, and the driver, with two cores left, was itself 58 to 252 ms late at p99. Unpinned nodes at 60,000/s had 6 to 12 ms in most quiet seconds. We suspect that a flush and a compaction or collection occupy both cores, but did not trace it. The measurement needs separate machines with more cores.

### Disk-bound: met in two runs of three at 100 MB/s, missed at 50 MB/s

`--local-nodes 6 --shard-size 2GiB --share-preload --disk-throttle B`.

Capacity depends on the length of the run, because compaction starts only after ten flushes. At 100 MB/s, 110,000/s was held for 40 s; 135,000/s was held for 26 s, and then 105,000/s were applied. At 50 MB/s, 55,000/s of 60,000/s were applied over a minute. Longer runs would give less.

| B | Offered | Split began | Both moves ended | Last failed request | p99 of each second afterwards |
|---|---|---|---|---|---|
| 100 MB/s | 165,000/s | 3 s | 30 s | 32 s | 17 to 35 ms from 34 s |
| 100 MB/s | 165,000/s | 2 s | 30 s | 5 s | 11 to 19 ms from 30 s |
| 100 MB/s | 165,000/s | 17 s | 64 s | still failing at 55 s | not reached |
| 50 MB/s | 82,000/s | 32 s | one at 104 s | still failing at 95 s | not reached |

Times count from the surge, to within a second or two.

The two fast runs were lucky: a stall in the first seconds started the split before any compaction ran. In the slow ones the disk kept up until the first compaction took half of the bandwidth that the log leaves. By then the shard had grown, and every flush that the split and the checkpoint wait for ran at half speed:

| Step | Fast runs | Slow run | 50 MB/s |
|---|---|---|---|
| Split | 1.4, 1.1 s | 4.7 s | 8.9 s |
| Checkpoint and copy | 13 to 14 s, 1.2 GB | 28 to 30 s, 1.5 GB | 42 to 48 s, 1.4 to 1.6 GB |
| Catch-up | 9 to 10 s | 11 to 12 s | 20 s and more |

Two changes follow, both built in the redesign:

- Let flushes go before compactions while read amplification is healthy. The 82,000/s run had 32 s without a refusal, and that would last through the move.
- Catch up with a second round of files. A replayed log is written twice, to the log and in a flush.

### `time_to_relief_seconds` misled here

It ended at the first 3 s within the limit. A disk-bound overload can start late, and comes in cycles with calm gaps of 4 s. The field read 40.9, 15.4, 8.6 and 17.3 s for the four runs above, and so was best for a run that failed. It now also requires the rest of the run to be within the limit.

## Redesign

These runs are on separate virtual machines: six nodes and a driver, a round trip of 3 ms, 2 or 4 connections, and hosts that often stole a tenth of the CPU or more. The preload was written as files and held in the page cache. Rows are single runs unless they list several. Most skipped the final scan; every answer was checked, and none was wrong. (The first trials reported violations because the driver had not been told of the preload; no figure here is from them.)

### The first wrong guess: the offered rate

The first attempts offered 1.5 times the *throughput*. Capacity is the rate at a p99 of 25 ms, which is far lower on small nodes. Noise puts some second of every run over the limit here, so capacity is taken over the whole run:

| Setup | Held, p99 | Not held | Offered |
|---|---|---|---|
| Nodes pinned to 2 cores, 256 MiB | 45,000/s, 24.7 ms | 50,000/s, 28 ms; also 35,000/s once, 52 ms | 67,500/s |
| 40 MiB/s disks, 2 GiB | 52,000/s for 330 s, 21 ms; 55,000/s for 120 s, 24.8 ms | 60,000/s: refusals after 313 s | 78,000/s |
| 50 MiB/s disks, 2 GiB | 65,000/s for 330 s, 23 ms | not searched | 97,500/s |

At 67,500/s the CPU-bound leader refuses nothing and uses 55% of its cores, so the old rules never split it. Hence the latency rule in `replica/saturation.go`.

| Latency rule | Result |
|---|---|
| 2% of writes over 20 ms plus two commits, in 3 of 6 windows, at 40% utilization | Missed 60,000/s, 65,000/s and 75,000/s once each. It adds the round trip to a limit that the client's own round trip already uses up |
| 1% over the larger of 20 ms and four commits, in 3 of 8 | Split within 3 s in three runs, but also at a third of a disk's capacity, on network noise |
| The same, at 50% of the CPU or 80% of the disk | Kept. One run at 300,000/s on 8 cores had no automatic split under the previous row's rule |

### What is physically necessary

A child of S = 1.05 GB must be written once to its new disk, and so must each row that arrives meanwhile: F = 9 MB/s as files at 78,000/s, or 24 MB/s as log and flush. At B = 42 MB/s, S / (B - F) is 32 s with files and 58 s with the log. The sender's disk is overloaded by definition, so nothing may wait for it.

### Steps

Seconds from the surge until both moves had ended. Steps are cumulative, other changes to storage landed between them, and rates differ, so only adjacent rows of one setup compare.

| Step | 40 MiB/s | 50 MiB/s | What the run showed |
|---|---|---|---|
| Before | 94 at 78,000/s | | Split at 9 s, 7 s long. Copy 40 s, log replay 34 s. Still refusing at 96 s |
| [Disk scheduler](disk-scheduling.md), and its utilization starts the split | | 66 at 65,000/s | Replay took 15 and 22 s, and read the log at the cap |
| Rounds of files, the first without a flush; no compaction during a move | never at 75,000/s | 55 at 85,000/s | At 40 MiB/s leaders gave up their terms, and each new one began the copy again |
| Log release seals once; followers keep their log; the outgoing replica defers flushes | over 78 at 90,000/s | 73 at 100,000/s | The sender was 300 MB behind with its flushes, so files were 30 s old, and replay took 20 s |
| The last round carries the memory tables | 65 at 90,000/s; 63 to 68 at 78,000/s (four runs) | 37 at 100,000/s | 14 s passed before a move began |
| An early first flush measures the disk | 47 to 55 at 78,000/s (six runs) | 39 to 54 at 97,500/s (four runs) | The split begins at 2.5 s instead of 7 |

The early rows' times are accurate to about 3 s. One group of machines with a stolen core and a slow link took 64 and 82 s after the last step.

Between the last rows, a split on a saturated disk took 73 s. Replay waited for table indexes on the I/O queue, so its next step followed the next flush, whose run brought new files to load. Readiness no longer waits on that queue.

### Results

| Setup | Overload ended | `time_to_relief_seconds` | p99 of most seconds afterwards |
|---|---|---|---|
| CPU-bound, 256 MiB, before (two runs) | never split | none | 25 to 90 ms |
| CPU-bound, 256 MiB | moves ended at 9.8, 7.4, 7.7 s | 6.1, 5.3, 10.2 | 13 to 24 ms |
| CPU-bound, 1 GiB | 13.1 s | 6.0 | 13 to 29 ms |
| 40 MiB/s | 50, 56, 52 s | none, none, 87.9 | 30 to 55; 20 to 35; 21 to 31 ms |
| 50 MiB/s | 45, 56, 44 s | none | 30 to 50; 22 to 45; 35 to 65 ms |
| Control: uncapped disks at 78,000 and 97,500/s, after the same moves | | 52, none | 17 to 23; 21 to 43 ms |

Disk-bound, p99 falls from 400 to 1,000 ms to near what this network gives without a cap, but not reliably under 25 ms. Part of the rest is ours: the third node still holds both children, lags, and is moved next, which takes another 40 s of one leader's link.

Two CPU-bound runs of the commit before had 4.1 and 22.2 s; the second stayed at 19 to 29 ms.

### On one machine

Six local nodes, `--share-preload`, the shared disk, and other jobs at idle priority (load average 16 to 100). Every run passed the final scan.

| Setup | Unsplit, p99 | Offered | `time_to_relief_seconds` |
|---|---|---|---|
| 2 cores, 256 MiB, load average about 17 | 55,000/s, 31 ms; 75,000/s, 58 ms | 82,500/s | 7.2, 5.2, 8.5 |
| The same, load average 45 to 100 | 60,000/s, 28 ms | 82,500/s | 22.2, none, none |
| The same, load average about 20 | | 112,500/s | 15.7, 5.8, none; none in three runs under heavier load |
| 4 cores, `--disk-throttle 50MB`, 2 GiB | 65,000/s for 100 s, 22 ms; not searched higher | 97,500/s | 37.3, none, 0 |

Two cores held no tested rate at 25 ms, so 82,500/s is at least 1.5 times their capacity. Disk-bound, both moves ended at 37, 39 and 37 s and no request failed; the run without relief stayed at 19 to 68 ms under a load average of 60 to 100. The throttle serves the log first, so memory tables absorbed the overload until the moves ended.

### Rejected

- **Stop sending entries to the outgoing replica.** It frees the leader's disk at once, but the shard then commits on two replicas for the whole move, and one fault stops it for many seconds.
- **The outgoing replica stops applying.** If it won an election it would first have to apply hundreds of megabytes. Deferring its flushes gains the same for about 30 s, and it stays current.
- **A follower sends the snapshot.** Disk-bound, the only other members are as overloaded as the leader. CPU-bound it would help, but only a leader's snapshot may replace a running replica. Not built.
- **Always sending the memory tables.** On two cores a later move raised p99 to 49 to 68 ms in one run, against about 44 ms with a flush. They are now sent only from a disk that is behind; the gain is within the noise.
- **Starting a round only when the last has arrived.** The receiver was idle for 3 to 4 s each time.

## Against a searched capacity

The earlier runs never searched the capacity by its definition, which limits every second's p99. These runs are on 13 to 16 cores of a **shared** virtual machine (load average 15 to 140, up to 5% stolen time), with `--share-preload --request-timeout 1s --surge-at 4s`. Data is on tmpfs, because other jobs stalled the real disk for up to 300 ms. Every run passed the checker.

### The wait for a core

At 100,000 writes/s on two cores, two runs of three had stayed at a p99 of 30 to 37 ms without a split. Those runs did not recur on this noisier machine, so their cause is inferred from a log of each half second's readings:

| Leader | CPU utilization | p99 of a goroutine's wait for a core, ms | Clients' p99, ms |
|---|---|---|---|
| 8 cores, 60,000/s, 5,000 connections | 56 to 70% | 0.2 to 0.3, also in a window with a stall of 38 ms | 11 |
| 8 cores, 300,000/s (two runs) | 59 to 74% | 0.2 to 1.6 | 13, 31 |
| 2 cores, 45,000/s | 68 to 89% | 0.7 to 2.6; 8 to 10 in three windows of 70 | 24, 31 |
| 2 cores, 90,000/s | 74 to 85% | 5 to 29 in all windows but one | 130 |

Utilization separates none of these, because batches grow with the load. The old rule therefore erred both ways:

- Three stalls of the disk or the network could split a healthy shard on eight cores, since 50% was enough. Delayed writes now count against the CPU only with a wait of 1 ms.
- A stall that comes with each flush, every seventh window at 100,000/s, never fills three of eight. A wait of 4 ms now counts by itself, and two separate periods of it within 10 s suffice.

The first guess was that the leader misses much of the latency, and needs a lower limit than 20 ms. Clients saw about 1.4 times the leader's p99, so that explains only clients at 25 to 28 ms. A longer history for every cause was rejected on paper: the second run at 300,000/s would have split.

The first version needed three starved windows of 20. On `--mix monotonic-orders` at 120,000/s it split after the third flush, and relief took 14.6 s; hence the two periods.

| `--local-nodes 5 --cores-per-node 2` | Searched capacity | Offered | Time to relief, s |
|---|---|---|---|
| Default mix, 256 MiB | 29,700 | 45,000 | 0, 0, 0.9, 0, 0, 0, without a split |
| | | 100,000 | 12.5, 12.1, 7.8, 7.5, 7.6, 3.6; the first version had 5.7, 7.2 |
| `monotonic-orders`, 1 GiB, 8 connections | 38,300 | 57,500 | 0, 0, 0, without a split |
| | | 120,000 | 7.7, 4.7, 8.2; the old rule, in alternation, 14.3, 10.5, never |

Single noisy seconds ended both searches, so only the higher rates test the rule. On a noisier machine, the first version had 10.4, 2.8, 0, 6.2 and 8.3 s at 45,000/s. The old rule's binary also lacks other changes of the same day.

At 70,000/s the old rule and the first version both split within about 3 s, so those runs show no gain. In alternation, relief took 4.7, 4.4 and 5.3 s before, and 14.9 s, never and 9.7 s after. The slow seconds that decided this came after the moves had ended; most were at the children's first full flush. [background-cpu.md](background-cpu.md) has a failed attempt to remove such seconds.

### The capacity of a 25 MB/s disk

`--local-nodes 3 --shard-size 2GiB --disk-throttle 25MB --freeze-automation`, with 2 or 4 connections. With 64, two cores and not the disk were the limit. Noise put some second of every long trial over 25 ms, so the table shows where the disk ends a trial. That is an upper bound of the capacity.

| Build | Writes/s | Result |
|---|---|---|
| With the [log's reserve](disk-scheduling.md#a-reserve-for-the-log) | 38,000 | Refusals from 73 s: flushes fall behind |
| | 36,000 | Seconds of 300 to 700 ms from 180 s, then refusals |
| | 34,000 | No refusal in 400 s; p99 10 ms |
| And spaced entries | 38,000 | No refusal for 773 s. Then goodput fell to 21,000/s |
| | 36,000 | Seconds over 200 ms from 956 s, and 1.3 million refusals by 1,080 s |

A trial of 400 s is thus far from compaction's steady state. Level 0 absorbs about 70 flushes first.

### At 1.5 times that

A write costs about 390 bytes of log and 250 of flush. At 1.5 times the bound, the log alone takes 85 to 90% of each disk, and each of the three nodes logs both children until a move ends. A child of 1.1 GB needs S / (B - F) = 60 s on its new disk. So **no move can end within 60 s at 25 MB/s**, and the question is whether clients notice meanwhile.

| Build, cumulative | Writes/s | Failed requests | Time to relief, s | Moves ended, s |
|---|---|---|---|---|
| Before | 51,000 | 0, with most seconds at 18 to 30 ms | 7.7 | 58, 74 |
| The log's reserve | 52,500 | 394,000 and 409,000, from about 42 s | 84, 84 | 67, 69 (first run) |
| Two more memory tables during a move | 52,500 | 358,000, from 71 s | 90 | never |
| Spaced entries | 57,000 | 543,000, from 73 s | never | never |
| The last round waits for one flush | 57,000 | 289,000, from 73 to 81 s | 94 | 82, 82 |
| The same | 54,000 | 0, 0, 0 | 0, 0, 0 | 65 to 70 |
| The same without the two more tables (one run) | 54,000 | 98,000, from 58 to 63 s | 78 | |

#### The log's padding

The reserve made relief worse, which no short run had shown. The log pads each batch to 4 KiB, and the old delay had limited the batches by accident. Without it, flushes were left with an estimated 1 to 3 MB/s, and the split took 6 to 9 s instead of 3.5. A leader on a contended disk now proposes a small entry only every 3 ms. Its own gain is in the capacity table, where 38,000/s lasted 773 s instead of 73 (with 2 connections instead of 4); it raises the p99 of a calm second from about 5 to 9 ms. Spacing the log's batches instead would also cover many small shards, but was not built.

#### A move that never ended

A child cannot export its memory tables before its first flush, which took 54 to 63 s here. Its last round then fell back to a checkpoint, and waited for every sealed table. Refusals used to free the disk for that. More memory postponed them, and exposed the wait.

#### Not built

- **Export before the first flush.** At 57,000/s the target's disk idles for about 10 s until then.
- **Split in four before moving.** A quarter arrives in half the time, and three spare nodes could each take one at once.
- **Let the outgoing replica trail.** It is the only remedy that does not depend on the shard's size, and was [rejected](#rejected) for what one more fault would cost.

### The receiver's verification

In an execution trace, each of two receivers spent 0.53 s verifying 620 MB: 0.85 s a GB, or 2% of a core at 25 MB/s and 11% at the default 128 MiB/s. It overlaps the transfer, so only the last file adds to a move, about 30 ms.

## Many children, side by side

A shard now [splits into many children at once](load-splits.md), which [move as streams of rows](row-snapshots.md) to many nodes. The targets became 5 s if CPU-bound, 30 s if disk-bound, and 30 s for a surge of ten times one node's capacity, with goodput never below the unsplit shard's. The first version met none in three runs of three.

These runs are on separate virtual machines, with a round trip of 2 ms and 0.1 to 0.2 cores stolen from each busy node. Every answer was checked and none was wrong; the final scan was skipped. Even a third of the load had a p99 of 41 ms, so relief here means that the backlog is gone.

| Setup | Offered | Split ended, s | Backlog gone, s | Failed requests | p99 afterwards |
|---|---|---|---|---|---|
| 12 two-core nodes, disks capped at 20 MiB/s, 2 GiB | 63,000/s | 6.4, 3.9, 6.9 | 35, 24, 29 | 0, 0, 4,232 | 90 to 310 ms, while moves go on |
| 9 two-core nodes, 256 MiB | 97,500/s | 2.5, 2.0, 1.7 | 9, 8, 9 | 0 | Mostly 30 to 100 ms |
| 9 one-core nodes, 256 MiB | 42,000/s | 9.7, 3.0, 2.3 | Not within 17 | 0, 26,621, 328 | |
| 36 one-core nodes, 256 MiB | 280,000/s | 3.6, 3.5, 3.1 | Not within 40 | 5.7, 5.7, 8.7 million | |

The disk's capacity, 42,000/s, was measured with `--disk-throttle` on one machine. Unsplit, one core serves 25,000 to 30,000/s. Two cores report saturation at 65,000/s, but served nearly all of 97,500/s at a p99 of 214 ms.

At ten times the capacity, two runs served about 200,000/s from the 21st second, and the third about 90,000/s. Before clients limited their requests in flight, such a run served almost nothing.

### Where the time goes

- **CPU.** Detection takes 1.4 to 1.9 s, the split 0.3 to 0.6 s, and the children's first loads about 1 s more. Moves then take 3 to 5 s on two cores, and 4 to 12 s on one, because the senders have no CPU to spare. Only a split that relieves by itself could meet 5 s, and this one does not. Smaller batches may use up what spreading the leaders gains.
- **One core.** Tasks wait 100 to 200 ms for it. The busiest node then sent snapshots at only 2 to 5 MB/s in all, against 25 MB/s from its peers, so its moves took 15 to 40 s or were cancelled. Probably each file of 4 MiB waits for the core several times. In four runs of six the system shard, which shared those nodes, changed its leader during the first moves.
- **Disk.** The split takes 2 to 5 s. Each round of moves takes 10 s or more, and two are needed before the backlog shrinks quickly. In the first run, some first moves took 29 s, which was not traced.
- **Goodput** falls below the unsplit rate for a second or two around the split: to 32,000/s on the disks, and once to 40,000/s on two cores. At ten times the capacity it stays at 10,000 to 25,000/s for about 10 s.

## The timeline of a relief

While an overload lasts, a backlog grows, and relief ends only when it has drained. The minimums below are estimates for 256 MiB on two-core nodes, and for 2 GiB on disks of 20 MiB/s.

| Step | Minimum | CPU-bound, measured | Disk-bound, measured |
|---|---|---|---|
| Detection | 1 s, so that one stall splits nothing | 1.3 to 1.5 s | 3.7 s |
| Split | A few commits; on a saturated disk, one flush | 0.3 s | 2.9 s |
| Spreading leaders, starting moves | A few round trips | 0.1 s | |
| Seeding | About 1.5 s of a sender's CPU for 256 MiB; 6 s of a target's disk for a child of 128 MiB | 1.1 to 2.2 s | 8 to 9 s a round, with the swap |
| Catch-up and swap | The log since the snapshot, and three commits | 0.7 to 0.9 s | |
| Drain | The backlog over the spare capacity | 1 s | |

The CPU-bound minimums add up to about 4 s. Meanwhile two goals conflict: the senders' cores are saturated, so each second of seeding is taken from requests. **Goodput therefore falls below the unsplit shard's for two or three seconds.** A smaller share for snapshots makes the dip shallower and longer, and the backlog larger.

### What was wrong

| Observation | Change |
|---|---|
| On one core, each step of a snapshot waited 130 ms in Go's global run queue, at worst 545 ms. A larger window of files did not help | One queue runs the steps of all streams, oldest first, and takes turns with the requests |
| Each response to a stale route carried the routes of all children, for the whole backlog | A batch of responses carries each route once. Relief took 10 s before, and 8 s after |
| Touching the heap's pages in advance took 20 to 29% of a saturated core | It runs only while a core is idle |
| Placement waited about 1 s for the children's first reports | Children start with their shares of the parent's load, and an urgent report starts a round |
| A node that stops leading still applies every write | The leaders' replicas move first. A child's three replicas move side by side, as learners with different sources |
| A change of leader restarted the snapshot | The descriptor names each learner's source |
| Disk-bound, a learner's catch-up took 2 to 13 s, because the leader read its log from the saturated disk | The log cache retains the entries of a moving shard |
| A starved process measured its disk as slow, and chose the relief for disks | The estimate leaves out the wait for a core |

How to divide a saturated core, at 97,500/s on nine two-core machines:

| Variant | Backlog gone, s |
|---|---|
| 1 MiB of snapshot a turn | 8, 8 (6,757 requests failed in one) |
| 4 MiB a turn (kept) | 6, 7 |
| A controller that holds snapshots at half of the cores | 7. Rejected: more code, and no better |
| Refuse the backlog early, so that clients hold it | 8, 9 to 10. Rejected |

### Latest results

Relief means that the backlog is gone, to the nearest second. It does not mean a p99 of 25 ms, which the separate virtual machines did not reach at any time. Every run passed the final scan. Up to 0.12 cores were stolen from an old node, and up to 0.27 in the runs with capped disks.

| Setup | Offered | Relief, s | Failed requests | p99 afterwards, ms | Lowest goodput of a second | Unsplit goodput |
|---|---|---|---|---|---|---|
| 9 two-core machines, 256 MiB | 97,500/s | 5, 5, 5 | 0, 0, 139,633 | 30 to 146 | 42,000, 44,000, 34,000 | 62,000 to 110,000 |
| 12 machines, disks capped at 20 MiB/s, 2 GiB | 63,000/s | 23, 15, 23 | 0 | 67 to 467, while moves go on | 46,000, 55,000, 37,000 | 42,000 |
| 36 one-core machines, 256 MiB | 250,000/s | Over 36, 26, 24 | 1.4, 2.1, 2.2 million | 100 to 850 | 11,000, 10,000, 10,000 | 14,000 to 29,000 |
| 9 one-core machines, 256 MiB | 42,000/s | 14 | 40,111 | 157 to 315 | 13,000 | 14,000 to 29,000 |
| 9 one-core processes on one quiet machine, 256 MiB | 300,000/s | 8, 8, 7; before, not within 12 | 0; before, up to 1.7 million | 15 to 31 | 65,000, 61,000, 80,000 | 80,000 to 125,000 |

The first row flatters the mechanism. Those machines were faster than the ones that took 6 and 7 s above, and their unsplit shard served 88,000/s on average for 8 s, at a p99 of at most 0.8 s. Relief raised p99 to between 2.3 and 4.6 s before it lowered it. **For a mild overload, the first seconds of relief are worse than no action.** Sending fewer snapshots at once while the backlog is small might avoid that, and was not tried.

At ten times the capacity, goodput stays under 50,000/s for 7 s, while the three old cores hand over the first children. It reaches the offered rate after 17 to 20 s.

Splitting 25 GB into 16 children at 60,000 writes/s took 0.28, 0.28 and 0.27 s, and paused writes for 9.5, 20.2 and 8.1 ms.

### Not built

- While a voter is down, its shard's other replicas do not move for load. Repair comes first, after 30 s.
- Move the system shard off saturated nodes before anything else.
- A long scan can saturate a small node, and so start moves that nothing needs afterwards.

## The resulting rules

Any one of these signs names the resource:

| Resource | Sign |
|---|---|
| CPU | tasks wait 8 ms for a core (p99), the cores are 75% busy, and the node itself uses 35% of them |
| | a shard serves 5% less than arrives for it, at gateways too, for half a second, and the node itself uses 75% of its cores |
| | a shard's queue never empties while the cores are 90% busy, or its queue of reads while the disk is fast |
| Disk | `disk_utilization` is 90% |
| | flushes or compactions are behind, although the cores are less than 90% busy |
| | a shard's queue never empties, and the disk takes over 4 ms |
| Network | a shard's queue of writes never empties for any other reason, or the node's [own entries fill its links](../docs/cluster.md#slow-and-stalled-leaders), for 3 s or under two leaders |
| Ordered step | requests wait 4 ms for that task |

Demand that stays unmet for 1.5 s counts like a queue that never empties. A node that lacks cores also sees a slow disk, so the wait for a core is deducted from that for the disk.

**Relief** is what automation does about it. It takes the load at which a node saturated as that node's capacity, but for a core at least 60% of what any has recently served, and then:

1. **Splits** each shard that alone needs 60% of that capacity, or 25% if it is over 1 GiB. It aims at children that each need a quarter of the capacity and hold about 512 MiB. Their number is limited to three, plus two for each spare node, and rounded up to a multiple of three. [The keys](../docs/split.md#1-begin) follow the load.
2. **Transfers leaders** to less busy followers, without waiting for the split.
3. **Moves replicas**, several at once, those with the most load for each byte first. Leaders' replicas go first, and take the leadership with them; followers wait for them if that will suffice. A new child moves at once, on its share of the parent's load, or after 3 s if the split alone ends a shortage of CPU, so that the backlog drains first. Snapshots are not paced if demand exceeds what the cores serve by a quarter. A hot shard whose leader lacks cores replaces a silent voter at once. Placement also counts a node as silent once the leaders of its busy shards, on two nodes or more, have all lost their connections to it.

It stops when the node is down to 40% of its capacity (55% for a disk), or within 15% of the cluster's mean. An action must leave its target below 90% of its source, so no load is passed back and forth. A replica moves to a node without headroom only if that has at most half of the source's load. Balance waits for these moves, and for 10 minutes gives a relieved node no busy shard.
