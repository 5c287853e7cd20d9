# LOSS-94: after a recovery, `--resume` still repeated a finished prefix restore

**Found by** a model tester of recoveries, in the fix of [LOSS-91](bug-loss-91-returned-fence.md). A model wrote this fix.

**Symptom.** A recovery brought back a cleared fence of a restore that had finished. If the prefixes also covered a second recovered shard, or the first `--resume` was interrupted, only `--force` lifted the fence. That restored all prefixes, and freed a seat that a healthy shard had sold since.

**Cause.** One gap in a recovered shard made the whole restore start over. And the resumed run's clear gave its fences the new epoch, so the next run no longer saw that they were in a recovered shard.

**Fix.** Beside a cleared fence, one gap outside the recovered shards proves that the restore had finished, because a healthy shard loses no fence. `--resume` then restores only the fenced keys, with or without `--force`, and keeps the fences' epoch. A gap in a recovered shard may have been released, or may have returned to before the restore. It stays unchanged, and the command names it and exits with 5. Only if all gaps are in recovered shards does `--force` start over.

**Test.** `TestResumeKeepsReleasedKeysBesideRecoveredGapAndAfterInterruption`.
