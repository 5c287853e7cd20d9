# HANG-2: one shard's entries pinned the node's shared log

**Found by** the model testers `membership`, `storage` and `reports` (`membership/leaderless-shard-pins-log.sh`, `storage/uncommitted-entry-pins-log.sh`, `reports/slow-move-pins-log.sh`).

**How it showed.** While one shard had no majority, or moved slowly, its node's log grew with the writes of all other shards until the disk was full, and then those stopped too.

**Cause.** The log frees only its oldest segments. An entry that could not be truncated, because it had not committed or a learner needed it, kept every later segment. Only damaged replicas had a cure, which appended their entries again.

**Fix.** That cure moved into the log, as `RewriteEntries`, and applies to every group: the state of its replica no longer matters. The entries are read without the log's mutex, and reconciled under it with what the owner has written meanwhile. The node rewrites the groups that still block at twice the age at which it asked them to truncate, once the log is four times their total size.

**Safety.** The record restates exactly the live entries, so Raft sees no change. The checkpoint that frees the old segments follows it in the log, so a crash leaves one of the two copies. No format changes.

**Rejected.** Rewriting in parts: an append replaces a suffix, so a crash between two parts would lose acknowledged entries. Compacting the segments in the middle: a dropped record may be the one that replaced another group's suffix.

**Cost and limit.** The copies are at most a quarter of the log that they free. One record holds a group's entries, so a group with more than a twelfth of the memory budget is not rewritten. An uncommitted tail is below that at any budget. Log that a leader keeps for followers may be above it, and is dropped as before when the disk runs short. A damaged replica's whole log may be too, on a node with under 6 GiB; it is released once its shard has a majority.

**Tests.** `TestShardWithoutQuorumDoesNotPinNodesLog` (simulation), and `TestRewriteChangesNoGroupThroughConcurrentWritesAndCrashes` in `internal/storage/raftlog`.
