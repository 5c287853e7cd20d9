# LOSS-7: a capture with a damaged MANIFEST yields an incomplete backup

**Found by** the model tester of backups, with `backup/capture-manifest-damage.sh`.

**Symptom.** After one flipped bit in a captured shard's MANIFEST, backup, verification and restore exited 0 with 224,434 of 360,000 records.

**Cause.** Pebble takes a bad MANIFEST record for the end of the file, and opens an earlier state. The state row normally shows that, but `OpenSaved` first ingested the capture's memory tables and final state row over it. Nothing listed the memory tables' files either, so a lost one was skipped.

**Fix.** `Save` writes a checksummed `CONTENTS` file, with the names of the files and the index and checksum of the final state row. `OpenSaved` accepts a directory in two cases:

- It already has the final state row, as after an earlier open. That row arrives in the same MANIFEST record as the last rows, so no prefix of the MANIFEST has it without them.
- The MANIFEST lists every table of the checkpoint, and every listed memory table is then ingested. A checkpoint holds exactly the live tables, so a MANIFEST that has lost a flush lacks one of them. Pebble checks the converse: that each table of the MANIFEST exists, with its size.

Otherwise the read fails, and the backup starts over with a new capture. Damage inside a block fails that block's checksum when the backup reads it.

**The same mistake in a split.** A sweep of faults over a stopped split's files found that a link-cut child whose MANIFEST lost its last records was resumed with its sibling's rows: the excisions leave the state row unchanged. `resume` now looks for rows outside each child's range, and cuts again. The sweep found nothing else. A run's name and the staging manifest count the files, and every other lost record shows in the child's index. A split does not reread its tables, so a damaged block in one is found when it is read, as in any store.

**Tests.** `TestCopyWithABadFileFailsOrHoldsEveryRow` removes, truncates and damages each file of a capture, before its first open and after it. `TestResumedStagingWithABadFileYieldsNoWrongChild` does the same to both cuts. Both fail without the fix. The script passes.

**Cost.** One more synced file for each captured shard. A capture that an earlier release saved has no `CONTENTS`, so a backup that spans that node's upgrade starts over. Earlier releases ignore the file.

**Rejected.** Checksums of the capture's files do not survive the first open, which rewrites the MANIFEST and renames the memory tables' files. Recording the checkpoint's index would do for captures, but not for snapshots from cluster version 1, whose offers list only names and sizes.
