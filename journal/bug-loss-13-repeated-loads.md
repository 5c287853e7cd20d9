# LOSS-13: import and restore repeated loads, and undid deletes

**Found by** the model tester of backups, with `backup/import-checkpoint-undoes-delete.sh` and `backup/import-overload-undoes-delete.sh`.

**Symptom.** A hold that a client had released existed again after an import resumed, or waited out another shard's overload.

**Cause.** `LoadIf` is not atomic, but reported one error, so the commands repeated all of it. A resumed import or restore took every absent key for one that it had not written.

**Fix.** `client.LoadEach` reports each record's outcome, and a record is sent again only if it was rejected or is proved unwritten.

The proof is the shard's version counter. A load raises it above the given version of every record that it handles, in the same log entry. It never falls, and a split's children inherit it. So a counter at or below a record's given version, read after the load has settled, proves that the load never applied. A load whose conditions all fail reads the counter. Other writes, a split or a saturated version can only take the proof away; the key then stays as it is, is named, and the exit code is 5.

To keep the proof available, each shard gets one request at a time, with ascending versions:

- A restore derives each record's version from its block's index in the backup, in steps of 2^24, so it needs no record of its progress.
- An import gives each chunk 2^20 more than the highest counter that it has seen. With a checkpoint, it syncs the keys and that version to a journal before it sends them. After a kill, an equal record at exactly the next version counts as its own. Another client gets that version only if the load did not apply and the shard's 2^20 + 1st write is that same record.

**Test.** `TestImportRepeatsOnlyUnwrittenLines` and `TestRestoreRepeatsOnlyUnwrittenRecords` fail when applied records are repeated; `TestResumedImportAppliesNoLineTwice` and `TestResumedRestoreRecreatesNoDeletedKey` fail when absence counts as proof. `TestResumedRestoreWritesOnlyUnwrittenRecords` uses real nodes. On real clusters without other writers, six imports of repeated keys and five restores with SIGKILLs at random times all exited 0 with the right data, as did four runs in which all nodes were paused or killed for 25 s.

**Cost.** Speed, as measured under LOSS-12. Each MiB of an import uses 2^20 versions. The checkpoint has format version 3, and one of version 2 is refused, as is the marker of a restore that 729ebc2 began: neither says what was sent.

**Rejected.** Reporting every absent key of the chunk in flight: most resumes after a kill would fail, even in an idle cluster. Idempotency keys on loads: they expire, and the released nodes refuse the field.

**The replaced script.** `backup/import-overload-undoes-delete.sh` passed unchanged after this fix. It fills a shard's retry table with the values of conflicts, which CRASH-1's fix later bounded, so its set-up now fails. Its replacement keeps the checks, and fills the table from 45 s on with conflicts on a key of 4,000 bytes, from 64 clients, and 16 more that each acknowledge a small result with every large one. It shows the bug on 729ebc2 and passes now, also in a second model's runs.
`TestImportWaitsOutOverloadOfOneShardWithoutUndoingDeleteInAnother` has its case.
