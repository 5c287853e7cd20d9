# Pacing the garbage collector

## Problem

A busy node allocates requests, entries and messages that die within milliseconds, and keeps comparatively little. Under Go's default, `GOGC=100`, it collects whenever the heap has doubled, which is many times a second. The usual cure, a large fixed `GOGC` or a ballast, applies to every node all the time, and the design runs many mostly idle nodes on one machine.

## Choice

Four times a second the node reads its allocation rate, and sets `GOGC` so that the headroom holds one second of allocation: at least the default, at most 64 MiB a core and 1 GiB. The headroom decays by 5% a sample, so a lull does not shrink it at once and an idle node is back at the default within a minute. Changes under 25% are skipped, because setting `GOGC` stops the world.

`GOMEMLIMIT` with the collector otherwise off was not tried: an idle node would grow to the limit too.

## Measurement

`GOGC=N splitkv bench onsale --local-nodes 3 --rate 40000 --duration 8s --shard-size 64MiB --no-split --freeze-automation`, three rounds in alternation. The 32-core machine was shared and overloaded (load average 86 to 130), so CPU is inflated and noisy.

| Setting | Server CPU per write, µs | Peak RSS of a node, MiB | p99, ms |
|---|---|---|---|
| `GOGC=100` | 121, 92, 103 | 563, 565, 552 | 54, 49, 23 |
| paced | 82, 75, 77 | 854, 814, 807 | 52, 88, 62 |
| `GOGC=800` | 82, 70, 104 | 1,405, 1,334, 1,230 | 93, 132, 73 |

Pacing used 18 to 33% less CPU than the default in each round, for about 270 MiB more memory. `GOGC=800` saved no more CPU and took another 500 MiB.

The expected gain in latency did not appear: p99 was worse than the default's in two rounds of three, and worse still with `GOGC=800`. That may be the other load, or page faults while the heap grows during so short a run. It needs a longer run on a quiet machine.

## Later

On a quiet machine with 5,000 connections, each collection delayed requests by 12 to 20 ms, once a second. The headroom now holds eight seconds of allocation, up to 128 MiB a core and 1 GiB; `write-path.md` has the figures.

## RSS that crept up

In a ten-minute run, RSS grew by 30 MiB a minute. Heap profiles of a repeat showed no leak:
the leader's live heap was 743 MiB after 85 s and 740 MiB after 271 s. Only the table index
grew, by 37 MiB, and it has since been halved and given eviction. Everything else was a
high-water mark that could not fall:

- The pacer ignored a change of under a quarter, so a goal could overshoot by 250 MiB.
- Populating 512 MiB beyond the heap touched again the pages that the runtime had released.

`splitkv bench onsale --local-nodes 3 --rate 60000 --shard-size 2GiB --duration 10m --surge-at 2s
--split-at 20s --freeze-automation --node-arg=--cache-size=512MiB`, one run each on a **shared**
machine. The shard grows to 4 GiB, and the row caches are full in the fourth minute.

| RSS of the three nodes, MiB | Minute 4 | Minute 10 | Growth a minute |
|---|---|---|---|
| Before | 2477, 2547, 2227 | 2657, 2771, 2284 | 30, 37, 10 |
| GOGC corrected after each collection (`--cut copy`) | 2496, 2550, 1988 | 2652, 2670, 2134 | 26, 20, 24 |
| And populating only to 9/8 of the goal (tmpfs) | 2378, 2429, 1821 | 2457, 2490, 1911 | 13, 10, 15 |

The first fix alone did little. With both, RSS also falls at times, but it is **not quite
flat**: it still follows the highest live heap, and the index adds about 3 MiB a minute.

The first two runs refused nothing, and no second had fewer than 52,000 writes. The third
ran at the lowest priority, and refused 50,220 requests in three seconds near its end, about
when another benchmark began on the same cores. One pair of runs over 5,000 connections
showed no cost of the second fix: a p99 of 16 ms with it, and 22 without.

## The rest of the creep

RSS still rose by 500 MiB in ten minutes on a quiet machine. We suspected the live heap, and logged
it each 100 ms with the goal and the time that populating took. One sample explained it: live 204 MiB,
goal **2,368** MiB, 1,143 ms. Just after a collection, the runtime's goal is the new live heap times
the old `GOGC`. The same sample corrected `GOGC`, but then populated up to the stale goal. The runtime
counts those pages as released, so it never returns them, and each collection that raised the live
heap could set a new high-water mark.

`b54def9` populates up to the pacer's own goal. It also caps the default headroom: a live heap above
1 GiB, which a large table index makes common, had as much headroom again. No run below has so large a heap.

| `--rate 310000 --duration 63s --split-at 30s`, alternated | Largest RSS at the end, MiB | CPU a write, us |
|---|---|---|
| Before | 2,590, 2,564, 2,562 | 32.9, 31.3, 29.6 |
| After | 2,312, 2,292, 2,326 | 31.5, 30.8, 29.3 |

In the ten-minute run, RSS then reached 2,254 MiB in the fifth minute, and ended at 2,277. We had also
expected this to cure the occasional slow second. It did not: `write-path.md` has that trace.
