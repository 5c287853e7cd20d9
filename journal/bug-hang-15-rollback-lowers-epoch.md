# HANG-15: a rollback lowered a disk's epoch

**Found by** the model tester of `upgrade/`, with `upgrade/rollback-lowers-disk-epoch.sh`.

**How it showed.** Long after a rollback and a finished upgrade, one node failed. The repair's target took a surviving
voter for an old copy. All of that voter's replicas began to recover, and waited for the failed node.

**Cause.** 7744f2b overwrites `disk_epoch` with a random value, and the next upgrade continued from it. A node that had
stored the higher epoch, and shared no shard any more, objected only when the repair brought the two together.

**Fix.** A new epoch also exceeds `highest_disk_epoch`, a new field that earlier releases preserve, and the epoch in the
machine's detector. Neither helps if the trial ran 729ebc2 and the machine has rebooted. So a node that marks its disk
also drops the epochs of the nodes with which it shares no shard; pings have corrected the others.

**Safety.** A higher floor only makes peers refuse more copies. An epoch protects against a copy that trusts its
detector, and [none does](bug-loss-10-marked-disk-trusted-too-early.md) before every disk is marked.

**Not covered.** A cluster that 729ebc2 raised to version 2 after a rollback keeps any wrong epoch. It cannot be told from
a right one, which protects against an old copy.

**Tests.** `TestRollbackDoesNotLowerDiskEpoch`, `TestUpgradeDropsEpochsOfNodesThatShareNoShard`.

**Cost.** Nine bytes in the identity.
