# Admission when the disk cannot keep up

## Problem

Our overload runs lasted 11 s, and reported a goodput above the capacity. Runs of 90 s showed why: the
shard takes 500,000 to 600,000 writes/s for 20 to 30 s by deferring compaction, and then has only what the
disk sustains. From there on, single seconds had as few as 16,000 writes, and writes paused for up to a second.

A trace of each node's flush backlog, level-0 depth and disk rate ruled out the first two guesses. The disk
was not stalled in those seconds, and level 0 was not deep enough to slow writes. The backlog was. Pressure
followed the size of the memory tables, which falls by 128 MiB at the *end* of a flush. While a flush took
seconds, the leader admitted everything until pressure was nearly 1, then nearly nothing, and then everything again.

## Choice

A flush reports the share of its rows that it has written, and pressure excludes that share (`45a20c0`). The
backlog is then continuous, so admission settles at the flush's own rate. Pressure now runs from 1.5 to 2.5
tables instead of 1.75 to 2.75, and applying stops at 3.5 instead of 3, which costs up to 64 MiB for an overloaded shard.

Giving flushes more of the disk was not tried. It would only move the backlog into level 0.

## Measurements

Old and new side by side on 8 cores each, files on tmpfs, a shared machine. `--shard-size 256MiB --share-preload
--duration 50s --no-split --freeze-automation`. Applied writes are in thousands a second.

| Load | Build | Applied | Lowest second | Longest pause, ms | Unknown |
|---|---|---|---|---|---|
| `--rate 120000 --disk-throttle 40MB --request-timeout 200ms`, two runs | Before | 48, 58 | 0, 0 | 2,385, 1,848 | 832,000, 578,000 |
| | After | 57, 65 | 21, 45 | 306, 159 | 443,000, 285,000 |
| `--rate 60000 --disk-throttle 25MB --mix monotonic-orders --request-timeout 1s`, one run | Before | 47 | 6 | 307 | 14 |
| | After | 48 | 35 | 48 | 7 |

Three nodes of 8 cores that share one real disk, quiet machine, alternated. `--rate 620000 --duration 93s --no-split
--freeze-automation --request-timeout 200ms --neighbor-rate 2000`:

| Build | Applied | Lowest second | Longest pause, ms | Unknown, thousands | Quiet shard's p99, ms | Its failures |
|---|---|---|---|---|---|---|
| Before | 373, 339, 376 | 151, 43, 55 | 530, 536, 617 | 1,079, 1,161, 1,919 | 78, 86, 71 | 0, 0, 0 |
| After | 360, 374, 378 | 172, 198, **8** | 52, 199, **740** | 136, 195, 323 | 81, **135**, **201** | 0, **569**, **2,763** |

The mean is the disk's, and does not change. Far fewer callers are left in doubt. But the third run had a
slow second that we did not trace, and the quiet shard was worse in two runs. (Two earlier runs of the old
rule, on a disturbed host, had 22 and 3,183 such failures.)

There, three bandwidth estimators compete for one disk. With `--disk-throttle 200MB --duration 53s` each node has a share
of its own, as on separate disks, and the quiet shard gains. The first pair ran on a badly disturbed host.

| Build | Applied | Lowest second | Longest pause, ms | Unknown, thousands | Quiet shard's p99, ms | Its failures |
|---|---|---|---|---|---|---|
| Before | 248, 286, 287 | 71, 105, 97 | 197, 164, 43 | 195, 152, 84 | 56, 60, 58 | 0 |
| After | 267, 293, 279 | 180, 244, 238 | 348, 21, 24 | 170, 32, 37 | 59, 31, 18 | 0 |
