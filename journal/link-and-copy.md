# Link against copy

## Problem

Both cuts give the same children. A link should be quicker, but it might only
defer the copy's work to compactions, or hand cold files to the children.

All runs here used three node processes and the driver on 16 cores and one
disk, with files in the page cache. The machine was **shared** (load average 27
to 90), so latencies show no more than large differences. No run in the first
two sections had a failed request or a violation.

## At 2 GiB

    splitkv bench onsale --local-nodes 3 --rate 60000 --shard-size 2GiB --share-preload \
        --cut link|copy --duration 36s --surge-at 2s --split-at 8s --freeze-automation

Three runs each, in alternation. Bytes written are from `/proc/PID/io`, from
the split's start to the end of the run. Space is from `du`, with the shared
preload counted once for each replica.

| | Link | Copy at 128 MiB/s |
|---|---|---|
| Command to children serving, s | 0.73 / 1.02 / 1.10 | 18.0 / 17.6 / 17.8 |
| Longest write pause in the split, ms | 31 / 36 / 48 | 30 / 39 / 43 |
| p99 of the run, ms | 31 / 27 / 30 | 23 / 22 / 39 |
| Median of each second's p99 before the split, ms | 34 / 29 / 30 | 11 / 11 / 46 |
| The same during the split | 15 / 64 / 59 (one or two seconds) | 23 / 20 / 26 |
| The same after it | 14 / 19 / 19 | 13 / 13 / 23 |
| Written by each node, MiB | 975 / 958 / 970 | 3,022 / 3,028 / 3,013 |
| Peak space of each node, MiB | 2,928 / 2,963 / 2,920 | 4,850 / 4,852 / 4,838 |
| Final space of each node, MiB | 2,928 / 2,924 / 2,920 | 2,911 / 2,906 / 2,911 |
| Peak RSS, GB | 2.2 / 2.1 / 2.0 | 2.6 / 2.6 / 2.6 |

The seconds before the split differ as much as any others, so these runs show
no difference in latency.

**The expected deferred compaction was a wrong guess.** The checkpoint gives
each child only the files that have rows in its range, and excising changes
only the manifest. Once the parent is deleted, the children share just the
files that cross the split key: 6 files of 62 MiB in all, in each run. Those
wait for an ordinary compaction, and none ran in the 28 s after the split, so
their rewrite was not observed. It is at most 3% of what a copy writes.

Link is the default. Copy remains for children that must share no file of the
cut with their parent, and it reads every block, so it finds damage.

## At 25 GB

    splitkv bench onsale --local-nodes 3 --rate 60000 --shard-size 25GB --share-preload \
        --duration 25s --split-at 12s

| One run each | Children load their own index | Children share the parent's |
|---|---|---|
| Command to children serving, s | 1.8 | 2.7 |
| Longest write pause in the split, ms | 40 | 47 |
| Median of each second's p99 before and after, ms | 21, 18 | 19, 15 |
| Growth of the leader's RSS in the split, MiB | 620 | 80 |

The time is not the links. It is loading the children's
[table indexes](point-reads.md), 1.5% of the data, on one task. That must come
before the cutover: in the first second of each run the leader's index was
cold, and a mere 2,000 writes/s had a p99 of 725 and 377 ms.

- The wait for the indexes had a timeout of 2 s. The first run nearly reached
  it, and the second took longer. It was removed, because the parent serves meanwhile.
- A linked child now takes over the tables that its parent has loaded, so the
  leader is ready within a second, and a node whose budget is used keeps its
  hot shard indexed. **This did not shorten the split**: followers serve no
  reads, have loaded nothing, and the cutover waits for them.

Followers now keep their indexes loaded, and the split takes 0.24 to 0.35 s:
see [point-reads.md](point-reads.md#a-cold-index).

## Until the deferred compaction has ended

    splitkv bench onsale --local-nodes 3 --rate 60000 --shard-size 2GiB --cut link|copy \
        --duration 10m --surge-at 2s --split-at 20s --freeze-automation --node-arg=--cache-size=512MiB

One run each, one after the other, with the [later compaction policy](compaction.md) and no
shared preload. The machine and its disk were **shared** (load average 30 to 100), and that
decided the latencies. One node was sampled every 17 s. Times and bytes written,
the log's included, count from the split's start.

| | Link | Copy |
|---|---|---|
| Command to children serving, s | 0.66 | 18.1 |
| Longest write pause in the split, ms | 38 | 26 |
| Median of each second's p99, ms | 15.9 | 15.2 |
| p99 of the run / worst second, ms | 35 / 182 | 54 / 259 |
| Tables that both children share, at first | 28, of 193 MiB | none of the cut |
| The last of them is rewritten after, s | about 330 | |
| Written by then, GiB | 12.9 | 12.8 to 13.3 |
| Written by the end, GiB | 28.3 | 26.7 |
| Of that, by compactions, GiB | 8.7 | 5.2 |
| Space after 15 s and 30 s, GiB | 2.9, 3.0 | 3.9, 2.9 |
| Peak space, GiB | 7.6 | 8.5 |
| Final space, GiB | 6.0 | 6.1 |

**The link's saving of disk traffic did not last.** The shared files are a small debt, but a
copy is also a full compaction: its children start with one level and compacted nothing for
seven minutes. The linked children inherit the parent's level 0, and had compacted 1.8 GiB
by the time they shared no file, about what the copy wrote. The final totals differ by less
than one wave of compaction, and the two runs ended at different points of that cycle.

So a link wins on duration, on space during the split, and on writing nothing while the
shard is hottest. It does not write less in the long run, at least on a shard that is
overwritten this quickly. It remains the default.
