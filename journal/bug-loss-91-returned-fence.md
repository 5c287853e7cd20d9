# LOSS-91: after a recovery, `--resume` repeated a finished prefix restore

**Found by** the model tester `recovery`, by reading, and shown by a model tester of the operator's tools. A model wrote this fix.

**Symptom.** A node crashed during a prefix restore, which finished. The node then was the only survivor of one shard, whose recovery brought the fence back. The `--resume` that its errors asked for restored all prefixes again, and freed a seat that a healthy shard had sold since.

**Cause.** Uncleared fences beside a gap counted as a run that had stopped while fencing. A cleared one could be removed only by starting over with `--force`, which had the same effect.

**Fix.** `summarizeFences` compares the fences with the ranges that were recovered since they were set.

| Fences | Meaning | `--resume` |
|---|---|---|
| One is cleared, no gap is in a recovered shard, and each unloaded fence is | The gaps were released, so the restore had finished | Restores only the fenced keys, or just releases them if all are loaded |
| None is cleared, and all are in recovered shards | It had finished, or had stopped while fencing | Releases them, changes no record, and exits with 5 |
| One is cleared, and a gap is in a recovered shard | That fence may be lost | Needs `--force`, as before |

The second case cannot be decided: a released range and one that was never fenced look the same. It ignores `--force`, because an operator repeats the first run's flags.

[LOSS-94](bug-loss-94-resume-beside-released-keys.md) has narrowed the third case.

**Test.** `TestResumeAfterRecoveryReturnsAFenceKeepsLaterWritesOfOtherShards`.
