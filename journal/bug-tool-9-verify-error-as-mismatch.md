# TOOL-9: `shard verify` reported an I/O error as a difference

**Found by** the model tester `crashes`: `crashes/verify-error-reported-as-mismatch.sh`.

**Symptom.** One EMFILE made the command exit with 9 for equal replicas.

**Cause.** A result with an error and an index means a mismatch. The replica cleared the index only for corruption and a closed store.

**Fix.** It keeps the index only for `split.ErrMismatch`. That covers `shard split --verify` too, and costs nothing.

**Test.** `TestFailedReadInChecksumIsNeitherDamageNorMismatch` fails at 729ebc2.
