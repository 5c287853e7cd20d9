# Background work on a node with two cores

## Problem

A leader on two cores has a p99 of 6 to 15 ms in most seconds, and of 30 to 110 ms in the second of a flush. Client traffic should go before flushes and compactions, but the Go scheduler has no priorities.

The runs are `bench onsale --local-nodes 3 --cores-per-node 2 --shard-size 256MiB --share-preload --no-split --freeze-automation` on a **shared** virtual machine (load average 20 to 140 on the other cores, and up to 5% stolen time).

## What execution traces showed

At 70,000 writes/s the request path needs about 1.3 cores, of which the event loop takes 0.65. Anything that takes a whole core leaves too little, and goroutines then wait for a core:

| Background work | Takes a core for | Longest wait of another goroutine |
|---|---|---|
| None | | 2 to 9 ms |
| A flush's sort and write | about 100 ms, in slices of up to 20 ms | 20 ms |
| Its refresh of the row cache | 75 ms | 19 ms |
| A collection and its sweep, every 1.3 s | 40 ms | 15 to 23 ms |
| Populating huge pages (`internal/platform/heap`) | 5 s after a surge, then 0.3 to 0.5 s after a collection while the heap grows | 20 to 60 ms |

The first guess was compaction, but none ran in these traces. The largest cause was unexpected: the first touch of a huge page takes 10 to 20 ms on this machine, whose hypervisor takes back free memory.

## Options

`runtime.Gosched` was rejected by reading: the scheduler takes the caller from the global queue again before it polls the network. Commit 90f6dfe instead sleeps whenever `runtime/metrics` shows no idle core: a flush or compaction for 1 ms after each MiB, unless its store is behind, and population for twice as long as its last page took.

75,000 writes/s over 16 connections, data on tmpfs, 16 s, in alternation:

| Variant | p99, ms | Worst second, ms |
|---|---|---|
| No pause | 23, 24, 22; later 77, 31 | 44, 60, 53; later 112, 43 |
| Flushes and compactions pause | 81, 72, 72 | 136, 100, 104 |
| Population pauses too | 27, 21, 22 | 75, 37, 46 |
| Only population pauses | 26, 28 | 48, 46 |

With a pause after each 256 KiB, a trace showed waits of 4 to 14 ms during the write, but the flush took over 2 s instead of 0.3 s. The second row's loss was not traced; a likely cause is that the sealed table lives longer, so that more pages must be populated. The sort cannot pause, and neither can the collector.

`GOMAXPROCS=4` on the two cores leaves the choice to the kernel. In one pair of runs at 70,000/s, the median second's p99 rose from 27 to 43 ms, and CPU per write from 40 to 52 µs. That also doubles the heap's headroom.

## Decision

No variant beat the noise, so the pauses were removed (c23f167). A node that is this short of CPU now [splits its shard](relief.md#the-wait-for-a-core) instead. The experiment is worth repeating on a quiet machine with cheap page faults.
