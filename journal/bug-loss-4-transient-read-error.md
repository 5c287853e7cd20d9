# LOSS-4: one failed read in `shard verify` discarded a replica

**Found by** the model tester `crashes`: `crashes/verify-read-error-discards-replicas.sh`.

**Symptom.** One EIO on each node during `shard verify` left the shard without any replica.

**Cause.** `tablefile.Verify` wrapped every error in `ErrCorruption`.

**Fix.** It returns an error of a system call as it is. The verification fails with exit code 4, and `DB.Diagnose` reads the table again. Only four failures in a row, 0.5 s apart, stop the replica, and that [is reversible](bug-loss-3-irreversible-damage.md).

**Test.** `TestFailedReadInChecksumIsNeitherDamageNorMismatch` fails at 729ebc2.

**Cost.** A bad sector stops its replica 1.5 s later.
