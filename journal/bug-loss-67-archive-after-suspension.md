# LOSS-67: after a suspension, the archive held a later write, or half of a transaction

**Found by** the model tester `clocks`, with `suspended-leader-backdates-archive.sh` and `resumed-node-tears-archived-transaction.sh`. Both pass now.

## A backdated write

**Cause.** A plain put or delete passed no clock gate, although in an archived shard its timestamp depends on the time. A leader that had been suspended for 1.8 s stamped it 1.8 s early.

**Fix.** Every write of an archived shard waits for a round, except the steps of a transaction other than its commit.

| Option | Verdict, by reasoning |
|---|---|
| Wait only if the writer's clock disagrees | The writer may have been suspended too, as in [LIMIT-4](bug-limit-4-suspended-leader-and-slow-writer.md) |
| Correct the timestamp from the acknowledgements | The entry has committed and may have been read by then, and the leader can fail before the correction |
| Stamp 0.9 s ahead | Covers 1.9 s, but an idle shard's leader survives longer suspensions |

**Test.** `TestFrozenLeaderBackdatesNoWriteInArchive`.

**Cost.** One round trip between the replicas for each write of an archived shard that had none; holds already paid it. Three nodes and a client shared four cores of a busy machine, over loopback,
and put 64-byte values for 3 s, with the builds alternating. The noise hides any change in throughput. Between zones, expect the zones' round trip.

| Build | Archive | One writer, median ms | 512 writers, thousand writes/s |
|---|---|---|---|
| Before | no | 0.99, 1.27, 1.04 | 177, 87, 127 |
| After | no | 1.28, 1.26, 1.19 | 103, 123, 141 |
| Before | yes | 1.09, 1.08, 1.21 | 109, 98, 83 |
| After | yes | 1.34, 1.16, 1.41 | 95, 113, 115 |

## A torn transaction

**Cause.** The order of a transaction's steps rested on the nodes' hybrid times. A node ignores one that is 10 minutes from its confirmed time, and a resumed node's stale time counted as confirmed. It stamped a release 11 minutes before its commit.

**Fix.** The order no longer depends on any node's time:

1. A shard's timestamps never fall.
2. A prepare returns its timestamp, and the commit is stamped no earlier. The home refuses a commit whose prepare is over 10 minutes ahead of the time that it has just confirmed.
3. A release carries the commit's timestamp, is stamped no earlier, and is never refused.

The leader raises its next timestamp when it admits the step. Raising it during the evaluation would falsify what an earlier prepare of the same entry had returned. Rules 2 and 3 need cluster version 4.

**Test.** `TestRestoreHoldsWholeTransactionIfNodesIgnoreHybridTimes`, which fails without the fix.

**Cost.** 12 bytes on a prepare's response and on a commit. If a majority of a shard's clocks was ahead, its timestamps now stand still until the true time arrives, as its log time does.
