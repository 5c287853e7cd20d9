# HANG-58: one stale or slow clock beside a silent voter aborted transactions, and stopped the archive

**Found by** the model testers `clocks` (`resumed-node-sets-back-cluster-time.sh`, `slow-clock-beside-down-voter-stops-transactions.sh`) and `field` (`slow-clock-node-rejects-transactions.sh`). All three pass now.

| Cause | Fix |
|---|---|
| A healthy node copied a resumed peer's stale cluster time | A peer sets the time back only if this node's own clock agrees, or if the node has no replica and its time is no longer confirmed |
| A coordinator took each attempt's deadline from its unconfirmed time, and repeated it after each refusal | The refusal has the shard's time, for the next attempt only. After 16 such refusals the transaction fails, with a message that names the clocks and not contention |
| The archive's timestamps followed the early end of the bounds, which stood still | They follow the [estimate](stale-time.md) |
| By reading: an unconfirmed time could end a watch's lease, or delete a retained log | Both need a confirmed time |

**Rejected.** Raising a node's cluster time to a log time would spread one shard's wrong time to its clients, and to every shard that they use.

**Tests.** `TestPeerSetsClusterTimeBackOnlyIfOwnClockAgreesOrConfirmationHasLapsed`, and `TestCoordinatorWithWrongClockBesideSilentVoterCommits`; both fail without the fix. The last row has no test.

**Cost.** A coordinator whose time is wrong spends one refused attempt on each transaction. Without a confirmed time, leases and retained logs stay until the limits on the log's size end them.
