# Flat writes, and the limit of one shard

A write cost 19 to 25 us of CPU over three nodes. A prototype without splits, elections or recovery served 998,000 writes/s at 3 us.
The targets for the product were:

- 500,000 writes/s on a disk for five minutes, or 80% of that disk's rate, with a p99 within 25 ms in every second, at 10 us;
- 1,000,000/s on tmpfs, at 6 us;
- 1.3 times Dragonboat's holds on tmpfs, and its equal on a disk;
- twice 7502f6a's rate on `failed-holds` and `hot-counter`.

**All are missed.** This page says what each change gained, and what limits the rest.

*The quiet machine* has 32 vCPUs of an AMD EPYC, and runs nothing else. *Reserved cores* are those of a busy machine of the same kind, with data on tmpfs.
There the same build varies by 15%, so most single changes show only in a profile. No run had a wrong answer.

## What each change gained

*The ordered step* is all that the leader's Raft queue does, in us a request. Closed loops had 8,000 callers, for 4 or 5 s.

| Change | Measured on reserved cores, in rotation | Verdict |
|---|---|---|
| Plain writes are parsed, validated and prepared where they lie in the frame (d1ac7600). Conflicts and increments need no response message (2016b617). More prefetching | Together, in single pairs against their parent: 20 to 30% more on `failed-holds` and `hot-counter`. The log of `failed-holds` fell from 140 to 94 bytes a request. The next table has them apart | kept |
| An entry reserves no room for conflicts (d4e4a35f). Admission reuses its arrays (d62c81ac). Details share chunks (f8e81dd1) | Together, `failed-holds`: the leader allocates 3,170 bytes a request, down from 4,040. 407,000 and 391,000/s before; 425,000 and 383,000 after | kept |
| The client schedules calls in groups (ac82cc3e). The driver draws keys ahead (d2cc9851) | In the same two pairs, the driver's us: 7.9, 8.0 before; 6.9, 8.0 after. Under a backlog, the heap had taken a sixth of the driver's profile | kept |
| The submitter builds all that admission reads (58bb544f) | Admission on `failed-holds`: 0.40, 0.35, 0.34 to 0.30, 0.25, 0.23. Nothing on `hot-counter` | kept |
| A client's retry results stay in one array (9f4c9526) | The ordered step on `failed-holds`: 1.58, 1.53, 1.59 to 1.23, 1.38, 1.26. Nothing on `hot-counter` | kept |
| Prefetching the overlay's effects (b99f8669), and a conflict's value without a message (82572723) | Together: 1.42, 1.38, 1.36 after the row above | **no gain shown** |
| Huge pages for the whole heap, however few the cores (7fb8a25d) | Three cores a node, default mix at 250,000/s: 18.8, 19.1, 19.5 to 20.4, 18.2, 18.2 us a write. Time in prefetches 2.3, 2.5, 2.3 to 1.8, 1.7, 2.1 s. RSS rose by 260 MiB | kept |
| Replicas keep results as they were logged, and add 32 KiB at once (f859ef4b) | Applying results, in the same runs: 1.9, 1.5, 1.8 to 2.0, 2.1, 2.1 s | **reverted** |
| `PREFETCHW` ahead of the queues, the entry and the overlay | The ordered step: 1.36, 1.18, 1.34 to 1.31, 1.24, 1.29 on `failed-holds`, and 0.90, 0.83, 1.18 to 0.92, 0.98, 0.98 on `hot-counter` | never on main |

Five of those were later run apart, in rotation: 2,000 callers for 6 s, on shared cores of a very busy machine. Bytes repeat well there, and CPU poorly.

| Build | `failed-holds`: the leader's us a request | Its allocated bytes | `hot-counter`: us a write on three nodes | The leader's bytes |
|---|---|---|---|---|
| Before d1ac7600 | 12.9, 10.8, 10.7 | 4,882, 4,926, 5,083 | 10.1, 8.9, 10.0 | 1,962, 2,012, 1,970 |
| d1ac7600, parsing in the frame | 11.5, 8.8, 8.9 | 3,973, 3,912, 4,167 | 9.7, 8.2, 9.3 | 1,472, 1,494, 1,476 |
| 2016b617, no response message. It alone shortens the log, by a quarter | 9.2, 10.5, 9.3 | 3,579, 3,688, 3,656 | 7.8, 7.2, 8.3 | 1,240, 1,253, 1,242 |
| Before d4e4a35f | 9.3, 8.4, 8.2 | 4,310, 4,282, 4,354 | 8.4, 8.9, 8.2 | 1,319, 1,320, 1,315 |
| d4e4a35f, no room for conflicts | 8.2, 8.2, 8.6 | 3,713, 3,613, 3,686 | 9.5, 8.0, 9.8 | 1,260, 1,251, 1,235 |
| f8e81dd1, chunks of details | 8.2, 7.0, 9.3 | 3,722, 3,668, 3,714 | 9.6, 7.1, 9.1 | 1,253, 1,229, 1,223 |
| d62c81ac, admission's arrays | 9.0, 7.6, 9.2 | 3,693, 3,879, 3,543 | 8.7, 7.4, 8.3 | 1,249, 1,231, 1,273 |

So d4e4a35f made all of its row's gain, and the last two show none.

Further changes ran on the quiet machine, in rotation, with 8 cores a node and 32,000 callers for 4 s on tmpfs. Each row adds to the last. Cells are thousands of writes a second.
The machine grew faster from round to round, so compare within a column's position.

| Build | `failed-holds` | `hot-counter` |
|---|---|---|
| 7502f6a | 474, 547, 537 | 599, 653, 805 |
| The changes above, and [a processor limit of at most 3](slow-seconds.md) | 564, 587, 666 | 768, 841, 982 |
| The Raft queue runs its tasks between the entries of a backlog (f6cbd41e). It had evaluated all fetched writes, and then waited for new fetches | 605, 669, 661 | 793, 906, 895 |
| An array indexes the cached conflict values (b3b3f0fa) | 570, 554, 676 | |
| Counters need no allocation (e094f0ab) | | 855, 1,010, 959 |
| A fetch builds the stored row's conflict (d207813d) | 585, 601, 740 | |
| Profile-guided optimization; never on main | 623, 542, 773 | 931, 911, 1,090 |

The change of the Raft queue gains 5% at the median, and that of the counters 7 to 11%. The driver limits `failed-holds`, so the two changes for it show only in the leader's profile: its ordered step took
1.06 us a request before f6cbd41e, 0.94 after it, and 0.94 with both, in one run each on reserved cores. **They show no gain there either.**
Profile-guided optimization won four pairs of six, and would recompile every package for each build of the binary.

## Wrong guesses

- **That results cost cache misses.** Applying one takes 0.24 us on each replica, and we expected positions in the log to remove most of that. With the table
  in the cache, it took as long: the time is in varints and small copies. Positions that are never decoded would save those 0.7 us of about 15. But a watermark,
  the table's size and a flush all need the decoded form.
- **That stores to cold lists stalled the ordered step.** The profile charged 13% of it to three lines that only copy a struct. Prefetching their targets changed nothing.
- **That the gain over the parent commit was one over 7502f6a.** Credits, locks and watches had meanwhile added work to each write. The changes mostly won that back.
- **That more versions in memory would end the fetches.** The [version cache](version-cache.md) already is exact, at 32 bytes a key. What remains is the first touch of
  a preloaded row, the filters that prove a new key absent, and gets, which need values. No cache of written versions has those.

## Against 7502f6a

Closed loops on tmpfs, with each build's own driver. The quiet machine's runs predate 58bb544f. Cells are thousands of writes answered a second, conflicts included.

| Mix | Cores a node; callers | 7502f6a | Now |
|---|---|---|---|
| `failed-holds` | 4 reserved; 8,000 | 522, 504, 590 | 552, 592, 506 |
| | 8 on the quiet machine; 16,000 | 561 | 612 |
| `hot-counter` | 4 reserved; 8,000 | 676, 674, 650 | 793, 775, 695 |
| | 8 on the quiet machine; 16,000 | 717 | 789 |

That was 1.06 and 1.15 times by the medians on four cores, against a target of 2. The driver's share fell from 7.3 to 6.1 us, and from 4.1 to 3.3.
At 34dbf8b5 both are 1.2 times; [docs/performance.md](../docs/performance.md#one-shards-capacity) has the runs.

- **The driver limits `failed-holds`.** With 32,000 callers it took 7.5 of its 8 cores, and the leader 5.4, with its ordered step 80% busy. A request has three values of 256 bytes,
  which the driver generates, encodes and sends, and each conflict's value is checked. Twice 7502f6a's rate would leave it 7 us for that; it takes 9 to 11.
- **The ordered step limits `hot-counter`.** It was 95% busy at 922,000/s, and a write spent 19 of its 29 ms on the node in the queue before it.

## Other mixes and interfaces

The same page has reads, seat maps and unary calls. Three cases are slower than on 7502f6a.

- **`reads-only`, 0.7 times, at a median of 4 ms against 2.** [Follower reads](follower-reads.md#large-nodes) still begin near 1,060,000 gets/s on 8 cores, and then the driver needs 8.3 us a get instead of 5.7.
  But one run took less CPU than 7502f6a, on half of the driver's cores, and was as slow. There the callers waited, probably for a round or for the client's batch. That is not traced.
- **Unary calls, 0.95 times.** The nodes take 143 us for each against 131. That is not traced.
- **A command takes 20 ms against 16**, and `--version` 17 against 13, by medians of 30. The S3 client links `klauspost/cpuid`, whose initialization took 3.3 ms in this virtual machine.

On 12 reserved cores of a busy machine, in two pairs of 2 s, `single-key`, `large-values`, `hot-partition`, `monotonic-orders` and `seat-map-readers` were within the noise.
`read-then-write` was 7 and 21% slower there, before the change to follower reads, and has not run since.

Sending a client's batch at 20 requests, without waiting for its timer, gave 407, 448 and 429 thousand writes/s from 4,000 callers, against 418, 407 and 405. It was never on main.

## What limits one shard

**The ordered step, without a disk.** These figures predate f6cbd41e. It took 0.9 us for an increment, 1.3 for a failed hold, and up to 1.6 for the default mix. So one shard saturated near 800,000, 610,000
and 690,000 writes/s with cores to spare, and at 1,080,000 single-key holds. The prototype's 0.3 us covered little but the conditions. A failed hold's time divides like this:

| Part | us |
|---|---|
| Conditions and the overlay, with prefetching | 0.30 |
| The retry result, with the conflict's value | 0.40 |
| Admission and the clock gate | 0.25 |
| Outcomes, Raft, fetches and reads | 0.35 |

No line has over 3% of it. Doubling the rate therefore needs a second thread: admission and the gate on a queue of their own, or the entry's encoding behind the evaluation. Each gains about
a quarter, and splits the state that a cutover must stop at one index. Neither was built.

**The driver, after a split.** Offered 1,040,000/s on the quiet machine, two children applied about 910,000/s, with the driver's 8 cores saturated. On a second host, 14,000 callers got 773,000/s from three children, at 18 us and with 0.9 cores stolen. It takes 7.5 us a request at 700,000/s:
2.5 to submit it, 1.9 to generate and check it, and the rest in receiving, timers and the runtime.

At 34dbf8b5, 800,000/s offered for 20 s gave 765,000 applied at 15 us. The p99 of 1.8 s was nearly all the driver's delay in sending, with 0.9 cores stolen.

**CPU is spread.** At 468,000/s on a disk, a write took 20 us over three nodes: flushes 3.5, client sockets and decoding 3.8, fetches 2.8, applying 2.6, the ordered step 1.6, and the rest in the log,
peers, reads and the runtime. System calls are a fifth of it.

**The disk.** At 520,000/s offered for 130 s, the nodes wrote 445 bytes each for a write, and 624 MB/s in all. The disk alternated between over 1,200 MB/s and about 300, for seconds at a time.
In the slow periods each log sync took 100 ms. The backlog reached 10 s, and 1.1 million requests failed.

## Slow seconds

[slow-seconds.md](slow-seconds.md) has the causes. A first attempt read each node's metrics and the stolen time once a second, and every process's `GODEBUG=gctrace=1`. It assigned a second
with a p99 over 25 ms to the first cause that was present. That overstated the collector, because each leader collects in two seconds of three.

| Run | Stolen cores | Storage pressure | Syncs over 10 ms on two nodes | The driver's collector | A node's collector | Other, or the first 3 s |
|---|---|---|---|---|---|---|
| 385,000/s for 305 s on the disk, after the fixes below | 0 | 30 | 25 | 34 | 97 | 13 |
| 520,000/s for 130 s on the disk | 18 | 26 | 68 | 12 | 3 | 3 |
| 700,000/s for 15 s on tmpfs | 0 | 0 | 0 | 5 | 3 | 1 |
| 250,000/s for 60 s on tmpfs, three reserved cores a node | 4 | 0 | 0 | 7 | 9 | 3 |

- A node marks for 5 to 25 ms without a backlog. The driver marked for 60 to 120 ms, and most of its pointers were in operations that an earlier backlog had left in its pools. It now drops those, and marks for 33 to 48 ms.
- On three cores, the worst seconds (190 to 410 ms) came as the heap passed the 1.5 GiB that had huge pages, and as a flush began. The first is fixed. The sort that starts a flush still does not yield.

**That five-minute run had 199 slow seconds of 305**, most of them between 26 and 60 ms, and no failed request. It wrote 518 MB/s, which is 83% of the average of the saturated run, on another host.
Its worst seconds, up to 2.1 s, came after 230 s, when compaction ran.

## Not built: values that are written once

A flush would store keys and positions in the log. The prototype is f1198e11, which 2fcd71ac removes. It survives no restart, and reclaims no segment.
On 7502f6a it had cut a write from 592 to 333 bytes on each disk, and its CPU by an eighth. It ran again on the quiet machine, at 371,000/s for 36 s through a split:

| | Bytes on each disk | CPU, us | p50 / p99, ms | Slow seconds |
|---|---|---|---|---|
| The product, two runs | 383, 382 | 20.2, 18.6 | 10 / 40, 13 / 172 | 17, 25 |
| The prototype, one run | 326 | 17.1 | 22 / 725 | 24 |

The product's bytes omit its last flush: five minutes take 466. So the ceiling is 30% fewer bytes and an eighth less CPU. That meets the target of 400 bytes, but not that of 10 us.
The tail was worse, with slow log batches throughout. Probably that is because no segment is reused, and values are read back from the disk; it was not traced.

A store would also no longer be a set of files that holds one state. Cuts, merges, snapshots, captures, backups and the scrub all rely on that, and so
does the log's freedom to drop what is flushed. Each would need a second path, and its own fault tests. **We decided against it.**

A larger version cache was not built either. `--cache-size` already enlarges it, and `kv.Fetch` takes 1.1 us of a write's 14 at 580,000/s on a small shard.
