# HANG-8: a node that missed two splits did not vote in a grandchild

**Found by** the model tester `split`, with `split/missed-generations-no-quorum.sh`.

**Symptom.** After a process restart, some grandchildren waited for a third voter that was down: "the disk of node 3 may be out of date".

**Cause.** A replica that a snapshot creates skips recovery only if an ancestor shows that the disk has been current since before its cutover. A frozen parent showed nothing, and its children did not run yet. A snapshot that arrived between the two created a recovering replica.

**Fix.** `PrecedesCutover` answers for a frozen replica too, from the index of its cutover. A parent runs until its pending children have flushed, so it covers the whole window. A tombstone counts only if its replica never cut over, as before.

**Safety.** The test is the one by which `CreateChildren` spares the children their recovery: the parent is not recovering, and its last recovery ended at an index before the cutover. If the disk had forgotten any descendant, the cutover would have committed before that recovery, whose floor would then include it.

**Tests.** `TestNodeThatIsBuildingChildrenVotesInGrandchild` fails on 729ebc2, both before and after the children's record. Counting pending children, as the tester suggested, covers only the second. The script passes (one run).

**Cost.** None.
