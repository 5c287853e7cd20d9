# LOAD-5: flushes voided every capture of a busy cluster

**Found by** the model tester `backup`: `backup/backup-starved-by-flushes.sh`.

**Symptom.** With 128 busy shards on disks of 10 MiB/s, every attempt ended with "a later flush overtook the export", and the backup failed.

**Cause.** A node linked a shard's files only after it had written the memory tables of all earlier shards, which took up to 39 s. Any flush of a waiting shard took its files past the captured index.

**Fix.** A node links all shards before it writes any memory table. A flush that would overtake a waiting shard first makes that link itself. Both run on the store's I/O queue, so no ingestion overlaps a link. Only a table that is sealed and flushed between the pause and the request to save can still void an attempt.

**Test.** `TestFlushDoesNotVoidCaptureThatWaitsForOtherShards` fails without the fix.

**Cost.** A flush may wait for one checkpoint. The save still competes with the log for a saturated disk: in one run of the script the backup took 41 s and no write failed, but the slowest took 2.8 s, against 0.15 s before the backup.

**Open.** `TestKnownBugCaptureSlowsWritesOnSaturatedDisk` shows that slowdown on one node, with 16 MB/s of writes on a disk of 29 MiB/s. In four of four runs, a write took over 0.5 s after the capture began. In three without a capture, the slowest took 0.13 s.
