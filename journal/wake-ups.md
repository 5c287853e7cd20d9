# Wake-ups and cache misses on the request path

This follows `request-path.md`. *The quiet machine* has 32 vCPUs of an AMD EPYC, one disk and loopback, with three nodes and
the driver on 8 cores each. Before each series there we wrote 38 to 88 GB to tmpfs and deleted them, because the host maps a
page at its first touch, for about 10 us. *The shared machine* gives all four processes 12 cores beside other work. Neither
has hardware counters, so figures are `perf` samples of CPU time: us for each applied write, summed over the nodes. *The path*
is everything but flushes, compactions and the population of the heap.

## Problem

At 405,000 writes/s a write cost 23 to 27 us, against a goal of 18, with 11 for the path. The earlier roofline gave the path 6.
It assumed one shard, and it left out wake-ups. After a split, each client's batches and each entry are half as large.

## Roofline

For two leaders at 205,000 writes/s each, 64 clients, and 2.6 GHz. A client's frame holds 7 requests, and an entry 670 writes.
The prices are from our profiles, so this is the floor of this design in this virtual machine, and an estimate.

| For one write | Count | Price | us | Cycles |
|---|---|---|---|---|
| Reads of client sockets | 0.16 | 4 us | 0.6 | 1,600 |
| Writes to them | 0.1 | 10 us, with the receiver's half of TCP | 1.0 | 2,600 |
| System calls for replication and logs | 30 an entry: 0.045 | 20 us | 0.9 | 2,300 |
| Threads woken | 20 an entry: 0.03 | 30 us | 0.9 | 2,300 |
| Reads of table files | 0.15 | 5 us | 0.8 | 2,000 |
| Copies and checksums of 300 to 400 bytes | 22 and 11 | 40 and 20 ns | 1.1 | 2,900 |
| Cache lines from memory or from another core | about 100 | 30 ns, if they overlap | 3.0 | 7,800 |
| Decoding, validation, evaluation and the response | | | 0.7 | 1,800 |
| **Sum** | **0.46 system calls** | | **9.0** | **23,000** |

## What each change gained

Quiet machine, `--rate 420000 --shard-size 2GiB --share-preload --duration 20s --split-at 3s`, **one run each**. A run this short
reads more cold rows than a long one. The two halves of the table ran on different machines, and the first row lost 18 s to its host.

| | CPU | Path | Scheduler | Socket writes | Fetch | Apply | Evaluation | p50, ms |
|---|---|---|---|---|---|---|---|---|
| No pacing | 25.4 | 24.3 | 3.8 | 3.1 | 3.4 | 2.5 | 1.20 | 6.8 |
| Loops poll every 1 ms | 22.5 | 21.1 | 3.0 | 2.9 | 3.1 | 2.5 | 1.08 | 6.2 |
| And entries 4 ms apart | 21.7 | 20.3 | 2.5 | 2.6 | 3.4 | 2.4 | 1.10 | 8.4 |
| | | | | | | | | |
| Loops poll and respond every 2 ms (366c38c); entries 2 ms apart | 19.6 | 18.0 | 2.6 | 2.1 | 2.8 | 2.3 | 0.93 | 7.5 |
| And prepared writes, prefetching and plain responses (66daa0a) | 19.8 | 18.8 | 2.6 | 2.3 | 2.8 | 2.4 | 0.84 | 7.2 |
| And three loops instead of six (never on main) | 18.5 | 17.2 | 2.3 | 2.1 | 2.6 | 2.2 | 0.77 | 7.5 |

### Paced rounds

Each frame woke a loop, the Raft queue, a fetch and the Raft queue again. Each first response woke a loop too, which then sent
it before the entry's other responses were queued. And the loop's epoll instance was in the runtime's, so every packet woke a
thread of the runtime, even while the loop was busy.

A busy node's loops now sleep on a `timerfd` between rounds, with their sockets out of the runtime's sight. The interval grows
from zero at 40,000 requests/s to 2 ms at 200,000. Only writes that the node leads and requests that it forwards count, because
those wait for a batch anyway. A round that leaves events or bytes unread is followed at once.

The first rule was a leaky bucket, which was either empty or full. No threshold for it suited both 60,000/s on one leader, where
latency matters most, and 67,000/s on each of three nodes. The price of pacing is up to one interval on the way in and one on the
way out, which also lowers the throughput of a fixed number of blocking callers. That was not measured.

Three loops were not kept. Parts that they cannot affect fell by 7% in that run too, and 5,000 connections need more than three cores.

### Entries in proportion to the rate

The spacing of entries stopped at 2 ms, so two children paid for twice their parent's entries. It now grows with the square root
of an entry's writes, which in a steady state is in proportion to the rate: 2 ms at 128,000/s, and 4 ms from 256,000/s (1ba7323).
Two alternating pairs on the shared machine, at 215,000/s on one shard:

| | Before | After |
|---|---|---|
| Path, us | 17.3, 17.1 | 16.0, 16.4 |
| p50; p99, ms | 7.9, 7.5; 16.3, 15.0 | 9.3, 9.2; 18.4, 15.9 |

### The ordered step

A transaction is a tree of six messages, which the fetch and the evaluator each walked, miss after miss. The submitter now copies
it into flat arrays while it is in the cache. That lets the evaluator prefetch 32 writes, their overlay chains and their retry
sessions in a few passes. The SHA-256 of a request with an idempotency key moved from the ordered step to the fetch.

| Shared machine, default mix | Evaluation, us | Elsewhere |
|---|---|---|
| Prepared writes; one run each | 1.64 to 1.45 | 0.4 more in the event loop |
| Prefetching; two alternating pairs | 1.20, 1.18 to 1.00, 0.91 | applying results: 0.81, 0.88 to 0.73, 0.74 |
| A plain response queued as its version | | responding: 0.60 to 0.52 |

**Together they save no CPU.** They stay because they move work off the one thread that all of a shard's writes pass: at over a
million holds a second on the quiet machine, the Raft queues took 0.81 us a hold before and 0.68 after.

### Recycling messages was slower

Once a write is prepared, its messages are garbage, so 15e0c62 returned them to a `sync.Pool`, and rebuilt them if a cutover sent
the write on. Decoding and submitting a hold then took 0.97 and 1.02 us, against 0.74 and 0.53. A goroutine wakes on any core, so
a pooled message is in no cache, and unlike a slab's it is not next to the previous one. ef94136 removed it.

## 5,000 connections

Quiet machine, `--rate 210000 --connections 5000 --interface frames`, single runs of 16 to 20 s. The p99 is that of each of the last eight seconds.

| Rounds | CPU | p99, ms | Seconds lost to the host |
|---|---|---|---|
| Unpaced | 79 | 16-28 | 28 |
| Polls 1 ms apart | 66 | 8-11 | 1 |
| 0.3 ms apart, when only a node's own clients counted | 75 | 10-18 | 14 |
| 1.5 ms apart, on four loops | 63 | 10-13 | 4 |

So forwarded writes now count too (3cd7def). One run of 185 s at 80782ba then applied 203,000 writes/s at 69 us, with no failure.
**Its p99 was 36 ms, and 24 seconds were over 25 ms, up to 118.** Pacing did not cure those, and they are still not traced. The
host took 0.4 cores in that run, and the driver used 6.7 of its 8. A read and a write for each request take 22 of the 69 us.

## What remains

The path takes about 17 us in these short runs, and no part is over a sixth of it. A leader still allocates 2 KB for each write:
440 bytes of frame, 670 of messages, 315 prepared, 306 in Raft's copy of the entry, and the rest in lists. A put makes no
allocation of its own, unless another node forwarded it. The objects, two to four a write, come from batches, Raft's messages,
rows read from files, increments, conflicts and reads.

An execution trace at 280,000/s counted 50 goroutine wake-ups for each entry on the three nodes. Half of a leader's belong to loop
rounds and their fetches. Removing them means one thread for each shard that also reads its sockets, and that could never wait for a table file.

## Wrong guesses

- We expected prepared writes and recycling to save 1.7 us. Preparing costs what it saves later.
- We expected longer entries to halve the socket writes. They fell by an eighth, because the first response of an entry woke the loop.
  That may also be why `request-path.md` found no gain in merging them.
