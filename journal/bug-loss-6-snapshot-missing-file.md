# LOSS-6: a file that is missing from an incoming snapshot is skipped

**Found by** the model tester of splits, with `split/snapshot-missing-file.sh`.

**Symptom.** One table was removed from a snapshot while later ones arrived. The move succeeded, and the new voter served 15,876 of 20,000 rows and accepted a second hold of a sold seat.

**Cause.** No MANIFEST lists a snapshot's tables before their ingestion, and `OpenExport` ingested whichever it found in the directory. The receiver never compared the directory with the offer. Its check of each finished file also skipped these tables, whose names do not end in `.sst`.

**Fix.**

- `OpenExport` takes the names from the offer, and ingests exactly those, in one atomic step. A lost table fails that step, however late it is lost.
- The receiver keeps the size and CRC-32C of what it wrote to each file. After the last chunk, it rereads every file and compares. On a difference it deletes the snapshot, and another is sent. The sender gets only the error's text, so it does not take its own store for corrupt.
- A sender of cluster version 1 sends a checkpoint from its disk, whose MANIFEST may be damaged before the chunks' checksums are computed. The check of [LOSS-7](bug-loss-7-capture-manifest.md) covers that.

The protocol is unchanged.

**Tests.** The cases "lost file", "truncated file" and "damaged file" of `TestFailedTransferNamesItsCauseAndLeavesNoFile`, and the snapshot cases of `TestCopyWithABadFileFailsOrHoldsEveryRow`, fail without the fix. The script passes.

**Cost.** A receiver reads each snapshot once more, unpaced, before it installs it. This was not measured for a snapshot larger than the page cache. The leader sees no progress meanwhile, so the 2 minutes that a move may stall grow by 1 s for each 16 MiB once all bytes are sent (`TestMoveWaitsWhileALargeSnapshotIsReread`). A leader of an earlier release keeps the 2 minutes.

**Rejected.** Comparing only names and sizes needs no reading, and block checksums would still keep damage from being served. But a move would then delete an intact replica in exchange for a damaged one.
