# LOSS-14: two backups wrote one directory

**Found by** the model tester of backups, with `backup/concurrent-backups-one-directory.sh`.

**Symptom.** Of two backups into one directory, one exited 0, and its result failed verification.

**Cause.** Nothing excluded a second command, and both used the same temporary names.

**Fix.** A backup directory, an export file and a checkpoint are locked with `flock`. The directory has a lock file, because a network file system may not share the lock of a directory. A second command waits up to 10 s: refusing at once failed `operator/random-transfers.sh`, where a rerun began right after a SIGKILL.

**Test.** `TestSecondBackupIntoOneDirectoryIsRefused` and `TestSecondExportIntoOneFileIsRefused`, which fail without the fix, and `TestSecondImportWithOneCheckpointIsRefused`. Two hosts were not tested.

**Cost.** The file system must support `flock`.
