# LOSS-38: a repeated import keeps a superseded line (open)

**Found by** the model tester of transfers, with `LAST_LINE=sold transfers/repeated-import-keeps-released-hold.sh`, as a regression of the fix of LOSS-12.

**Symptom.** An import without a checkpoint wrote "held" and stopped at a bad line. Repeated after the line was fixed, it left "held" in place of the key's last line, and exited with 5.

**Cause.** Only a checkpoint records which versions an import has written. Equal content is no proof, because a client may have written it (LOSS-12).

**Tried, and undone.** Each load's version carried a 16-bit hash of the input's first record, plus the number of the chunk. A record counted as the import's own if it had the chunk's tag and equalled one of the chunk's lines for its key. The script passed, but an import then replaced the records of another input, and exited with 0: [LOSS-44](bug-loss-44-import-replaces-record-of-other-import.md).

**Why no hash of the input helps.** The two runs have different inputs, because a line was corrected. They share only the lines before it, and an unrelated input may start with those too. The cluster and the second command are then the same in both cases, but one must replace the record and the other must keep it.

**Still open.** `TestKnownBugImportRepeatedWithoutCheckpointKeepsSupersededLine`. The command names the key and exits with 5. With `--checkpoint` the last line wins (`TestRepeatedImportReplacesOnlyRecordsOfItsEarlierRun`), as it does with `--overwrite`.

**Rejected.** An implicit checkpoint: a second import of one file would no longer write deleted keys again, and it would not follow the command to another host.
