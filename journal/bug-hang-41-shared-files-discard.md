# HANG-41: a full follower deleted a child whose tables its siblings linked

**Found by** a model tester. After a split into 16, a follower had 24 MiB free. One small put made it delete a child's intact store, which freed about 2 MiB. The snapshot still did not fit, and with a second follower down the child served no read.

**Cause.** `planReplacement` counted the store's whole directory as reclaimable, including hard links to tables that siblings still used.

**Fix.** A store is deleted only if its snapshot fits without the space of those tables. Subtracting them always would block siblings that all need snapshots, since none frees anything alone. Siblings that have refused a snapshot for space therefore count together, with their files and their snapshots' sizes. The same follower now keeps its store, and the read succeeds.

**Test.** `TestSharedFilesAreReclaimableOnlyIfEachSiblingNeedsASnapshot`.

**Cost.** An offer that would otherwise delete a store lists the files of the node's stores, up to twice. That was not measured.

**Other links,** found by reading the code and shown in the simulation. A backup's capture can keep a store's tables for an hour, and a parent that waits for its peers for 5 minutes. The follower deleted its store in both cases, and gained no space. Neither's tables count as freed now: `TestTablesOfACaptureAreNotReclaimable` and `TestTablesOfAParentThatAwaitsPeersAreNotReclaimable`.

The tables of a parent that a local child needs still count. That parent [goes only after such deletions](bug-hang-36-parent-keeps-space-of-children.md), so each would otherwise wait for the other.
