# The request path

This follows `write-path.md`. `wake-ups.md` corrects its roofline, and `dragonboat.md` its comparison.
Unless stated, figures are from a quiet 32-vCPU virtual machine (AMD EPYC, one disk, loopback),
with three nodes and the driver on 8 cores each. CPU is the three nodes' sum for each applied write.

## Problem

At release 7744f2b a write cost 25 to 30 us, and the leader allocated 3.3 KB for it. Once storage had its own redesign, the
path from the socket to the log and the memory table was the larger half. 400,000 writes/s at 18 us leave it 11.

## Roofline

An estimate for a write of the default mix, in a client's batch of 14 and an entry of 800, at about 3 GHz. The prices come
from our profiles: 7 to 12 us for a socket write over loopback, 2 to 4 for a read, and about 200 ns for a cache miss.

| | For one write | us | Cycles |
|---|---|---|---|
| System calls for clients | 1/14 of a poll, a read and two writes | 1.5 | 4,500 |
| System calls for replication and logs | 1/800 of about 30 | 0.5 | 1,500 |
| Copies of 300 to 400 bytes | 4 on the way to the entry, 1 into Raft, 2 for each follower's frame and 2 on receipt, and 3 on each replica: 22 | 0.9 | 2,700 |
| Checksums | 11 | 0.2 | 600 |
| Decoding, validation and the response | about 30 fields | 0.5 | 1,500 |
| Changes of core | 4, each with several cache lines | 1.2 | 3,600 |
| Finding the row, and 3 inserts | about 12 misses, overlapped | 1.0 | 3,000 |
| Evaluation | | 0.2 | 600 |
| **Sum** | | **6** | **18,000** |

So bytes are cheap here, and system calls and misses are not. At 420,000/s the leader's profile had 10.4 us a write, its
flushes included: event loops 3.5, fetches 1.7, the Raft queue 1.4, applying 1.0 and the scheduler 0.7.

## What each change gained

| Change | Alone | Kept |
|---|---|---|
| Entries up to 2 ms apart instead of 1, which only a shard above 125,000 writes/s reaches | 16.6 to 14.7 us at 420,000/s, for 1.2 ms of median latency. One run each | yes |
| Requests decoded into slabs | 7 allocations a request to 0.2; 320 to 470 ns to 260 to 280, on a busy machine | yes |
| The version cache | see `version-cache.md` | yes |
| Retry results without pointers, and a cache of the last session | 0.20 to 0.08 us a hold in each follower's profile | yes |
| Keys hashed in the fetch | with the last row and the next, evaluation fell from 0.66 to 0.35 us a hold in the profile. Not measured alone | yes |
| Prefetching each request level by level in the ordered step (72dc175) | 9.2 us a hold with it, 9.4 without. One run each | no |
| One socket write for each client batch, waiting up to 2 ms for its last response (dc21da2) | 16.6 us with it, 16.7 without, and 0.4 ms slower. One run each | no |
| Three event loops instead of six | 14.7 us either way | never on main |
| A summary of each request for admission; plain responses built outside the ordered step; a list for short route tables; a ring for the client's attempts | each was 0.1 to 0.5 us in a profile, below the noise of a run | yes |

The first changes were then timed end to end, each against its parent commit: three alternating pairs of 22 s at 130,000/s
over 16 connections, on a 512 MiB shard. Each pair of commits had one 8-core machine for its nodes and the driver, which
lost 5 to 33 s to its host.

| CPU a write, us | Before | After |
|---|---|---|
| The compact log (449f739) | 31.9, 30.6, 31.3 | 31.5, 31.3, 30.9 |
| Slabs (378c93b) | 31.5, 30.8, 31.3 | 30.9, 31.4, 31.4 |
| The version cache (ac47fd9) | 28.5, 30.6, 31.3 | 28.9, 30.7, 30.6 |
| Retry results (a9d9a69) | 30.1, 28.9, 29.4 | 29.4, 29.1, 29.5 |
| Everything from 7744f2b to 48eb7ae, in storage and replication too | 32.1, 31.4, 30.8 | 20.7, 22.5, 20.0 |

**None of the four shows alone.** Their profiles promised under 1 us each, and at this rate the fixed costs of entries and
wake-ups are far larger. They stay because they shorten the threads that limit a shard near a million requests a second,
which this series does not test.

## Against Dragonboat

`bench/peers/holds` at deea0c2, in applied holds a second, with the p99 in ms:

| | splitkv | Dragonboat |
|---|---|---|
| One search with trials of 5 s, during or before which the host took 314 s of CPU | 936,000 (20.2); 988,000 failed requests | 851,000 (21.4); 900,000 (33.6) |
| Two more trials at those rates, undisturbed | 15.9, 18.9 | 28.5; 29.1 with two batches in flight |
| CPU a hold there, us | 7.7 to 8.1 | 5.3 to 6.1 |
| Single trials of 60 s | 495,000 (11.2); at 720,000, 4% of requests failed | 360,000 (269) |

That is 1.1 times in short trials, against a goal of 1.3. At 900,000 requests/s a profile had the leader's Raft queue about
60% busy and the driver at 5 to 7 of 8 cores; what ends it at 1.1 million was not traced. Nor was the failure at 720,000/s
for a minute, or Dragonboat's slow minute, which may be our server's fault. So the long trials give no ratio.

## 5,000 connections

With Go clients the driver needs 33 us a request, and saturates its 8 cores at 210,000 writes/s: p99 was 69 and 96 ms in two
short runs. A lean client needs 29, of which 18 are system calls. With it, one run of five minutes through a split applied
203,000 writes/s, with no failure and a p99 of 16.3 ms. But 20 seconds had a p99 above 25 ms, up to 112. They were not traced.

## 60,000 writes/s

Three alternating pairs of 15 s for each mix, with nodes and driver sharing one 8-core machine, which they nearly saturate:

| Median p99, ms | 7744f2b | 48eb7ae |
|---|---|---|
| `default` | 27 | 36 |
| `failed-holds` | 19 | 16 |
| `hot-partition` | 15 | 20 |
| `moving-hot-spot` | 49 | 43 |
| `monotonic-orders` | 18 | 15 |
| `large-values` | 32 | 39 |
| `mass-expiry` | 10 | 17 |
| `seat-maps` | 86 | 81 |
| `reads-only` | 3.0 | 7.9 |
| `single-key` | 21 | 22 |

`hot-partition`, `mass-expiry` and `reads-only` were slower in every pair, and most mixes took up to 10% more CPU. The cause
is not known. With two requests in a batch, this load is system calls and wake-ups, which none of the above reduces.

### A search for added waits, which found none

We compared the request path of 054f21b with that of 7744f2b. By their code, the suspects do not delay this load:

- The entry spacing of 2 ms differs from the old 1 ms only after an entry of over 125 writes: here, after a stall or a slow commit.
- Frames are spaced only on the lane of forwarded requests, and a leader advises no relay on its own machine.
- The delayed commit index concerns only followers. The leader answers at its own commit.
- A confirmed read passes its admission queue in the same step of the Raft queue, and has at least as many workers as before.

The measurements decide little. They are three pairs of 6 s, with 64 connections and a 32 MiB shard, on a shared 32-core machine
with a load average of 75 to 150. The p99 of the driver's own send delay was 3 to 25 ms.

| p50 / p99, ms | 7744f2b | 054f21b |
|---|---|---|
| `reads-only`, alternating, 8 cores a node | 2.9 / 14.0, 2.5 / 17.8, 1.4 / 8.8 | 3.3 / 13.2, 3.0 / 13.0, 1.4 / 6.6 |
| `reads-only`, both at once | 3.3 / 15.5, 2.3 / 9.6, 3.3 / 16.6 | 3.6 / 12.6, 2.5 / 10.2, 3.6 / 14.6 |
| `default`, both at once | 40 / 537, 21 / 226, 15 / 73 | 27 / 113, 18 / 100, 17 / 70 |

The higher p99 did not reproduce, but this noise would hide it. The p50 of reads was 0.02 to 0.5 ms higher in all six pairs.
With 5,000 TLS clients the driver was starved under both binaries, so those runs say nothing.

A write took 6 to 27% more CPU in five pairs. In one profile of all three nodes, populating the heap was 1.1 s of the difference
of 1.4 s; an earlier profile of the leader alone showed the reverse. It remains a suspect for short runs: unlike a system call,
a fault from user mode (see "The slow start") keeps its Go processor, so a stop of the world must wait for it.

**A deeper pipeline showed no gain.** A third small entry waits for a commit, or for 128 KiB, which is 6 ms of this load. We let
it go with 64 writes, 2 ms after the previous entry, and delayed every peer message by 1.5 ms in both binaries to model a network.
Six alternating pairs on the same machine:

| ms | Unchanged | Deeper |
|---|---|---|
| p50 | 12.3, 14.3, 17.7, 13.4, 12.5, 12.5 | 14.8, 14.7, 26.6, 12.0, 11.6, 17.0 |
| p99 | 27, 52, 45, 30, 28, 27 | 35, 50, 62, 30, 31, 44 |

In three more pairs, run at once, its p50 was 1 to 5 ms lower out of about 33, and its p99 higher twice. It was never on main,
and is untested on separate machines.

## What still allocates

A put or a delete makes no allocation of its own between the socket and the memory table, but the leader is not free of
them: about two for each write of the default mix, and 1.9 KB. They are the chunks of slabs, the slices of each batch, Raft's
messages, and the results of increments, conflicts and reads. Nor were the copies removed; at 40 ns each they were not worth
a buffer's ownership passing between tasks.

**Slabs are never reused.** A request can outlive its response: in a peer's send queue after a timeout, and in the
evaluator's overlay until its entry is applied. One wrong release would store another client's value. The collector's
price is clearing cold memory, about 0.3 us a write.

**The generated code still decodes every field.** The slab decoder only finds the bounds of messages, so a new field needs
no second parser. A fuzzer compares the two.

## The slow start

A jump to 60,000 writes/s had one slow second. `MADV_POPULATE_WRITE` holds the address space's lock while it clears a huge
page, and Go's allocator waits for that lock while it holds the heap's. The heap now faults each huge page from user mode
first. In four alternating pairs, a prototype of this took the worst second from 10, 48, 37 and 58 ms to 10, 8, 8 and 7.

At 900,000 requests/s on a freshly booted virtual machine, allocation still outruns the faults: the first trial had a p99 of
171 ms, and the next 13. We tried to cap the collector's headroom at the pages already present. Its two trials were worse, but
on a disturbed host, so they prove nothing. It was never on main.

## Wrong guesses

- We took the number of response writes for the largest waste, and expected 1 us from merging them.
- We built the prefetching that `write-path.md` had already found useless, on the theory that something else had been the
  limit then. The misses were in the retry table and the overlay, not in the requests.
- We expected allocation to be most of decoding. It was about a third.

## The resulting parts of a node

| Part | Design | Reason |
|---|---|---|
| Raft log | one segmented log for all replicas | one fsync serves every shard, and one record can change several shards atomically |
| Store | hash-indexed memory tables over a [Pebble](https://github.com/cockroachdb/pebble) database, which only ingests finished files | the files are always the state at one log index, so a cut and a deletion are file operations |
| Disk | the log goes first, then flushes and snapshots, then compactions, [paced](../docs/storage.md#disk-bandwidth) below the measured bandwidth | a capped disk serves writes in arrival order, so a flush would stall every commit |
| Catalog | the state of each replica, kept in the Raft log | no vote or entry can become durable before the replica that made it. A directory that no record claims is deleted at start |
| Transport | checksummed frames over TCP, with one connection, for both directions, for each lane in use: control, request, bulk and ping. Pings use theirs only behind unacknowledged entries, from 256 KiB/s on | a snapshot or a flood of requests does not queue ahead of a heartbeat, nor an entry ahead of a clock reading |
| The Go client's connections | epoll loops on at most three quarters of the cores, which merge all connections' requests into batches. A busy node reads them in [rounds](../docs/architecture.md#rounds) | thousands of clients neither queue ahead of Raft in the Go scheduler nor lengthen garbage collections, and many requests share each wake-up and socket write |
| Cores | new requests and background work [yield](../docs/overload.md#fairness) while every core is busy | a saturated Go process otherwise polls the network only every 10 to 20 ms |
| The Go client | one mutex, for decisions only; each connection encodes and writes by itself, and its receiver never waits for that mutex | one client keeps up with thousands of nodes |
| Port | one, for gRPC, the Go client's frames and peers | one address and one certificate to configure |
