# LOSS-38: a repeated import kept a superseded line

**Found by** the model tester of transfers, with `LAST_LINE=sold transfers/repeated-import-keeps-released-hold.sh`, as a regression of the fix of LOSS-12.

**Symptom.** An import without a checkpoint wrote "held" and stopped at a bad line. Repeated after the line was fixed, it left "held" in place of the key's last line, and exited with 5.

**Cause.** Only a checkpoint recorded which versions an import had written. Equal content is no proof, because a client may have written it (LOSS-12).

**Fix.** The version itself is the proof. From 2^36 on, a shard reserves every 16th version for the loads of imports, and gives each load one whose next 16 bits are its tag. The tag is a hash of the input's first record, plus the number of the chunk. A record is the import's own if it has the current chunk's tag and equals one of that chunk's lines for its key. Any client's write replaces the version with an untagged one. Because the tag names the chunk, repeating a finished import does not take a key through its superseded lines again.

**Test.** `TestRepeatedImportReplacesOnlyRecordsOfItsEarlierRun` and `TestLastLineWinsInImportRepeatedAfterBadLine` fail if tags are ignored. `TestOnlySessionLoadsGetTaggedVersions` and `TestRepeatedImportDoesNotRevisitSupersededLines` check the other direction.

**Cost.** Other writes skip one version in 16.

**Limit.** Another input has the same tags if it starts with the same record, and otherwise with probability 2^-16; its record is then replaced if it equals a superseded line. Earlier releases reserve no versions, so a record that they wrote has a given tag with probability 2^-20, and otherwise is kept, with exit code 5. So is one whose line an edit has moved into another chunk.

**Rejected.** An implicit checkpoint: a second import of one file would no longer write deleted keys again, and it would not follow the command to another host.
