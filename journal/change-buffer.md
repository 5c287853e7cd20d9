# The change buffer

## Problem

A copy cut of 25 GB takes eight minutes, and 29 million changes arrive
meanwhile. They must fit in bounded memory, survive a crash, and be replayed
faster than new ones arrive, on a disk that is already busy.

## Design

There is no separate buffer. The parent already coalesces its writes in a
memory table and flushes them as sorted files. During a split, each flush ends
its files at the split key, and they are hard-linked into a *run* before the
parent ingests them. Recording therefore writes no row twice and uses no memory
of its own. Replay ingests a run into each child, with the parent's state row,
so each child durably knows the last index that it holds.

Once the backlog is empty, the children lack only what the parent has in
memory. At the cutover they adopt those tables by reference.

The plan had been a second memory table tagged by child, and then applying each
write to parent and child. Neither was built: both do every write twice on the
apply task, which is the shard's bottleneck.

## Replay against arrival

    go test ./internal/shard/split -run - -bench Replay -benchtime 1x -v

A 2 GiB parent takes 60,000 rows/s of 300 bytes (80% Zipf, 20% new keys) on a
disk throttled to 64 MiB/s, which also carries 18 MB/s in place of the Raft
log. This is one replica's storage, without Raft or a network. The machine was
**shared** (load average 50 to 500). Every run held the arrival rate.

*Change by change* writes unsynced batches to two plain Pebble children with a
WAL. Its buffer is free, because it regenerates the changes. Backlog in
millions of changes:

| Seconds after the cut | 0 | 11 | 21 | 32 | 43 | 53 | 60 |
|---|---|---|---|---|---|---|---|
| Run 1 (cut of 66 s) | 3.98 | 3.46 | 3.76 | 4.40 | 4.66 | 5.30 | 5.21 |
| Run 2 (cut of 58 s) | 3.47 | 2.92 | 2.65 | 3.12 | 3.51 | 4.03 | 4.45 |

It gains for the first 10 to 20 s, which would fool a short test, and then
loses 35,000 to 45,000 changes a second. Children without a WAL would write
less, and fail at a lower throttle; that was not measured.

*Run ingestion*, under the same conditions:

| | Run 1 | Run 2 | Eight-minute cut |
|---|---|---|---|
| Cut, s | 69 | 60 | 500 |
| Changes during the cut | 4.2 million | 3.6 million | 30.0 million |
| End of the cut to ready, s | 6.2 | 0.2 | 16.8 |
| Peak memory tables, MiB | 127 | 104 | 124 |
| Peak runs and retained files, MiB | 460 | 409 | 5,479 |
| `Activate`, us | 49 | 35 | 48 |
| Rows verified against the parent | 8.1 million | 7.9 million | 13.4 million |

Run 1 and the long cut are at d4f44fa, run 2 at 0c5df30. The long cut used
`-copy-mib-per-second 4.25 -disk-mib-per-second 400`; it was not run at 64 MiB/s.
Its 9 GB of changes coalesced into 3.4 GiB of runs. The other 2 GiB are the
cut's source files, which the parent had compacted away, so **a disk cap must
allow for the shard's own size**.

Ingestion is quick, but each run adds a level to the children's reads. The time
to ready is their compactions bringing that down to 16 sublevels, which run 2
hardly needed. Merging runs first was not built, since compaction does the same work.

A link cut of the same parent (`-copy=false`) took 0.08, 0.29 and 0.14 s, and
was ready 0.2 s later, after loading the children's table indexes.

## The eight-minute cut on a cluster

    splitkv bench onsale --local-nodes 3 --rate 60000 --shard-size 2GiB --share-preload \
        --cut copy --copy-rate 4550KiB --duration 10m --split-at 10s --verify \
        --freeze-automation --node-arg=--cache-size=512MiB

Three processes and the driver on 16 cores and one disk, on a **shared** machine.

| | Run 1 | Run 2 |
|---|---|---|
| Cut; end of the cut to cutover, s | 481; 26 | 477; 23 |
| Writes applied during the split | 28.6 million | 29.2 million |
| Peak buffer memory, MiB | 91 | 84 |
| Peak buffer disk, GiB | 8.1 | 8.1 |
| Longest pause at the cutover; anywhere, ms | 79; 336 | 54; 80 |
| p99; worst second, ms | 311; 1,073 | 34; 125 |
| Refused as overloaded | 1,028,351 | 0 |
| Violations; replicas verified | 0; 3 | 0; 3 |

Other jobs used the same cores in run 1. Its refusals fell within 103 s in
which the driver, too, got half its usual CPU.

Runs take 6 GiB here, not 3.4, because a flush of this workload shrinks only
from 67 to 45 MB. In run 2 the median second had a p99 of 11 ms during the cut,
but 35 to 70 ms during replay: each node then runs four compactions at once.
Merging runs during the cut would reduce both costs, and is not built.

These runs exposed two bugs:

- The copy did not make up the time that it waited behind flushes, and ran a
  fifth below `--copy-rate`.
- Progress compared bytes of rows with bytes of files, and showed 100% for the
  last 13 s. It now counts files, and ends at 98%.

## Caps on a cluster

The same cluster and rate, with
`--shard-size 2GiB --share-preload --cut copy --surge-at 1s --split-at 4s --freeze-automation`, one run each, no violation:

- `--disk-throttle 64MiB`: **the split did not finish** within the run's `--split-timeout` of 150 s. The cut reached
  75% in 70 s and 90% in 150 s, because the log, flushes and the parent's compactions then took nearly all of the
  disk. 54,000 writes/s applied, and 720,627 (8%) were refused as overloaded. The longest pause was 51 ms, and the
  buffer peaked at 164 MiB of memory and 2.7 GiB of disk. Storage pressure slowed admission: the buffer was far
  below its cap.
- `--copy-rate 16MiB --duration 35s --node-arg=--split-buffer-disk-cap=256MiB`: admission slowed (84,717 refused),
  and the split aborted after 20 s and named the cap. No staging file remained, and the full rate was back in the
  next second. The buffer peaked at 286 MiB, because it grows by a flush at a time.
- `--disk-throttle 96MiB`: the split completed in 39 s at the full rate, with no failed request, a pause of 100 ms
  and a p99 of 65 ms.

## Crashes

`TestStagingResumesAfterACrashAtEveryStep` clones the disk at every crash point
and every sync, as after a kill and as after a power loss, and finishes the
split on each clone. Once the first manifest is durable, no clone may cut again
or rewrite a recorded file.

- A run is built under a temporary name and renamed. Otherwise a half-linked
  run could pass for complete if the parent later flushed at the same index.
- A run's name holds its file counts, so a lost file is an error, not lost rows.
- The manifest is deleted first, so a partial deletion is never resumed.
- Resumption checks that the runs lead, without a gap, to the parent's durable
  index. That one check also rejects a parent that took a snapshot, and a child
  that was already activated.

Bugs seeded to test the tests:

| Removed | Caught by |
|---|---|
| The sync of a run's directory | `TestStagingResumesAfterACrashAtEveryStep` |
| The gap check | `TestStagingStartsOverWhenItsFilesAreUnusable` |
| A child's wait for the parent's running flush | `TestRepeatedSplitsMatchModel` |
| The frozen parent's ban on filling the shared row cache | `TestRepeatedSplitsMatchModel` |

## Progress

Progress first counted the bytes of runs. It showed nothing until the first
flush, and adding the memory table's size made the arrival rate saw-tooth,
because a table shrinks when it is coalesced. It now counts applied bytes.
