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

**Tests.** `TestSaveWritesOnlyRowsThatNoFlushHasWritten` and `TestRepeatedExportsCauseNoBacklog` cover the store, and `TestCaptureLinksFlushedRowsInsteadOfCopyingThem`, which fails without the fix, the node. `TestCaptureDoesNotSlowWritesOnSaturatedDisk` is the run on one node. It asserts a duration, so it needs `-assert-durations`.

**Cost.** Each backup adds an early flush and a second checkpoint for each busy shard, on its leader.

**A regression, and its fix.** The first version, e0998e3, sealed with the capture's state, which has no retry results. After a restart, a retried write applied twice. Seed 134 of `TestRandomFaults` found it. Both kinds of seal now get their state from one function, and `TestFlushOfACaptureKeepsRetryResults` fails without that.

**Rejected on paper.** A lower priority for the save. On a disk that stays saturated, it would either still take the flushes' share or miss its timeout.
