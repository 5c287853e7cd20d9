# HANG-39: a truncated log tail made a later split's children wait for the third voter

**Found by** the model tester of 202b52c, which introduced it. An upgraded leader beside two nodes of 7744f2b lost power with
uncommitted entries. Its successor replaced them. With one old node then stopped, a split's children did not serve until it returned.

**Cause.** The recovery recorded the end of the local log as the index through which a cutover may have been forgotten, and
kept it after the truncation. A new cutover at a lower index then counted as forgotten.

**Fix.** The recorded index is at most the end of the log when the recovery ends. That log holds every entry that had committed,
and only a committed cutover can have been applied. The same bound covers a floor in another voter's uncommitted tail.

**Test.** `TestTruncatedTailDoesNotMakeLaterChildrenRecover` fails on 4 of 4 seeds without the fix. The tester's script passes.

**Cost.** None.
