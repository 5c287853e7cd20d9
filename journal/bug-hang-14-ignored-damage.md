# HANG-14: damage that a cut, a backup or `shard verify` met was not repaired

**Found by** the model testers `split`, `backup` and `storage`: `split/copy-cut-ignores-damage.sh`, `backup/corrupt-table-blocks-backups.sh`, `storage/verify-ignores-missing-table.sh`.

**Symptom.** A damaged block went into a child, or failed every backup. `shard verify` passed without a live table.

**Causes.** A copy cut and a backup read hard links through a database of their own, which reported to nobody. Verification took every missing file for one that a compaction had deleted.

**Fix.** A database that is not in service passes the table's path to the node. Each replica verifies its own link to it, and only that result stops a replica. A failed read of a table is ignored only if the table is no longer live afterwards.

**Tests.** `TestDamageThatCopyCutFindsIsRepaired` and `TestVerificationFindsMissingTable` fail at 729ebc2.

**Cost.** None without damage.
