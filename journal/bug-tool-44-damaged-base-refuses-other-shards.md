# TOOL-44: one damaged base refused the restore of other shards

Found by a model tester of the operator's tools. Fixed by a model.

**Cause.** A base's name has no range, so the selection failed at any damaged one that was newer than the base that it needed.

**Fix.** A restore skips it, and reports the damage only if keys stay without a base. That also falls back to the shard's earlier base and its log. `--as-of latest` refuses if the logs end before the skipped base, because the keys may have continued from there. The retention and the leaders' checks skip nothing.

**Test.** `TestDamagedBaseRefusesOnlyKeysThatHaveNoOtherSource` failed without it. The tester's script passes.
