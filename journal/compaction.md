# When to compact

## Problem

At 310,000 writes/s, storage took 15 us of the three nodes' 34 us for each write, and
compaction wrote three times what the flushes did. The same bytes fill a capped disk, and
delay the log's syncs.

Every figure here is from a 32-vCPU machine that was **shared with heavy other work** (load
average 20 to 100). Byte counts are reliable. CPU times compare only within a group that
ran at the same time or in alternation, and latencies show little.

## The model

With flushes of F bytes, a level 0 that is compacted at depth D, and S bytes in the next
level, each flushed byte is rewritten about S / (D x F) + 0.6 times. The 0.6 is what
survives of level 0. D x F was 10 x 37 MB against 1 to 3 GB, so the only lever is D x F.

A sublevel costs a point read one filter line and 0.2% of a wasted `pread`. It costs a scan
a block read, 3 us or more. So the right depth depends on the reads.

## Options

One store, driven by a throwaway benchmark with the default mix's keys and skew: 1 GiB
at the start, 30 million writes in 75 s, files on tmpfs. One run each, three at a time.

| Memory table, MiB | Depth | Base level, MiB | Flushed, B/write | Compacted, B/write | CPU, ns/write | Peak files, MiB |
|---|---|---|---|---|---|---|
| 64 (before) | 10 | 512 | 204 | 592 | 4515 | 3493 |
| 64 | 20 | 512 | 204 | 464 | 3955 | 3585 |
| 64 | 20 | 4096 | 204 | 625 | 4637 | 3483 |
| 128 | 10 | 512 | 187 | 442 | 3592 | 3555 |
| 128 | 20 | 512 | 187 | 363 | 3307 | 3765 |
| 128 | 20 | 1536 | 187 | 299 | 3432 | 3935 |
| 128 | 20 | 4096 | 187 | 333 | 3269 | 3640 |
| 256 | 10 | 4096 | 166 | 396 | 3634 | 3498 |
| 256 | 20 | 4096 | 166 | 156 | 2361 | 4067 |
| **128** | **32, on demand** | **512** | **187** | **181** | **2588** | **4355** |

The last row also has the faster sort (`memory-table.md`), and the first space rule below.
Its run flushed 2.4 times what
level 0 holds, so some of its saving is still in level 0 at the end. These were one-line
settings, and only the chosen one was committed.

256 MiB was rejected because a split, a move and a restart each wait for a flush or replay
one table, and a store may hold three.

**On demand** means that Pebble's own threshold is 4, so it always has a compaction to
offer, and the store's `CompactionScheduler` refuses it until depth, space, scans or
idleness call for it (`storage/compaction_policy.go`). Pebble divides each level's score by
the next one's, so a deep level 0 also lets the base level grow. No second setting is needed.

The scan rule is LevelDB's seek compaction for a whole store: compact once the extra seeks
have cost as much as a compaction would. With 0.3 scans for each write, as in `seat-maps`,
the mean depth was 2 and the highest 6, against 3 and 10 before.

The space rule first compacted when level 0 equalled the other levels. That made the
shards of the standard benchmark compact after nearly every flush, so it is now twice.

Another size and workload, with only new keys and a store that grows from 4 to 12 GiB. The
two sides ran together, once, and include the other storage changes made with the compaction policy:

    go test ./internal/storage -run - -bench Write/new=100/store -benchtime 30000000x \
        -seed-mib 4096 -rows-per-second 300000

| | Before | After |
|---|---|---|
| Bytes written for a row | 1,620 | 907 |
| CPU for a row, ns | 6,709 | 3,461 |
| Sublevels at the end | 10 | 34 |

## On a cluster

`667aac6` against the same commit with only the storage changes. These are microseconds for
each applied write, summed over three nodes' profiles, at `--rate 310000 --connections 64`.

| | Fetch | Sort and flush | Compaction | Apply | Storage | All, by the benchmark |
|---|---|---|---|---|---|---|
| 125 s, before | 6.6 | 3.9 | 4.0 | 0.9 | 15.4 | 36.3 |
| 125 s, after (to `99860f9`) | 4.2 | 2.4 | 2.4 | 1.0 | 10.0 | 34.8 |
| 14 s, before | 5.8, 5.4, 6.2 | 3.8, 3.6, 4.3 | 5.5, 2.6, 6.1 | 0.9, 1.0, 0.9 | 16.0, 12.6, 17.5 | 31.7, 32.9, 31.7 |
| 14 s, after | 3.7, 3.7, 3.6 | 2.3, 1.7, 2.0 | 3.7, 0.0, 1.8 | 0.9, 0.9, 0.7 | 10.6, 6.3, 8.1 | 34.2, 24.8, 23.3 |

**The steady-state gain is 5.4 us, and the aim of 8 was missed.** The 14 s runs show more,
partly because they end before level 0 is due: the second compacted nothing. Do not quote
them as the cost of a write.

The total fell less than storage did. The rest of a write varied from 12 to 25 us between
runs, and was lowest in the overloaded ones, whose batches are larger. In the 125 s runs the
old build also split itself into six shards and the new one into four, which flatters the
old one's compaction. A node wrote 18 to 20 GiB of tables before, and 13 to 14 GiB after. The median
second's p99 was 118 and 45 ms, and both refused some writes (221,000 and 151,000).

Over ten minutes at 60,000/s, a shard that grew from 2 to 4 GiB had 6.4 GiB flushed and 5.2
or 8.7 GiB compacted on each node (`link-and-copy.md`).

## What it costs

- Space. In those ten minutes the tables peaked at about 1.9 and 2.1 times the live rows. A
  snapshot sends the replaced rows too.
- The change buffer of a split holds 110 to 250 MiB in memory, twice as much as before.

## Waves

The figures above, and those in `link-and-copy.md`, are from before this change.

All key ranges reached the depth of 32 together, so compaction came in waves: 5 GiB in 35 s,
and little in the minutes around it. At 60,000/s a wave did not move p99, and **we wrongly
took it for harmless**. At 310,000/s on a quiet machine, p99 was 8 to 17 ms for 37 s, and then
48 to 367 ms for six seconds. The depth falls only once the last range is compacted, so it
kept rising through the wave, to where several compactions run and writes are refused.

Flushes now pay for compactions from a depth of 10, at a price that rises with the depth.
The benchmark of the first table, with the two sides run together, once:

| | One threshold | Paced |
|---|---|---|
| Mean / highest depth (Pressure starts above 48) | 24 / 50 | 20 / 34 |
| Compacted, B/write | 189 | 217 |
| Peak files, MiB | 4264 | 4073 |

At `5809e66`, which has other changes too, the 125 s run refused nothing. Storage took 9.4 us
of its 30.4: fetch 3.9, flush 2.2, compaction 2.6 and apply 0.8. The worst second's p99 was 30 ms
in the first minute. In the second, after the split, the median second's was 26 to 68 ms and
the worst 124. That rise has not been traced; the load average was 30 to 50.

## What did not work, or was not built

- **Value separation.** Pebble refuses to ingest a table with blob references
  (`ingest.go`), so every value would still be written by a flush and by a compaction. Only
  a quarter of a compaction's CPU is in system calls, and most of the rest is per key.
- **Tiering.** Pebble merges within level 0 only when it cannot compact into the base level,
  and has no call that replaces chosen files. Tiers would need a manifest of our own.
- **A larger base level** helps only if D x F is large already, and otherwise hurts (row 3).
- **Avoiding the page cache.** In some short runs `write` took three times its usual CPU.
  This machine returns free pages to its host, so a growing page cache probably faults
  there. In the 125 s run `write` on tables was 1.3% of the CPU, so nothing was changed.

## Later: deferring it for a whole surge

At 418,000 writes/s for 100 s, on a quiet machine, compaction took 3.1 us of each write and 126
bytes on each node, and flushes 4.3 us and 185 bytes. Three nodes wrote 800 to 940 MB/s to their
one disk. When the host gave that disk only 450 to 750 MB/s for eight seconds, the run failed. So
fewer bytes matter twice, as CPU and as slack.

The model above has one lever, D x F. Two things had kept F at 128 MiB: a split and a move waited
for a flush, which they no longer do, and the node had no memory budget. F is now a fifth of the
budget's share, up to 512 MiB.

    go test ./internal/storage -run - -bench Write/new=20/store -benchtime 60000000x \
        -seed-mib 1024 -rows-per-second 400000 [-memory-mib 640]

| One run each, side by side, tmpfs, **shared** machine | CPU, ns/row | Bytes/row | Of those compacted | Files at the end, MiB | Depth |
|---|---|---|---|---|---|
| 7744f2b | 1,631 | 303 | | | 27 |
| The new policy alone, 128 MiB | 1,582 | 266 | 156 | 5,266 | 50 |
| ... with 512 MiB | 837 | 119 | 24 | 6,106 | 32 |

**The policy alone gains little**: with small tables the depth limit comes first, and deferring
only moves the work. It matters with large ones, where the old rule of twice the lower levels
would start to compact after 40 s.

The five conditions became one number, the backlog, because the disk's free space had to join them,
and each needs the same ramp from paced to urgent to slowing writes.

| What is a surge | Verdict |
|---|---|
| A fixed allowance for each store | 128 busy shards would each keep it for ever |
| A rate threshold | One more constant that a workload can sit beside |
| **What the last five minutes flushed** | Built. It fades by itself, and a node's total is capped |

Choosing compactions ourselves, by `DB.Compact` on ranges, was rejected by reading: it takes every
level-0 file that overlaps, with no limit on size. It is used only to reclaim deletions. The tiered
store and values in the log were not built, because Pebble's own settings reached the target for bytes.

Two accidents surfaced. A new store counted as idle until its first flush, so both children of a
split compacted all they could: 107 MB/s on each node in the ten seconds after the cutover, against
45 before. And a child forgot where its parent cut files, so its first flush was one file that
chained all later ones into a single compaction.

### Space that never came back

| Case | Cause | Now |
|---|---|---|
| 1.25 MiB/s of rows with a 5 s TTL: 1,534 MiB stored after 20 minutes | The next sweep was due 1 s later for each MiB stored | 34 MiB throughout. One sample for each 256 KiB applied forecasts the bytes that expire |
| 62 MiB, all deleted: still stored after 14 minutes | Deletions are small, so nothing was flushed, and Pebble compacts only from a depth of 4 | 1 KiB after 21 s. Sixteen deleted keys are looked up to value the rest |

Steering sweeps by the share of expired rows that the last steps found needs no samples, but fails on
paper: a sweep would crawl through 25 GB of cold rows while one prefix fills with expired ones.
Flushing every store by age would have cost a rewrite of the base level for every four tiny flushes.

### Five minutes at 405,000 writes/s

    splitkv bench onsale --local-nodes 3 --cores-per-node 8 --rate 420000 --shard-size 2GiB \
        --duration 305s --split-at 30s

Commit 054f21b, on a 32-vCPU virtual machine that ran nothing else, with one disk for all three nodes.
The rows ran in this order. Each applied 405,000 writes/s, with no failed request and no violation.

| Run | p99, ms | Worst second, ms | Seconds over 25 ms | CPU, us a write | Bytes a write on each node | Stolen cores |
|---|---|---|---|---|---|---|
| 1 | 15.8 | 107 | 14 | 25.4 | 492 | 0.06 |
| On tmpfs, 125 s | 8.3 | 15 | 0 | 18.6 | | 0.01 |
| 2 | 10.0 | 18 | 0 | 22.9 | 495 | 0.01 |
| 7744f2b, only 45 s | 19.8 | 29 | 1 | 24.1 | 799 | 0.07 |
| 3 | 14.5 | 42 | 17 | 26.7 | 495 | 0.04 |

The log wrote 286 of those bytes, flushes 160 and compactions 47. The three nodes took at most 59 GB.

**One run of three kept every second within 25 ms, and none reached 18 us.** The CPU of the short run of
7744f2b is not comparable: a write costs about a quarter more after the split, which it ran for only 15 s.

Each slow second stood alone, and none began with a log sync over 17 ms on two nodes. The worst three
of run 1 fell into flushes, at 800 to 990 MB/s and with up to twice the usual kernel time. Faults on fresh
pages of the page cache are the likely cause. In the worst three of run 3, one leader collected garbage,
but it does in two seconds of three, and the driver used 7 of its 8 cores. Neither cause was confirmed.

An earlier run, on a host whose disk stalled, [failed badly](disk-scheduling.md#later-reads-other-programs-and-quiet-shards).
This disk did not stall, so these runs do not show that the fix works.

## Deferred compaction came due as a cliff

With 2 GiB of memory, 60,000 writes/s had 1.3 million refusals after 260 s. One store reproduces that in a minute, on tmpfs:
`BenchmarkWrite` with `GOMAXPROCS=2`, `-memory-mib 50 -seed-mib 1024 -rows-per-second 400000` and 40% new keys.

A small flush has few files, so one compaction takes the whole base level, and the depth falls only at its end.
Pressure therefore stayed at 1. The price of two bytes for each flushed byte was also far below the cost, which
is 1 + S / (D x F), so compaction started late.

| One run each | Flushed in the slowest 2 s, MiB/s | Longest stop of writes | Highest depth |
|---|---|---|---|
| Before | 0 | 6 s | 98 |
| The price follows the cost; the depth averages the deepest range and the mean one | 0 | 8 s | 99 |
| **... and the bytes that running compactions have written lower the mean** | 26 | none | 148 |

The second row helps only where a compaction takes a part of the key space. With `-memory-mib 225`, it replaced
waves of 3.5 compactions at 600 to 900 MiB/s with one compaction at a time.

On separate machines with disks of 8 GiB, a shard counted as saturated with about 3 GB free, probably because level 0 exceeded that.
The rule now slows writes only below 1 GiB. That change has only a unit test.

## Where the slow seconds come from

Throwaway tracing recorded each log batch and task over 5 ms, garbage collections, flushes and the disk's throughput.
A slow second is the disk's if two nodes' batches took a third of its worst latency, or most of its duration; else the driver's if
its send delay did; else a node's collector's if one ran. The command is that of the five-minute runs above, on three
fresh virtual machines that ran nothing else. No request failed.

| Run | Seconds | CPU, us | Slow | Disk | A node's collector | Driver | Other |
|---|---|---|---|---|---|---|---|
| 9ca7879; 1.5 cores were stolen | 150 | 29.6 | 94 | not counted | | | |
| The driver keeps to its populated heap | 200 | 20.8 | 49 | 36 | 9 | 4 | 0 |
| Pieces yield to a slow log; tables of 819 MiB; a bounded pool in the driver | 180 | 20.2 | 30 | 20 | 7 | 2 | 1 |
| The same machine next, with **only the log on the disk**, and tables on tmpfs | 100 | 17.8 | **0** | | | | |

- **The disk.** Three nodes need 520 to 550 MiB/s, 334 of them for their logs. The virtual disk gives up to 1,070, but for
  0.1 to 5 s at a time only 330 to 690, sometimes while no flush runs. Batches then take 20 to 140 ms on all nodes at once.
- **It does so without splitkv.** One program that only wrote and synced 4 MiB at a time, on another such machine, got 1,600 to 2,000 MiB/s for 6 s,
  then 300 to 480 in 15 of 16 s, and then 1,800 again.
- **The driver** had a fixed `GOGC`, so its heap goal grew from 2 to 6 GiB, and up to a third of its time went to page faults.
- **A leader's collector** runs every 1.4 s. Its cycles of 25 to 37 ms cost 44 to 76 ms of latency in the third run, and
  at most 32 ms in the fourth. Why they differ was not shown.
- **CPU.** Storage took 6.9 us in the third run: flushes 3.2, reads of rows 1.8, memory tables 1.1, and about 0.7 for the log. Half of
  a flush is the kernel's copy into the page cache, at over 3 ns a byte. These machines fault to their host at the first touch of a page.

### Values in the log

The last row bounds what that design could gain, but it would not get there. Its log could not recycle segments, so every
byte would go to new blocks, and a leader could read values cheaply only if the log went through the page cache.
A synthetic program wrote each design's pattern from three nodes, in alternation, on a **shared** machine:

| Logs of 116 MB/s each | Other writes, MB/s each | p99 of a batch in three runs, ms |
|---|---|---|
| Recycled, as today | 70, flushes | 8.6, 8.1, 7.2 |
| Growing | 16, keys only | 14.1, 12.3, 4.9 |
| Growing, through the page cache | 16, keys only | 10.0, 13.6, 8.1 |

It would also copy 286 bytes of each write into the page cache instead of 160. It was not built into the product, and neither was the
tiered store: compaction took under 0.7 us in these runs, and that is all that tiers would save.

### Five minutes again

Commit 33365c8, with the same command and no tracing, on one 32-vCPU virtual machine, in this order. No request failed, and there was no violation.

| Run | Applied/s | p99, ms | Worst second, ms | Seconds over 25 ms | Of those before 175 s | CPU, us | Bytes, with the preload | Stolen cores |
|---|---|---|---|---|---|---|---|---|
| 1 | 403,000 | 5,505 | 7,668 | 291 | not counted | 29.3 | 538 | 3.75 |
| 2 | 405,000 | 872 | 1,876 | 73 | 14 | 18.3 | 521 | 0.04 |
| 3 | 398,000 | 6,816 | 8,225 | 124 | 4 | 18.3 | 521 | 0.01 |

**Latency is far worse than at 054f21b, which ran on another host.** In runs 2 and 3 most slow seconds follow the time at which
compaction began in the traced runs, and the nodes took 63 to 69 GB of a disk with about 79 free. Those minutes were not traced, and
no run put both commits on one host. So a regression from the larger tables, the new price of compaction or the yielding is not excluded.

## The resulting stages

Until they are compacted, flushes cost space, and each adds a little to every read. The number that overlap is a store's *depth*.

Flushes accumulate until they cost too much in reads or in space. Compaction then grows by stages, and only the last stage slows writes. A store is at the highest stage that any of the three measures has reached.

| Stage | The store's depth | Its flushes, as a share of the room up to 3 times its live rows | The node's flushes, over its free space | The node |
|---|---|---|---|---|
| Deferred | | | | compacts only a store that is scanned a lot, or has not flushed for 5 minutes |
| Paced | 24 | half | a third | compacts a little after each flush, and more as the next stage nears |
| Due | 48 | all | two thirds | compacts without a pause, on one core in eight |
| Urgent | 60 | | five sixths | adds compactions, up to four or half of its cores |
| Behind | 72 | | 1, with less than 1 GiB free | slows the shard's writes to the pace of compaction |

The second measure leaves out what a surge [may keep](../docs/storage.md#how-much-space-a-node-needs). The depth averages that of the deepest key range and the mean of all, so it falls while a long compaction runs, and writes need not wait for its end.

A memory table is flushed at a fifth of the node's [share for memory tables](../docs/overload.md#memory), or once the log has grown by a third of that share since its oldest row. Large flushes use a quarter of the cores, and half once memory tables exceed half of that share. Writes slow down from 1.5 unflushed tables, or from 70% of the share.
