# LOSS-16: an idempotent retry applied twice during a restore

**Found by** the model tester of backups, with `backup/retry-during-restore-applies-twice.sh`.

**Symptom.** A counter was restored before its idempotency result, so a retry incremented it again, and the restore exited 0.

**Cause.** A piece's results follow its records, and were loaded in that order.

**Fix.** All results are loaded first. The restore then checks that the cluster is still empty, which finds a record that an earlier retry wrote.

**Test.** `TestRestoreWritesIdempotencyResultsBeforeAnyRecord`, which fails without that pass.

**Cost.** A backup that has results is read once more.
