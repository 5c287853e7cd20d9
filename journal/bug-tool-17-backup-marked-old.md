# TOOL-17: a per-shard backup of new nodes was marked as lacking idempotency keys

**Found by** the model tester of upgrades, with `upgrades/per-shard-backup-marked-old.sh`, as a regression of the first fix of LOSS-16.

**Symptom.** A leader stopped during `backup --per-shard`, and the complete backup had format version 1.

**Cause.** The command asks for the node's release again after a shard's read, and counted an error as an old release.

**Fix.** That error now restarts the shard's read, like a broken stream.

**Test.** `TestRestartOfNodeDoesNotMarkBackupAsLackingResults`, which fails without the fix.

**Cost.** That shard is read twice.
