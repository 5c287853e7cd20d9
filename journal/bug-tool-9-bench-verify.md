# TOOL-9: `bench onsale --verify` passed with nothing verified

**Found by** the model tester of status commands, with `status/bench-verify-passes-unverified.sh`.

**Symptom.** It exited 0 with `verified_replica_count` 0.

**Cause.** It adopted a running split that did not verify, and accepted any list of verifications.

**Fix.** It waits for such a split to end, and then requests its own. It exits 4 unless every replica verified every completed split.

The first fix skipped that check in a run without any split, as the model tester of commands showed with `commands/bench-verify-without-split.sh`.

**Tests.** `TestVerificationNeedsEveryReplica`, `TestVerifyFailsWithoutSplit`.

**Cost.** `--verify` with a fault that kills a replica can exit 4, as `shard split --verify` does.
