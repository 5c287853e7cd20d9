# Time to relief

## Problem

At 1.5 times the unsplit capacity, p99 should be back under 25 ms within 10 s if CPU-bound, and within 60 s if disk-bound. [placement.md](placement.md) could show neither.

These runs are `splitkv bench onsale --no-split --request-timeout 1s --surge-at 2s` on 12 or 16 cores of a shared virtual machine. Other jobs saturated the remaining cores, and the hypervisor took up to 10% of all CPU time. The shared disk was noisy too, so data was on tmpfs, where an fsync is free. Every run passed the checker.

## One change: pressure extends to peers

After a split, the two leaders' nodes have equal work, but their readings differ. The second leader's CPU rises only at the cutover, and then had to last 2 s. Storage pressure depends on where each node is in its cycle of flushes: in one run the second move began 10 s late, and left the node that led neither child. A node's pressure now extends to peers with about as much work. Decisions still depend on work alone, so the argument against oscillation stands.

CPU-bound, 165,000/s, alternating runs:

| Seconds | Before | After |
|---|---|---|
| From the first move's start to the second's | 2.5, 2.3, 2.0 | 0, 0, 0 |
| From the split's begin until both moves end | 7.0, 7.2, 5.8 | 5.0, 4.9, 4.4 |
| From the surge to the last failed request | 3, 7, 7 | 4, 3, 6 |

## CPU-bound: p99 not met

`--local-nodes 5 --cores-per-node 2 --shard-size 128MiB`. Offered 125,000/s, the frozen shard applied 94,000, 115,000 and 122,000/s, so 165,000/s is about 1.5 times its throughput. The split begins about 2 s after the surge and takes under 1 s, the moves begin 1.2 s later and take 3 s, and the whole rate is then served.

p99 stayed at 60 to 210 ms. This setup cannot show 25 ms: an unsplit shard at only 50,000/s had 26 to 122 ms in each second, and the driver, with two cores left, was itself 58 to 252 ms late at p99. Unpinned nodes at 60,000/s had 6 to 12 ms in most quiet seconds. We suspect that a flush and a compaction or collection occupy both cores, but did not trace it. The measurement needs separate machines with more cores.

## Disk-bound: met in two runs of three at 100 MB/s, missed at 50 MB/s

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

Two changes follow, neither built:

- Let flushes go before compactions while read amplification is healthy. The 82,000/s run had 32 s without a refusal, and that would last through the move.
- Catch up with a second round of files. A replayed log is written twice, to the log and in a flush.

## `time_to_relief_seconds` misleads here

It ends at the first 3 s within the limit. A disk-bound overload can start late, and comes in cycles with calm gaps of 4 s. The field read 40.9, 15.4, 8.6 and 17.3 s for the four runs above, and so was best for a run that failed. Read `timeline` instead.
