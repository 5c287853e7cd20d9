# The slow seconds of a hot shard

A five-minute run at 371,000 writes/s had 199 seconds with a p99 over 25 ms. At 054f21b, on another host, runs at 405,000/s had 0 to 17.
We suspected page faults of the growing memory tables. **That was wrong.** The causes were the processor limit and the disk.

Unless stated, figures are from a quiet 32-vCPU machine with one disk, with `bench onsale --local-nodes 3 --cores-per-node 8 --freeze-automation`.
*A short run* adds `--rate 385000 --shard-size 1GiB --surge-at 2s --split-at 15s --duration 38s`, and applies 371,000/s. No run failed a request or had a wrong answer.

## The processor limit

A script read each node's metrics, page faults and collections once a second. These short runs alternated, with 0.01 to 0.26 cores stolen.

| Build | Slow seconds of 36 | The surge's first second, ms | Worst second, ms | CPU, us |
|---|---|---|---|---|
| 7502f6a | 14, 11, 10 | under 25, 20 to 30, under 25 | 64, 35, 97 | 19.9, 20.0, 19.8 |
| 45749a1 | 12, 13, 12 | 60 to 90 | 88, 73, 83 | 20.5, 20.6, 19.7 |
| The same with `GOMAXPROCS=8` | 2, 7, 8 | 30 to 50 | 37, 69, 44 | 22.5, 22.4, 21.6 |

The first two have as many slow seconds, but not the same ones. Nearly all of 7502f6a's had slow log syncs. Those of 45749a1 had none: its leaders had
[lowered `GOMAXPROCS`](rounds.md#the-fewest-processors-that-keep-up), mostly to 4 or 5 for three cores of load. Seconds with 8,000 to 32,000 page faults were no slower than others.
The limit ends under heavy work such as a flush, which explains why the seconds around a flush had looked good.

- **The limit is now at most 3** (3ca914f5). A higher one saved about 2 us of 22.
- **A burst lifts it at once**, where samples had needed 20 to 40 ms: a flush of over 8 MiB, or four times the last sample's requests. The first second then took 20 to 40 ms, in two runs.
- **Followers count log entries**, because they get no requests.

## The disk

A throwaway patch then printed each log batch and each queue task of over 8 ms, each flush, and the requests of over 25 ms in each 10 ms.
*An episode* is a run of such intervals with a quarter of a percent of a second's writes. It is assigned to the first cause that overlaps it, which shows coincidence and not proof.

| Run, after the first two changes | Episodes | Slow log batches on two nodes | A collection: driver; node | Other |
|---|---|---|---|---|
| Short; 17 slow seconds | 27 | 24 | 0; 0 | 3 |
| Short; 25 slow seconds | 29 | 26 | 1; 0 | 2 |
| 312,000/s for 305 s on 2 GiB, with 0.12 cores stolen | 330 | 283 | 5; 25 | 17 |

Of the long run's 25 largest episodes, all had slow batches on all three nodes, and 24 had a flush. That host's disk was slower than the one of the first table.

Replicas apply the same rows, so they flush at the same time. After a split that is six flushes, each with a piece of 512 KiB at the disk and one more being written.
On a disk of 600 MB/s, a log batch waits 5 to 10 ms behind those. A synthetic test had three logs of 110 MB/s beside such writers, for 1.5 s each, in rotation on a busy machine:

| Writers; piece, KiB | Their MB/s | Log batch p50, ms | p90, ms |
|---|---|---|---|
| None | | 0.8, 1.2, 0.8 | 1.7, 3.1, 2.1 |
| 6; 512, as it was | 1,462, 1,006, 1,469 | 3.1, 6.3, 4.5 | 5.7, 10.9, 7.2 |
| **6; 128** | 860, 701, 993 | 1.6, 2.2, 1.3 | 3.3, 5.3, 2.6 |
| 2; 512, as if the replicas took turns | 848, 751, 761 | 1.7, 1.9, 2.0 | 3.9, 4.2, 3.9 |
| 6; 512, paced to 40 MB/s each | 241 | 1.1, 1.2, 1.0 | 3.0, 3.4, 2.6 |

**Beside a log of 48 MiB/s, a piece now has 128 KiB, and grows with the urgency** (4e1c6e1d). Taking turns gains as much, but each cutover would reset the turns.
Pacing gains a little more, but needs a rate, and [a wrong one has starved flushes before](disk-scheduling.md).

On 12 cores of a busy machine, at 242,000/s for 18 s, three alternating pairs had a p99 of 42, 44 and 56 ms before, and 50, 35 and 34 after. The driver was short of cores there, so that shows nothing.

## Result

At 34dbf8b5 on the quiet machine, with the tracing patch. One pair of short runs had 512 MiB, a split at 8 s, and 32 s in all:

| Piece | Slow seconds of 30 | p50 / p99, ms | Mean time to commit, ms | Episodes with slow log batches |
|---|---|---|---|---|
| 512 KiB | 12 | 9.2 / 34 | 5.5 | 22 |
| 128 KiB | 1 | 7.5 / 14 | 2.5 | 0 |

**The five-minute run did not improve.** At 301,000/s it had 117 slow seconds, a p99 of 135 ms, a worst second of 467, and 0.02 cores stolen. Of its 325 episodes, 298 had slow log batches on two nodes,
and 11 a node's collection. The nodes wrote 429 MB/s. Slow periods of 10 to 30 s alternated with clean ones, from the first seconds on, and compaction began only after 225 s.
The eight largest episodes reached 139 to 488 ms, with slow batches on all three nodes, and three of them had no flush. So we attribute them to the host's disk, which is also known to [slow down for seconds](flat-writes.md#what-limits-one-shard).
No run with a plain writer on the same host confirms that, and the pair above may have met such a period too.

**The surge capacity is therefore below 301,000/s on these hosts.** Lower rates were not searched, and dd4ea00 was not compared.

**One slow second remains ours:** the surge's first, at 42 ms, in which the rate rises 190-fold. All three nodes lifted their limits in it, and the driver sent up to 16 ms late.
It was slow with `GOMAXPROCS=8` too, and 7502f6a's was under 30 ms. Counting entries on followers showed no gain in it.
