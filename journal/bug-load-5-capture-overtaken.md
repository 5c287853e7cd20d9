# LOAD-5: flushes voided every capture of a busy cluster

**Found by** the model tester `backup`: `backup/backup-starved-by-flushes.sh`.

**Symptom.** With 128 busy shards on disks of 10 MiB/s, every attempt ended with "a later flush overtook the export", and the backup failed.

**Cause.** A node linked a shard's files only after it had written the memory tables of all earlier shards, which took up to 39 s. Any flush of a waiting shard took its files past the captured index.

**Fix.** A node links all shards before it writes any memory table. A flush that would overtake a waiting shard first makes that link itself. Both run on the store's I/O queue, so no ingestion overlaps a link. Only a table that is sealed and flushed between the pause and the request to save can still void an attempt.

**Test.** `TestFlushDoesNotVoidCaptureThatWaitsForOtherShards` fails without the fix.

**Cost.** A flush may wait for one checkpoint.

## The save took the flushes' bandwidth

**Symptom.** The script's backup then succeeded, but its slowest write took 2.8 to 5.8 s. On one node, with 16 MB/s of writes on a disk of 29 MiB/s, a write took over 0.5 s after the capture began in four of four runs, against 0.13 s without a capture.

**Cause.** The save wrote every memory table, and a flush wrote it again. The flushes fell behind, memory filled, and pressure held the writes.

**Fix.** A capture seals the active table. A node still links each shard at once. It then waits for the flush, links again, and writes only the rows that this checkpoint lacks. If the store freezes or closes, a flush fails, or the node stops, the wait ends and the first link is completed as before. A table is not sealed if it is smaller than the retry results, or behind four others, so void attempts cause no backlog. The flush starts with the save, or after 1 s, and so outside the pause.

| Slowest write, s; a busy machine | Before | After | No backup |
|---|---|---|---|
| The script | 5.8, 4.7 | 1.9 | 1.8 |
| One node | over 0.5 | 0.12, 0.17 | 0.13 |

The script's load, with its flushes, exceeds its disks, so its writes slow after about 35 s even without a backup. Its backup took 26 s, and 40 s before.

**Tests.** `TestSaveWritesOnlyRowsThatNoFlushHasWritten` and `TestRepeatedExportsCauseNoBacklog` cover the store, and `TestCaptureLinksFlushedRowsInsteadOfCopyingThem`, which fails without the fix, the node. `TestCaptureDoesNotSlowWritesOnSaturatedDisk` was the run on one node, and has been [replaced](review-of-changed-tests.md#since-156fcf7).

**Cost.** Each backup adds an early flush and a second checkpoint for each busy shard, on its leader.

**A regression, and its fix.** The first version, e0998e3, sealed with the capture's state, which has no retry results. After a restart, a retried write applied twice. Seed 134 of `TestRandomFaults` found it. Both kinds of seal now get their state from one function, and `TestFlushOfACaptureKeepsRetryResults` fails without that.

**Rejected on paper.** A lower priority for the save. On a disk that stays saturated, it would either still take the flushes' share or miss its timeout.

## On 32 cores, all flushes ended late

**Found by** CI, where `TestCaptureDoesNotSlowWritesOnSaturatedDisk` failed with 576 ms, after a baseline of 284 ms.

**Wrong guess.** A slow disk. But `GOMAXPROCS=32` alone gave CI's numbers. The fix above had been measured on a few cores.

**Cause.** A node ran one small flush for every two cores, whatever its memory. All 16 shards then shared the disk, and no flush freed memory before nearly all had ended, so writes were held. A capture, which seals all shards at once, made that worse.

**Fix.** Beyond the first four, concurrent small flushes hold at most an eighth of the share for memory tables.

| Longest write of 10 s, median in ms; 2 cores of a busy machine | Baseline | Next 10 s | Runs over the limit |
|---|---|---|---|
| 32 threads, no capture | 357 | 449 | 2 of 20 |
| 32 threads, capture | 375 | 601 | 5 of 20 |
| With the fix, no capture | 74 | 75 | 1 of 18 |
| With the fix, capture | 75 | 79 | 1 of 18 |
| 2 threads, no capture | 94 | 103 | 0 of 17 |
| 2 threads, capture | 93 | 111 | 1 of 17 |

**The test was wrong too.** It compares two maxima on a real disk, so it fails without any capture. The two failures with the fix ran side by side, and both were slow in the same seconds. And on 32 threads it passed in 3 of 4 runs of a build whose save copies the tables.

`TestCaptureDoesNotSlowWritesOnSimulatedSaturatedDisk` has the same load, durations and limit, at a sixteenth of each size. It also requires that no write fails, and that the capture ends. Its disk is a model of the scheduler that reports no progress of a flush, so a capture costs more there than on a real node.

| Longest write in the simulation | Seeds | ms |
|---|---|---|
| No capture | 5 | 89 to 90 |
| Capture | 30 | 95 to 330 |
| With `capture-copies-memory-tables.patch` | 5 | 1,137 to 1,212 |

A simulated node has one core, so `TestConcurrentSmallFlushesHoldLittleOfTheMemory` covers the new limit.

**Cost.** A node with more than 8 cores and less than about 150 MiB for each runs fewer small flushes at once. The limit on large flushes still follows only the cores.
