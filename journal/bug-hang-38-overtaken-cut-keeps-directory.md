# HANG-38: a cut that a snapshot overtook kept its directory

**Found by** a model, from reading the code, and reproduced in the simulation only. A child whose cut has failed may take a snapshot while the cut is retried. If both succeeded and the snapshot was first, the cut's directory kept the parent's tables on disk until the next start.

**Cause.** The staging releases a directory when it hands the store over. `StartChild` closed a store that it no longer needed, but deleted nothing.

**Fix.** It deletes the directory once the store has closed, unless the child's record still claims it. That also covers a child that was removed during its cut. The record need not be durable yet, because a restart cuts a pending child again.

**Test.** `TestCutThatFinishesAfterASnapshotIsDeleted`.
