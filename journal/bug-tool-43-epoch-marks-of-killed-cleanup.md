# TOOL-43: the epoch marks of a killed cleanup refused a later import

A model tester suspected it by reading. A model reproduced and fixed it.

**Cause.** The repeat of an import that was killed in its cleanup deleted only the cleanup mark. After a later `shard recover`, a new import of the same input took the remaining epoch marks for an unfinished one, and demanded `--restart`.

**Fix.** A run that finds the cleanup mark looks up the epoch marks, at the keys where a later import would, and deletes them.

**Test.** `TestRepeatOfImportKilledInItsCleanupLeavesNoEpochMark` failed without it. It uses the fake cluster; the case was not run on real processes.

**A second form.** A mark whose shard was down during the cleanup stayed, although the import succeeded. If its keys were then recovered, the refusal was the same.

A model fixed that: an import succeeds only once its marks are gone. Otherwise it keeps the cleanup mark and fails, as it would have if that shard had stopped a moment earlier. Its repeat writes nothing, and deletes the epoch marks.

| Option | Result |
|---|---|
| Succeed, but keep the cleanup mark | Not built. The next import of that input would count as a repeat, and write nothing |
| Succeed, and leave a mark that says so | Not built. A later import must delete it, and a recovery that loses that deletion would make an unfinished import look finished |

**Test.** `TestImportIsUnfinishedUntilItsEpochMarksAreDeleted` replaces the expected failure, and failed without it.

**Cost.** An outage or an overload during the cleanup is no longer cut off after 10 s and ignored. It delays or fails the import like one during its loads.
