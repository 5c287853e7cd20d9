# Hash-indexed memory tables in front of Pebble

## Problem

One task applies all of a shard's writes, on every replica. Blind batches into
Pebble managed 350,000 to 550,000 rows/s on one goroutine before any code
existed, which leaves no room at a target of 300,000 writes/s and 25 us of CPU
over three nodes. Pebble also decides by itself when its memtable flushes,
while a split needs to know exactly which log index the files hold.

So writes go to our own table, and Pebble receives only ingested files.

All figures are from one 32-core virtual machine that was **shared with heavy
other work** (load average 6 to 120; worse runs are marked). Memory latency
dominates them. Rows are 300 bytes; 80% have Zipf 1.1 keys scattered over the
store, and 20% have new keys spread uniformly, which is hard on compaction.

## Result

    go test ./internal/storage -run - -bench 'Write/new=20/(store|pebble)' \
        -benchtime 9000000x -seed-mib 1024 -rows-per-second 300000

Commit 929e438. The two sides ran at the same time, three times, with the same
file format and level settings. CPU is the whole process's, with flushes,
compactions and garbage collection, less the generator.

| Per row | Memory tables | Pebble batches, WAL off |
|---|---|---|
| Time on the apply task, ns | 314 / 368 / 303 | 2405 / 2528 / 5741 |
| CPU, ns | 1918 / 1918 / 2205 | 5046 / 5026 / 4424 |
| Bytes written | 304 / 309 / 337 | 382 / 397 / 324 |
| Level-0 sublevels at the end | 9 / 9 / 8 | 4 / 3 / 11 |

In the third run the load average passed 1,000 and neither side held the rate.
Thirty seconds is short for an LSM tree: expect more compaction in a longer run
and on a larger store. 25 GB was not measured.

## The table itself

The first version (4f9f3bb) kept each key beside its value in one arena, and
indexed row by row. The guess was 100 ns per insert; it took 400. Nearly all
was cache and TLB misses: a sort compared keys that lay 300 bytes apart across
64 MiB, and each atomic store of a slot waited for the row's copy to finish.

Commit 425166b moved keys to their own arena, indexes 32 rows at a time after
loading their slots in a loop with no store, sorts on 8-byte digits, and loads
32 values together in the cursor. `BenchmarkTableLifeCycle`, ns per applied
row, three alternating runs:

| Phase | Before | After | Changes that act on it |
|---|---|---|---|
| Insert | 381 / 384 / 405 | 191 / 200 / 173 | key arena, batched indexing |
| Sort | 276 / 292 / 320 | 117 / 126 / 114 | key arena, digits, longer runs |
| Merge for a flush | 344 / 336 / 366 | 206 / 210 / 192 | no hash lookup, batched values |
| Walk for the row cache | 127 / 144 / 159 | 44 / 45 / 39 | key arena |

The changes were not measured apart within a phase.

The price of a hash index is the scan, which searches every sorted run: 104 us
for 100 rows (`BenchmarkScan`, one run; no Pebble figure to compare).

## Compaction

**Only one compaction ran at a time.** At 500,000 rows/s level 0 reached 28
sublevels in 24 s, and Pebble had compacted 1.3 GB. Flush files were cut by
size, so each overlapped two files of every other flush, and any compaction
pulled in all of level 0. Flushes now reuse the previous flush's bounds: 11
sublevels, 7.4 GB compacted, three compactions running. That exposed the real
cost, which the backlog had hidden.

Then, with 12 million rows offered at 500,000/s to a 1 GiB store. Each group of
four ran at the same time, once, on a disk that held none of them at the rate:

| Change | CPU ns/row | Bytes/row | Kept |
|---|---|---|---|
| Start: columnar blocks, compaction from 4 sublevels | 5181 | 566 | |
| Buffer compaction output (Pebble writes each 4 KiB block) | 4590 | 608 | yes |
| ... and buffer its input | 4557 | 640 | no: no gain |
| ... and use row-oriented blocks | 3316 | 599 | yes |
| Second group: compact from 8 sublevels | 2468 | 462 | |
| From 12 sublevels | 2196 | 366 | 10 was chosen |
| From 12, with value separation | 1946 | 349 | no |
| From 12, with a 2 GiB base level instead of 512 MiB | 2642 | 501 | no |

The columnar writer passes every block to a second goroutine. Besides the
wake-ups, that made a file's size unreadable without a race. Value separation
gains little because ingested values are inline, and Pebble separates them only
when it rewrites all values of a compaction; 11% in one noisy run did not
justify blob files in checkpoints and snapshots. The rejected settings were
one-line options and were not committed.

A deep level 0 makes reads through Pebble slow: see [point-reads.md](point-reads.md).

## What the tests found

- A failed sync of the store's directory was retried instead of stopping the
  node. Every sync now goes through one wrapper. The wrapper also refuses
  deletions after a failure, because Pebble expects `Fatalf` not to return, and
  otherwise removes files that the manifest on disk may name.
- A deleted format marker and a damaged `OPTIONS` file were not reported as
  corruption. The test damages every 23rd byte of every file.
- Under `-race`, Pebble's own invariant checks panic on an empty lower bound.
- Not covered: removing the row cache's `Gate.Close` from a flush passes the
  store's tests, because the window is inside one task. The cache's own model
  test exercises the protocol.

## Later: sorting on demand

In a cluster's profile, sorting runs of 16,384 keys as they arrived and merging them in the
flush took 1.8 us for each write. Followers paid for an order that nothing read until the
flush. On a leader with scans, each scan sorted the newest keys under a lock.

A table is now sorted only when read (`8822506`), with a radix sort on 7-byte digits that
skips the bytes on which all keys agree. A flush sorts once and merges nothing. A scan
filters the few unsorted keys itself, and leaves sorting to a background task.
`BenchmarkTableLifeCycle`, ns for each applied row, alternated on a **shared** machine:

| Phase | Before | After |
|---|---|---|
| Insert | 250 / 253 / 225 | 268 / 209 / 192 |
| Sort | 149 / 135 / 112 | 106 / 78 / 78 |
| Merge for a flush | 258 / 254 / 208 | 85 / 78 / 76 |
| Walk for the row cache | 55 / 61 / 47 | 29 / 25 / 28 |

- Under heavy scans this commit alone gained nothing (17.1 against 17.5 us of CPU for each
  write, one run), because scans make the table sort repeatedly.
- The first version sorted runs again at any length. Timestamps in a `seat-maps` run showed
  one such sort of 91 ms, and scans that waited 30 ms for it. Runs now end at 65,536 keys.
  That change was not measured alone.
- **Wrong guess:** that a prefetch instruction is free. One in each `Put` took 50 ns,
  probably for its page walk. They overlap only in a tight loop.

Tables are now 128 MiB, and level 0 is compacted later: see [compaction.md](compaction.md).
