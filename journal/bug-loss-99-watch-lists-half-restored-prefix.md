# LOSS-99: a new watch listed a half restored prefix

**Found by** a model tester of the operator's tools, and repeated by a model reviewer. After a killed prefix restore, `watch --include-existing` listed 10,726 of 40,000 records, while scans were rejected.

**Cause.** A start reads its pages without the transaction table, and so met no fence.

**Fix.** A start with records waits while its part of the shard has a cleared fence, as it does for an unavailable shard. A rejection would end a watch that the restore's last step lets continue. Watches without existing records start as before.

**Test.** `TestWatchListsNoHalfRestoredPrefix`.
