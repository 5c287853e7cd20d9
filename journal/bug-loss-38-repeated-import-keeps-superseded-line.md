# LOSS-38: a repeated import keeps a superseded line (partly fixed)

**Found by** the model tester of transfers, with `LAST_LINE=sold transfers/repeated-import-keeps-released-hold.sh`, as a regression of the fix of LOSS-12.

**Symptom.** An import without a checkpoint wrote "held" and stopped at a bad line. Repeated after the line was fixed, it left "held" in place of the key's last line, and exited with 5.

**Cause.** Only a checkpoint recorded which versions an import has written. Equal content is no proof, because a client may have written it (LOSS-12).

**Tried, and undone.** Each load's version carried a 16-bit hash of the input's first record, plus the number of the chunk. A record counted as the import's own if it had the chunk's tag and equalled one of the chunk's lines for its key. The script passed, but an import then replaced the records of another input, and exited with 0: [LOSS-44](bug-loss-44-import-replaces-record-of-other-import.md).

**Why a hash of the input is not enough.** The two runs have different inputs, because a line was corrected. They share only the lines before it, and an unrelated input may start with those too. The cluster and the second command are then the same in both cases, but one must replace the record and the other must keep it.

**Fix.** The cases do differ in whether the first import finished. Before it loads a chunk, each run now appends the chunk's random version tag to a locked file in the temporary directory, with a SHA-256 of the cluster's ID and the input so far. A later run owns a record if an unlocked file has an entry whose digest matches its own input, and the record has that tag and equals one of the chunk's lines for its key. A run that reaches the end of its input deletes its file and those that it matched. The evidence is what a checkpoint demands: an unfinished run, the same cluster and the same prefix. No line is skipped, so a repeated import still writes absent keys.

**Test.** `TestImportRepeatedWithoutCheckpointWritesLastLine` is the former expected failure. `TestImportRepeatedAfterBadLinesReplacesOnlyRecordsOfItsRuns` and `TestImportRepeatedAfterUnknownOutcomeWritesLastLine` fail without the fix, and `TestImportOwnsNoRecordOfFinishedImport` guards against LOSS-44. On three real nodes, 150,000 lines for 40,000 keys stopped at three bad lines and three kills before a whole run. That run used to keep 20,493 records and exit with 5; it now exits with 0, and every key is right.

**Cost.** The input is hashed. That last run took 2.5 s before and after, in one run each. An import that is never repeated leaves 42 bytes for each MiB in the temporary directory.

**Limit.** Another import's record of equal content has the same tag with probability 2^-16. Under a leader of an earlier release, a client's write of equal content has it with probability 2^-20.

**Still open.** Without the file, as on another host, the command keeps the record and exits with 5 (`TestKnownBugImportRepeatedOnAnotherHostKeepsSupersededLine`). It does the same once a node of an earlier release has refused the session, because the records then have no tag (`TestKnownBugImportRepeatedOnEarlierReleaseKeepsSupersededLine`). Giving them one caused [LOSS-53](bug-loss-53-import-owns-client-write-on-earlier-release.md).

A model tester showed two more cases. A run that resumed from a checkpoint after a bad line has other chunk boundaries, so a later run without the checkpoint kept 5,201 of its records, and exited with 5. The first fix recorded the run's tag at each offset where a run from the start would end a chunk. Another model tester showed that this covered one direction: the resumed run itself kept 16,720 records of an earlier one. A resumed run now cuts its input at those offsets, which covers both (`TestImportWithoutCheckpointOwnsRecordsOfRunThatResumedAfterBadLine`, `TestImportThatResumedAfterBadLineOwnsRecordsOfEarlierRun`). What remains is the part of one chunk that precedes the later run's bad line: that run must load those lines before it has seen the chunk's end, so it has no proof yet (`TestKnownBugRepeatedImportThatStopsInsideChunkKeepsSupersededLine`). And if the operator imports only the corrected rest, the first run stays unfinished, so any later input with the same first chunk counts as its repeat. The two cannot be told apart, and only records that equal that input's own lines are replaced.

**Rejected, and not built.**

- An implicit checkpoint: a second import of one file would no longer write deleted keys again.
- Never writing a superseded line. The lines before a bad one must be written, as every release has documented, and the bad line may itself be the key's last. A pipe would write nothing until it ended.
- Keeping the entries in the cluster. They would follow the command to another host, but no lock would tell an ended run from one that still runs. A second import could then replace the records of a first that goes on to exit with 0.

**Since closed** by [the sorted import](sorted-import.md), which also replaced the tests named here.
