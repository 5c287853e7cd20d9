# CRASH-16: a child could start while it was being collected

**Found by** a model tester, by reading, and shown in the simulation. It was not run on real processes.

**Cause.** `removeCorruptReplica` marks a child whose cut keeps failing as changing, and records its end after it has released the lock. If the cut succeeded in between,
`StartChild` saw a pending record, and started a replica whose log and files were about to be deleted. The child had left its shard, or had split, so no row was at risk.

**Fix.** `StartChild` closes the store of a child that is changing. `TestChildDoesNotStartWhileItIsCollected` fails without that. It has no cost.
