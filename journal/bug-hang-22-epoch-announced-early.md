# HANG-22: a disk epoch was announced before it was durable

**Found by** the model tester `core`, by reading, and then shown in the simulation. It was not run on real processes.

**Symptom.** After two power losses in quick succession, peers refused a node as an old copy of its own disk. By reading, a peer that was absent meanwhile would force a second recovery at any later time, and so stop the node's shards if another voter was then down.

**Cause.** The record of a new epoch was synced lazily, but messages carried the epoch at once. If a crash lost the record, the next start drew another random step from the same base, which is lower half of the time.

**Fix.** The node syncs the record at once, and until then drops each message that carries an epoch. All of those may be lost anyway.

**Test.** `TestDiskEpochGrowsAcrossTwoQuickReboots` fails without the fix.

**Cost.** After a reboot, a node is silent until its first log sync, which runs while it opens its stores. A dropped recovery query is repeated after 200 ms.
