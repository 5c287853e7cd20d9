# HANG-41: a full follower deleted a child whose tables its siblings linked

**Found by** a model tester. After a split into 16, a follower had 24 MiB free. One small put made it delete a child's intact store, which freed about 2 MiB. The snapshot still did not fit, and with a second follower down the child served no read.

**Cause.** `planReplacement` counted the store's whole directory as reclaimable, including hard links to tables that siblings still used.

**Fix.** A store is deleted only if its snapshot fits without the space of those tables. Subtracting them always would block siblings that all need snapshots, since none frees anything alone. Siblings that have refused a snapshot for space therefore count together, with their files and their snapshots' sizes. The same follower now keeps its store, and the read succeeds.

**Test.** `TestSharedFilesAreReclaimableOnlyIfEachSiblingNeedsASnapshot`.

**Cost.** An offer that would otherwise delete a store lists the files of the node's stores, up to twice. That was not measured.

**Limit.** Tables that a retained parent or a backup's capture links still count as reclaimable.
