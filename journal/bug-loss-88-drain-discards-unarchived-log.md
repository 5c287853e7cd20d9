# LOSS-88: `node remove` discarded the only copies of unarchived log

A model tester of the operator's tools found it. A model wrote the fix and this entry.

**How it showed.** During an outage of the store, a shard's three nodes were removed and erased in turn. Every command exited with 0, and the archive kept a gap.

**Cause.** A new voter starts from a snapshot, so the entries stay in the retained log of the node that left. A drain counted only replicas.

**Fix.** A node reports how many of its logs the archive may still need, including those of frozen and stopping replicas. A drain waits for zero and says why, and the directory refuses to remove a live node before that.

**Test.** `TestFormerReplicaReportsLogUntilItIsArchived`. The script expected the command to end during the outage, so a copy was adapted.

**Cost.** With an archive, a drain ends a few seconds later. During an outage it waits, until `archive stop` or the log's limit. A node of v0.5.0 reports nothing.
