# TOOL-43: the epoch marks of a killed cleanup refused a later import

A model tester suspected it by reading. A model reproduced and fixed it.

**Cause.** The repeat of an import that was killed in its cleanup deleted only the cleanup mark. After a later `shard recover`, a new import of the same input took the remaining epoch marks for an unfinished one, and demanded `--restart`.

**Fix.** A run that finds the cleanup mark looks up the epoch marks, at the keys where a later import would, and deletes them.

**Test.** `TestRepeatOfImportKilledInItsCleanupLeavesNoEpochMark` failed without it. It uses the fake cluster; the case was not run on real processes.

**What remains.** A mark whose shard is down during the cleanup stays. If that import's keys are then recovered, the refusal is the same, and names its remedy.

`TestKnownBugEpochMarkOfUnservedShardRefusesLaterImport` shows that. Keeping the cleanup mark until every epoch mark is gone was rejected: the next import of that input would count as a repeat, and write nothing.
