# Sharing a capped disk

## Problem

On separate machines with disks capped at 50 MiB/s, 25,000 writes/s used a third of the bandwidth, yet p99 rose from about 20 ms to 90 ms for two seconds in every eight. Those were the flushes. `--disk-throttle` had hidden this, because it always served the log first. A real cap does not.

The machines were virtual, with a round trip of 3 ms and noisy hosts. Their cap is Linux's block throttle, which grants a budget every 100 ms. Figures are single runs.

## What the disk does

A script wrote and synced 32 KiB every 2 ms, beside one background writer, for 3 s each:

| Background writer | Log, MB/s | Background, MB/s | Log sync p99, ms |
|---|---|---|---|
| None | 15.2 | 0 | 1.1 |
| 512 KiB pieces, asynchronous write-back (what a flush did) | 4.0 | 51.9 | 82 |
| 128 KiB pieces, one outstanding at a time | 3.6 | 48.5 | 87 |
| 256 KiB pieces, paced to 25 MB/s | 15.2 | 24.7 | 1.0 |
| 512 KiB pieces, paced to 32 MB/s | 15.4 | 32.0 | 0.9 |

The first guess was the second row: keep one small background write outstanding, and the log waits behind at most that one. It needs no estimate, and works for a disk that is merely slow. It fails for a cap, where the writer spends each budget in its first milliseconds. Only a rate works, and 90% of the cap is enough.

## Decision

A node finds that rate as congestion control does, with the log's sync time as its signal (`diskio/bandwidth.go`).

- **It does nothing until the evidence is strong:** the log stalled for 40% of half a second in which background writes exceeded its own. A stall counts from twice the fastest recent sync, so a disk with slow syncs is never paced.
- **The estimate starts from the highest throughput seen**, not the current one, and stalls lower it to no less than 70% of that. Other tenants' stalls therefore cannot starve compaction.
- **It rises ever faster while nothing stalls**, so a wrong estimate is gone in seconds.
- **Flushes go before compactions**, and always get half of the log's rate. With 80%, a log at 55% of the cap stalled in every flush, although flushes need only about 0.6 bytes for each byte of log.
- **`--disk-throttle` is the same scheduler with a known rate.**

| 2 GiB shard, 50 MiB/s cap, 2 connections | p99 of a second with a flush, ms | Of other seconds |
|---|---|---|
| Before, 25,000 writes/s | 43 to 99 | 17 to 29 |
| After, 40,000 writes/s | 104 in the first, 44 in the second, then 12 to 27 | 10 to 21 |

With the later changes to compaction ([compaction.md](compaction.md)), 65,000 writes/s ran for 330 s on that disk at a p99 of 23 ms. On an uncapped disk that three nodes shared at 300,000 writes/s, pacing never started (one run).

## The estimate is also a signal

The log's rate over the bandwidth says that a disk is too slow long before a backlog does. That is what starts a split in [relief.md](relief.md). Two changes made it early enough, measured together: the estimate is kept for an hour instead of a minute, and a replica's first flush is 24 MiB instead of 128.

## A reserve for the log

Under `--disk-throttle 25MB`, p99 was about 20 ms while any flush ran, and 6 ms between flushes. The flush spent the whole burst budget, so each batch of the log waited for its own bytes and for a timer. The log now has 10 ms of budget that nothing else may spend. A measured bandwidth never delayed the log, so nothing changes there.

| 42,000 writes/s, 4 connections, tmpfs, shared machine, in alternation | p99, ms | Seconds with the second flush, ms |
|---|---|---|
| Before | 18.0, 15.3 | 13 to 21 |
| After | 9.4, 14.1 (one slow first second) | 4 to 11 |

The cost was missed at first. The delay had also made batches large, and small ones waste bandwidth on padding; [relief.md](relief.md#the-logs-padding) has the cure.

## Reads of a lagging follower's log

A rolling restart at 15,000 writes/s on 40 MiB/s disks failed 21,203 requests in the 3 s after one node returned. Its leader read the missing log at the cap, and row fetches that missed the page cache queued behind those reads. Now a leader whose writes were recently delayed reads at three times the shard's write rate. A fixed share of the bandwidth was rejected on paper: it could be below the write rate, and the follower would never catch up.

| A follower returns after 40 s; cold page cache; two clusters each | Failed requests | p99 of a second during the catch-up |
|---|---|---|
| Before | 50,231 and 59,219 | 390 to 860 ms, for 5 s |
| After | 0 and 0 | 80 to 280 ms, for 15 s |

Latency is still high, probably because a read of 1 MiB with its read-ahead spends a whole budget of the cap at once.

## Later: reads, other programs and quiet shards

**One piece at the disk.** The table above dismissed this because it fails under a cap. It is still
the best answer to a disk that is only slow, and the two combine. Three logs of 125 MB/s beside three
writers of 4 MiB files, 2.5 s each, once, on a shared machine:

| Background writer | MB/s | Log sync p99 / max, ms | Cores |
|---|---|---|---|
| None | 0 | 5.0 / 13 | 0.46 |
| Write-back 1 MiB behind, as Pebble does | 802 | 10.1 / 105 | 1.50 |
| **Each 512 KiB sent once the last has arrived** | 1,269 | 3.9 / 8 | 1.69 |
| Direct, 1 MiB | 1,287 | 6.2 / 21 | 0.69 |

Direct writes save most of the CPU: filling the page cache took 2.8 us of a write's 39. They were not
adopted, because a follower's page cache is what lets it lead at once after a split or a failure.
Doing the write-back ourselves also ended Pebble's full sync for each 512 KiB on anything but ext4.

**The estimate ate itself.** The peak was measured again every 30 s, under pacing. While another program
stalled the log, each new peak was 70% of the last, down to a floor that the log's own rate set, and
pressure lowered that too. A peak now falls only in a window that the disk alone limited. If five
seconds of pacing leave the stalls as they were, one window goes unpaced, and if that is no worse and
flushes are behind, pacing stays off.

Three versions failed on the simulated disk first. A fixed floor of 80% or 70% of the peak stalled for
ever under a cap of operations, where the peak leaves the log none. "No piece had to wait" never
identified a disk that had become slower, because pieces bunch up in the start of each period. And a
stale estimate made a surge look like a saturated disk, so a log that sets a new peak without a stall now
discards it.

**And then it failed a five-minute run anyway.** At 420,000 writes/s the host slowed the disk for a few seconds,
several times. Each time the estimate fell within a second, as designed. But it could rise only by 7% in
two seconds without any stall, and a shared disk has a small one more often than that. So three nodes
stayed at 350 MB/s for 10 to 30 s, on a disk that gave 725 MB/s at other times, with few slow syncs. Flushes starved,
the limit on the log (below) acted on the wrong estimate, 7.7 million requests failed, and the disk nearly filled.
The simulated disk had only ever changed for good. A disk that has been faster is now probed without pacing,
at doubling distances, and a faster probe discards the estimate. Only three probes that agree let it slow
requests or start compression. The price is paid by a cap that really was lowered: its log stalls for 8% of the first 30 s.

**Reads** get a second limiter with the same estimator. `RWF_NOWAIT` tells a miss of the page cache from
a hit at no extra system call. The kernel's read-ahead, 8 MiB here, would evade the pacing, so it is off.
This was tested only on the simulated disk.

**A quiet shard waited behind the busy one's log.** Larger memory tables made that worse, as pressure
comes later. 90,000 writes/s offered at `--disk-throttle 20MiB`, timeouts of 200 ms, 2,000/s on a second
shard; single runs on a shared machine:

| | Surge, s | Quiet shard's failures | Busy shard's goodput |
|---|---|---|---|
| No limit | 14 | 12,786 | 64,000 |
| The log is kept at 90% | 28 | 880 | 54,000 |

The count did not grow with the run's length, so those probably fall into the first second, before the
feedback acts. A limit that is always on would close that, but would make a wrong estimate an outage.
Letting a quiet shard's records overtake others in the log was rejected on paper: checkpoints and catalog
records are barriers, and under a cap the stall is in the disk, after any reordering.

## Later still: real caps, and a smaller estimator

The probes above had met only the simulated disk. These runs put each of three local nodes into a block-throttle
cgroup of its own (`blkio.throttle.write_bps_device`), on a **shared** machine, once each:

    splitkv bench onsale --local-nodes 3 --connections 8 --no-split --freeze-automation \
        --neighbor-rate 2000 --node-arg=--memory-limit=3GiB --rate RATE

A cap that fell from 150 MiB/s to 20 or 30 for a few seconds failed no request at 120,000/s, with the probes or
without them. Nor did four such falls, to 60 to 140 MiB/s for 2 to 5 s, at 405,000/s on a quiet machine: the worst second was 1.2 s at
9ca7879 and 1.1 s at 1ea145d, and p99 was back within 25 ms about 8 s and 2 s after the last. **Another program did cause a collapse:** `dd bs=4M oflag=direct` in the same cgroup.

| 100,000/s, 120 MiB/s shared with `dd`; each row adds to the last | Seconds | Applied/s | Failed |
|---|---|---|---|
| 9ca7879 | 45 | 25,600 | 2,930,000 |
| The estimator below | 45; 35 | 56,000; 68,000 | 1,260,000; 861,000 |
| Urgent pieces do not wait for each other; log batches of 8 MiB | 35 | 81,000 | 72,000 |
| A flush syncs four files at once | 35 | 96,000 | 0 |
| **Urgent pieces queue at most 100 ms** | 35 | 93,000 | 0 |

So the estimate was only part of it. A disk is shared by the bytes that each program has queued, and one piece of
512 KiB beside 4 MiB gets a ninth. Each file's sync also took several turns in that queue.

The unbounded queue was wrong for a disk that the node fills by itself, which we saw only after committing it:

| 75,000/s at 30 MiB/s, about 1.3 times the capacity | Busy shard's goodput | Quiet shard's p99, ms |
|---|---|---|
| 9ca7879 | 58,700 | 169 |
| Unbounded, whenever flushes are urgent | 50,500 | 1,737 |
| Unbounded, only after pacing has failed to end the stalls | 56,400 | 1,516 |
| **Bounded, with preallocated log segments** | 54,500 | 30 |
| The same with `--mix json-values`, which compresses | 73,000, all that was offered | 19 |

A growing segment cost each sync two more blocks, the inode and the bitmap, which the estimator does not count:
500 synced writes of 32 KiB took 20.2 MB in 1,937 operations, and 18.4 MB in 1,504 after `fallocate`.

**An estimate is now discarded, never repaired.** It starts only from half a second without pacing, and ends when
the disk delivers clearly less, or when stalls continue at its floor. That replaces both kinds of probe, the best
and the probed rate, and the urgent class of writes.

| Tried on the simulated disk | Result |
|---|---|
| A floor of 70% of the peak for urgent work | A short window overstates the peak, so a lowered cap was measured again and again. It is 60% |
| Urgent work ignores a stall unless most recent intervals have one | At one frequency of foreign stalls, increases and decreases cancel, and a stale rate stays |
| **Urgent work adds 4% in each interval without a stall** | Every such rule has that frequency, but larger steps leave it within seconds, upwards or through the floor |

The price: under a cap of operations, flushes that are about to slow writes may now stall the log.

**Smoothing flushes gains nothing.** We expected much from writing a flush only as fast as the next table fills.
Three synthetic logs of 116 MB/s beside three flushes of 80 MB a second had a p99 of 5.7 to 7.3 ms with the flushes
in bursts, and 4.7 to 22 ms with them spread evenly. It was not built. What hurts is a disk that is slow for
100 to 500 ms, less than the estimator's window, so no piece now starts while the log's batches are slow.

**Catch-up has no pacing of its own.** A follower returned after 25 s, at 20,000/s on a cold shard of 2 GiB with
reads capped at 60 MiB/s. The worst second was 95 ms with its own rule and 92 ms with the scheduler alone, and no request failed.

## Limits

- The first flush after a start stalls the log, for up to half a second.
- The signal includes the time until the log's goroutine runs again, so saturated cores can start pacing on an uncapped disk.
- A disk whose one cap covers reads and writes is seen as two.
- Nodes that share a disk estimate it separately.

## The resulting rules

Requests wait for the log, and for reads that miss the page cache, so those go first. Flushes, replicas that move and reads for a lagging follower come next, and then compactions. Each has one piece of at most 512 KiB at the disk at a time, and for up to 2 s none while requests find the disk slow.

That is not enough on a disk with a cap of bytes or operations, where a flush spends each period's budget at once. When requests stall beside background I/O, a node measures the bandwidth, and paces that I/O just below it. It does so separately for reads and writes, probes upwards, and stops after an hour in which nothing had to wait. A surge's first flush is small, so that a node learns its bandwidth early. `--disk-throttle` sets the write bandwidth instead.

| Condition | The node |
|---|---|
| The disk becomes slower | postpones flushes and compactions, until they are about to slow writes. Half a second without pacing measures the bandwidth again |
| It recovers | triples its rate within about 3 s |
| Another program stalls the log | stops pacing, as that does not help. Flushes that are behind then queue up to 100 ms of writes, to get their share |
| Pacing has lasted 5 s, and delayed a write within a minute | compresses new tables, if their values shrink |
| `disk_utilization` is 70% or more | compresses log entries |
| The log alone has a backlog, and pacing has lasted 5 s | limits its leaders together, until the log takes 90% of the bandwidth, or less while it has a queue. The limit is at least 1 MiB/s or a tenth of the bandwidth, whichever is less, and ends after 2 s without use. Leaders get equal bytes, and quiet shards go first. The backlog ends within a few seconds |
