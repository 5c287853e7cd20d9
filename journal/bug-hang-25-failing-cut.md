# HANG-25: one child's failing cut kept all children off the node

**Found by** the model tester `stores`: `stores/failed-cut-blocks-all-children.sh`, also with `MOVE=1`. It was a regression from [the fix of LOSS-3](bug-loss-3-failed-writes.md).

**Symptom.** One child's directory could not be written on one node. That node ran neither child and refused their snapshots. It kept the parent, and stayed unhealthy, after both children had moved away.

**Cause.** The cuts of all children were retried together without limit. Their records stayed pending, a state that no snapshot replaces and that the collector skipped.

**Fix.** Each child starts as soon as its own cut succeeds. One whose cut keeps failing is treated as [a failing store](bug-hang-24-failing-store.md), and so are its pending descendants. The collector removes such a child on the same evidence as a damaged one. The retries then leave it out.

**Why nothing is lost.** The parent stays while a child is pending, or is damaged and may need it. A child that has pending children itself is neither stopped nor collected before them.

**Tests.** `TestCutThatKeepsFailingEndsInRebuild`, which the fix of LOSS-3 had removed, is back, and never clears its fault. It, `TestFailingCutDoesNotHoldUpSibling` and `TestChildThatCannotBeCutIsCollected` fail without the fix.

**A regression**, found by the model tester `rebuilds` (`rebuilds/split-verify-omits-uncut-child.sh`): `shard split --verify` exited 0 for a node with an uncut child, because the first child's comparison was recorded as the whole result. `splitVerification` now sums the comparisons, and records success only after the last. `TestFailingCutDoesNotHoldUpSibling` checks that.
