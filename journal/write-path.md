# The write path

Unless stated, figures are from one 32-vCPU virtual machine (AMD EPYC, one disk,
loopback), with three nodes and the driver pinned to 8 cores each, the default mix
and a 1 GiB shard. CPU is the three nodes' sum for each applied write. The host has
other tenants; runs in which they took over 5 s of CPU are marked *.

## Roofline

This estimate was made from the first profiles, not before them. A write of the
default mix is a request of about 0.4 KB that yields about 0.4 KB of log.

| Resource | Least for one write | At 300,000/s |
|---|---|---|
| Network | 0.4 KB in, 0.8 KB to followers | 360 MB/s through the leader |
| Log | 0.4 KB on each node | 120 MB/s on each |
| Tables | 0.3 KB flushed, and 2 to 3 times that compacted at 1 GiB | 300 MB/s on each |
| Syncs | 3 for each entry, about 100 us of CPU each | 1 us at 1,000 entries/s |
| Socket calls | 10 to 25 us each in this machine, 3 for each client batch | 5 us at 10 requests a batch |
| Decoding | about 9 allocations | 1 us |
| Row fetch | 0.75 cache misses, half of them a `pread` | 3 us |
| Evaluation | a hash probe and a copy for each row | 1 us |
| Apply, flush, compaction | 2 us a row on each node (`memory-table.md`) | 8 us |
| Replication | 5 copies and 4 checksums | 3 us |
| **Sum** | | **22 us** |

So the target of 25 us is near the floor of this design on this machine. We reach 35
at 300,000/s, and 30 under overload, when batches are larger. All three nodes share
one disk here, which then carries over 1 GB/s; its queue, not CPU, sets the tail.

With 5,000 connections a batch is one request, and the kernel's 20 us or so for each
cannot be shared.

## CPU

At 200,000 writes/s offered over 64 connections, three runs each unless stated:

| Change | Before, us | After, us | Notes |
|---|---|---|---|
| Huge pages for the heap (`6566352`) | 64.6, 73.5*, 79.5 | 60.5, 63.7, 65.3 | Alternated. A first touch of 4 KiB took 4 to 22 us in these machines |
| The client gathers requests while some are unanswered (`f802e04`) | 60.5 to 65.3 | 53.2, 54.0, 59.8* | Not alternated, and includes the first in-memory filters. The leader's socket calls fell from 14 s to 10 s of its profile |
| Reused entry buffer and 1 ms between a busy leader's entries (`0a6b1a2`, `bab3061`) | 53.2, 54.0, 59.8* | 51.9, 52.6, 55.8 | Alternated, measured together. The ranges overlap, so the gain is not established |
| Direct reads from table files (`point-reads.md`) | 51.9 to 55.8 | 46.9, 56.1 | Two runs, not alternated. The leader's fetch fell from 18.5 s to 8 s |

The leader's profile at 300,000/s is then flat: fetch 19%, compaction 19%, socket
writes 13%, reading and decoding requests 12%, the Raft queue 10%, flush 5%, the
scheduler 5%. Compaction is the largest part of the three nodes' sum, and it grows
with the shard.

## The tail

Profiles did not explain the slow seconds. What did was a throwaway build that
printed, with a timestamp, each log sync, fetch, commit or scheduler delay over 10 ms,
and each collection, on all four processes. These are single runs.

| Seen | Cause | Change | After |
|---|---|---|---|
| One fetch of 190 to 350 ms | A reader closed the last descriptors of deleted tables, and so freed 500 MB, while other readers waited for it | Deleted files are held open and truncated 2 MiB at a time (`ab5c73b`) | Not seen again |
| Syncs of 10 to 50 ms on all nodes as each compaction ended | The disk is mounted with `discard` | The same | Rare, 10 to 21 ms |
| Worst second 43, 45, 100, 124 and 831* ms with four compactions, 64* and 94* with two, 38 and 73 with one | Bursts take the leader's cores and the disk's queue | One at a time until a store falls behind (`03bbddb`) | 30 and 120* ms, with the other changes |
| `open` took 16 to 32 ms on every node as a split began | Linux doubles the descriptor table, and waits for an RCU grace period | Size it at start-up (`f3ba56f`) | Not measured alone |
| 32 unlinks of 8 ms after a cutover | The parent's log was freed | Recycle the segments (`20e98e0`) | Not measured alone |
| Random goroutines stalled 8 ms | The first touch of a huge page: our own cure's side effect | Populate ahead (`f1e7c56`) | Inconclusive: of four pairs, one better and three worse in the worst second |
| 12 to 20 ms every second with 5,000 connections | Each collection scans 10,000 stacks | Headroom for 8 s of allocation, up to 1 GiB (`ede6d83`) | p99 23 to 34 ms before; 9, 11 and 23 after, with the other changes. RSS 1.4 to 2.0 GiB |
| 290 ms when a killed node returned | The Raft queue read its missing entries from disk | Read them in a task (`5d11f2d`) | 14 ms |
| The cutover's second | Six first flushes began while the new leaders worked off their backlog | Delay them 200 to 400 ms (`cb0a17c`) | 35 and 37 ms before, 26 after |

## The ordered step

Once storage and the sockets had become cheaper, the leader's Raft queue was 92% busy at
330,000/s: evaluation 5.3 s of its 10.1 s, releasing the overlay 1.6 s, admission 1.2 s and
responses 0.8 s. The overlay became a ring (`evaluation.md`), and refusals and responses
left the queue (`retry-storms.md`). A shard now saturates near 510,000/s.

Prefetching each batch's request objects level by level (53b73b7) gave 518,000, 527,000 and
531,000/s against 517,000, 521,000 and 506,000/s; prefetching at admission too gave 531,000,
514,000 and 511,000/s. We had expected a fifth. Two percent did not pay for 70 lines.

## What did not work

- `runtime.Gosched` every 32 KiB of compaction output: no visible change in three runs.
- `GOMAXPROCS=12` on 8 cores, so that the kernel could preempt compactions: worse
  (94* ms).
- The first version of populating ahead followed the collector's goal. That goal
  overshoots while the live heap grows, and the node touched 4 GiB.
- Tuning on separate virtual machines. Their network was a user-space tunnel that
  saturated near 110,000 writes/s, and added more jitter than we were looking for.

The first three were never on main.

## Wrong guesses

- We blamed the slow syncs on write-back from compactions, and halved the bytes
  between its flushes. The timestamps showed them at each compaction's end instead:
  it was the deletes.
- We expected the ordered step and the apply queue to be the limits, and designed
  for that. They use half a core and a seventh of one. Fetching rows was a third of the leader.

## Not tried

Reading a batch's rows in key order, decoding requests into one slab, and separating
values from keys in the tables. The last seemed the only one that could close the gap to
25 us; [compaction.md](compaction.md) says why it was not built.

## Where it stands

`docs/performance.md` has the current figures. The steady cost was then 30 us, of which storage is 9.4
(`compaction.md`). The slow second that followed a cutover over 5,000 connections was the
driver's own collector (`transport.md`).

Fewer, larger entries were the last cheap idea for CPU. Three runs each, in rotation, at 310,000/s:

| Longest spacing of entries | CPU a write, us | p50, ms |
|---|---|---|
| 1 ms | 41, 29.3, 28.6 | 3.8, 4.5, 4.4 |
| 2 ms | 28.8, 28.8, 27.1 | 5.4, 5.7, 5.3 |
| 2 ms, from 50,000 writes/s instead of 125,000 | 26.5, 28.8, 28.1 | 5.0, 5.8, 5.5 |

At 124,000/s over 5,000 connections the last row saved 6 us of 83, and cost 0.8 ms. We kept 1 ms:
the nodes have idle cores, and every caller pays the latency. The other two were never on main.

## Messages between replicas

A profile of a 60 s surge put 2.5 us of each write in the replicas' socket calls, and as much in the
scheduler. We had taken that for the cost of the entries' bytes. But a tenth of the requests are reads,
and their rounds ran back to back. Raft answers each heartbeat response of a follower that has entries
in flight with an empty append, so one round was eight messages, and each commit four more.

`292bd19` starts a busy leader's rounds together with its entries, and drops an empty append when an entry
is about to follow. CPU a write in us, three runs each, in rotation, over 11 s:

| | 310,000/s, 64 connections | 124,000/s, 5,000 connections |
|---|---|---|
| Before | 30.2, 28.2, 28.4 | 80.4, 82.6, 82.4 |
| Rounds only | 25.4, 26.8, 25.5 | |
| Empty appends only | 27.2, 27.9, 26.9 | |
| Both | 26.8, 23.9, 26.1 | 76.2, 76.7, 75.1 |

The second change adds nothing measurable to the first in this mix; a mix without reads was not timed.
p99 did not change beyond the noise.

**The first version wedged a shard.** It took "writes are waiting" to mean that an entry would follow.
Empty appends are also how Raft finds out that entries were lost, and a leader whose last entries were
lost has waiting writes and proposes nothing. Simulation seed 37 found it before it was merged. An append is
now dropped only within 5 ms of an entry.

Two further ideas, never on main, against 27.7*, 26.2 and 23.6 us: gathering 64 writes for each fetch
gave 28.7*, 25.9 and 24.4, and three event loops instead of six gave 28.0*, 23.9 and 25.2.

## The slow second

One second, 3 to 4 s after the split, often had a p99 of 25 to 60 ms. A traced build showed two causes,
and neither is the split.

- Over 64 connections, slow seconds came only in runs from which the host took CPU: of six runs of a
  minute, the two with under 1 s of stolen time had none. The driver's collections take 3 to 10 ms there.
- Over 5,000 connections it is the driver's first collection, at 12.3 s. It marks the 5,000 clients
  for 66 to 136 ms, while the nodes show no slow sync, fetch or commit. Go's idle mark workers do not
  look at timers, so we let the driver sleep on a `timerfd`: worst seconds of 23, 26 and 29 ms, against
  61*, 49 and 24. That did not remove the second, and was not kept. Independent clients do not share a
  collector, so this counts against our figure but would not against a user's.

A last series at `fc5aa47` qualifies both findings. One run at 412,000/s and one of a minute at 310,000/s had slow
seconds with little stolen time; we did not trace them, and suspect the disk, which other tenants share too. And the
minute's CPU was 31, 29 and 29 us, so the gain from fewer messages shows clearly only in the short runs.
