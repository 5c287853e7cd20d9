# HANG-13: a leader that could not flush kept leading

**Found by** the model tester `storage`: `storage/leader-that-cannot-flush-stays.sh`.

**Symptom.** With no free inode on the leader, the shard took 9 writes/s, and was listed as serving.

**Cause.** Only free bytes made a disk count as full. The failed flushes slowed writes, and each remaining write reset the stall detector.

**Fix.** `Store.GetFailure` returns the error of the last flush, cut or diagnosis, and of a compaction that writes wait for. Such a leader hands over. Its node gives the error as its reason for being unhealthy, and sets the ping's flag for a full disk, so that no release transfers leadership to it. If every voter fails, the leader stays.

**Test.** `TestLeaderThatCannotFlushHandsOver` fails without the fix.

**Cost.** One failing store keeps transfers of all shards away from its node. It can still win elections.
