# LOSS-3: failed writes counted as corruption

**Found by** the model tester `crashes`: `crashes/write-errors-discard-all-replicas.sh`, `crashes/cut-errors-discard-all-replicas.sh`.

**Symptom.** After 19 s without write permission, or 5 s of EIO from `mkdir` after a cutover, all three replicas were marked as damaged. No file was.

**Cause.** `FailureCounter` turned any 20 failures in a row of a flush, compaction, checkpoint or cut into `ErrCorruption`. One ENOENT from creating a file was enough too. Replicas do these in step.

**Fix.** The counter is gone. Writes are retried without limit, and the node meanwhile [hands over and reports the error](bug-hang-13-leader-cannot-flush.md). An error that could come from damage starts `DB.Diagnose`, which only reads the store's own files. The second cause, that the mark was permanent, has [its own entry](bug-loss-3-irreversible-damage.md).

**Tests.** `TestFailedFlushesOnAllNodesStopNoReplica` and `TestFailedCutsOnAllNodesAreRetriedUntilTheySucceed` fail at 729ebc2.

**Cost.** A replica in whose directory no file can ever be created is rebuilt only while its shard has a healthy majority without it. At first it was never rebuilt, which caused [HANG-24](bug-hang-24-failing-store.md) and [HANG-25](bug-hang-25-failing-cut.md).
