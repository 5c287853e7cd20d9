# HANG-18: moves of shards without a majority kept their slots

**Found by** the model tester of `membership/`, with `membership/stalled-moves-block-repair.sh`.

**How it showed.** Eight shards lost their majority during repairs to one node. A ninth, which still served, was never repaired.

**Cause.** Only a leader can end or cancel a move, and placement charged each unfinished move to its target in every round.
Such a move also counted forever as leaving its source, and as disturbing both nodes' readings, for which relief waits.

**Fix.** Once a shard has had no leader for 5 s, its moves take no slot and delay nothing. They still count toward their
targets' replicas and disk space. Releasing the slots at once would let every election exceed the limits.

**Test.** `TestMovesOfLeaderlessShardsReleaseTheirSlots`.

**Cost.** A stalled shard's snapshots can run beside newer ones. A node still accepts at most four at once.
