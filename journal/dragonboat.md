# The comparison with Dragonboat

The goal was 1.3 times Dragonboat's rate of single-key holds in trials of 5 s, and twice its rate in trials of 60 s.
`request-path.md` reported 1.10 times, and no ratio. **Both figures flattered us, and both goals are missed.**

## Two faults in our measurement of the peer

**Our state machine was its limit.** A profile of its servers at 500,000/s had 1 us a hold on each replica's one apply thread,
0.7 of it in the cache misses of a Go map. With an open-addressing index, sized for the trial and prefetched for each entry, its
rate rose from 851,000 to 2,155,000 holds/s.

**Its slow minute did not repeat on memory that had been touched before.** It had a p99 of 269 ms at 360,000/s, and now 10 ms at
450,000/s, with the same map. The host maps a page at its first touch, for about 10 us. So before each series we now write to
tmpfs, and delete that.

## Results

`bench/peers/holds --cores-per-node 8 --single-trial` with the request path of 3cd7def, on a quiet 32-vCPU machine with one disk. The stores
alternated. Each trial's rate was a step above the last if that had passed, and else a step below. Cells list every trial's p99 in ms.

| 5 s | Applied/s: p99 | Best of each of three rounds | CPU, us a hold |
|---|---|---|---|
| splitkv | 818,000: 20, 16. 900,000: 180, 27, 17, 18. 990,000: 38, 24.7. 1,089,000: 124 | 818,000; 900,000; 990,000 | 6.3-7.6 |
| Dragonboat v4 | 1,890,000: 22, 17. 2,155,000: 23, 17, 30, 21. 2,456,000: 32, 25.1, 32 | 2,155,000 in each | 2.0-2.3 |
| Valkey 9.1 | 41,000: 14, 52. 48,000: 30, 46. 55,000: 49. 63,000: 101 | none; 41,000; none | 23-31 |

| 60 s | Applied/s: p99 | Bytes a hold on each node |
|---|---|---|
| splitkv | 488,000: 15. 585,000: 389, 22 | 280 |
| Dragonboat v4 | 806,000: 9. 1,008,000: 224. 1,260,000: 2,701 | 150 |

That is 0.42 times in 5 s, and 0.6 to 0.7 times in 60 s, where three trials each only bracket the rates.

## What limits us

**In 5 s, CPU.** At 1,125,000/s the p99 was 179 ms on tmpfs too. The Raft queues take 0.68 us a hold, nearly all of it on the leader's
one thread, and the Go clients take 7.6 of the driver's 8 cores at 1,400,000 requests/s. Dragonboat's server logs a client's batch
as opaque bytes. Ours decodes, validates, routes and deduplicates each request, and sorts its row into a file: flushes alone take
1.8 us a hold, nearly the peer's whole cost.

**In 60 s, by all signs the disk that the three nodes share**; no trial on tmpfs confirms it. The trials that missed wrote 430 to 520 MiB/s, in both stores, and those that
passed 360 to 470. At 720,000/s, the disk fell from about 570 to 300 MiB/s in the seconds in which our requests began to fail,
with a quarter of the nodes' cores in use. We write each value twice, to the log and to a table, and the peer once, because it keeps
no rows on disk. At equal bandwidth that is a ratio of 0.54. Keeping values in the log could approach 1, but not 2.

## With automation frozen

In the trials above, our shard could split by itself. With automation frozen and [flat writes](flat-writes.md), on tmpfs, in single trials of 5 s on the quiet machine:

| Store | Offered/s | Applied/s | p50 / p99, ms | CPU, us a hold |
|---|---|---|---|---|
| splitkv | 1,200,000 | 1,080,000 | 77 / 282 | 7.4 |
| | 1,600,000 | 943,000, and 2.8 million failed | over 4,000 | 5.4 |
| Dragonboat v4 | 2,000,000 | 1,800,000 | 1.8 / 31 | 3.7 |
| | 2,400,000 | 2,160,000 | 2.0 / 31 | 3.1 |

A tenth of the offered holds conflict by design. Neither store met 25 ms, but Dragonboat had no backlog, and we had one at half of its rate.

A second host, with a later build, gave worse figures for us, and the same for Dragonboat:

| Data; seconds | Store | Offered/s | Applied/s | p50 / p99, ms | CPU, us a hold |
|---|---|---|---|---|---|
| tmpfs; 5 | splitkv | 1,100,000 | 776,000, and 1.2 million failed | 883 / none | 9.6 |
| | | 1,300,000 | 556,000, and 3.4 million failed | none | 13.7 |
| | Dragonboat v4 | 2,000,000 | 1,800,000 | 2.1 / 36 | 3.6 |
| disk; 60 | splitkv | 660,000 | 594,000 | 14 / 80 | 10.0 |
| | Dragonboat v4 | 900,000 | 810,000 | 5.3 / 46 | 4.1 |

The builds do not seem to explain that. In three alternating pairs at 700,000/s on four reserved cores a node, the earlier build took 8.7, 7.3 and 7.7 us a hold, at a p99 of 241, 33 and 40 ms,
and the later one 6.8, 6.7 and 6.2 us, at 44, 44 and 36 ms.

A hold counts as failed here if it is unanswered 1 s after the schedule's end. Past the ordered step's limit our goodput falls, because the backlog costs the client and the gateway CPU too.
