# LIMIT-2: a resumed export could hold half of a transaction

**Found by** the model tester of snapshots, with `snapshots/resumed-export-tears-large-partition.sh`.

**How it showed.** An export stopped 40 MiB into a partition, and a transaction moved a hold from its first key to its last.
After `export --resume`, the file had the hold on both keys.

**Cause.** The search for the last partition's start read only the file's last 24 MiB. Reading that code showed a second cause:
the scan resumed just after the previous partition's last line, so it also took keys that a later transaction had added to that partition.

**Fix.** The search reads backwards until the partition changes, and the scan resumes at the last partition's prefix.

**Test.** `TestExportResumesAtStartOfLastPartition`, with a case for each cause.

**Cost.** A resumed export parses its last partition's lines, and exports them again, at any size.
