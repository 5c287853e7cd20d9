# HANG-2: one shard's entries pinned the node's shared log

**Found by** the model testers `membership`, `storage` and `reports` (`membership/leaderless-shard-pins-log.sh`, `storage/uncommitted-entry-pins-log.sh`, `reports/slow-move-pins-log.sh`).

**How it showed.** While one shard had no majority, or moved slowly, its node's log grew with the writes of all other shards until the disk was full, and then those stopped too.

**Cause.** The log frees only its oldest segments. An entry that could not be truncated, because it had not committed or a learner needed it, kept every later segment. Only damaged replicas had a cure, which appended their entries again.

**Fix.** That cure moved into the log, as `RewriteEntries`, and applies to every group: the state of its replica no longer matters. The entries are read without the log's mutex, and reconciled under it with what the owner has written meanwhile. The node rewrites the groups that still block at twice the age at which it asked them to truncate, once the log is four times their total size.

**Safety.** The record restates exactly the live entries, so Raft sees no change. The checkpoint that frees the old segments follows it in the log, so a crash leaves one of the two copies. No format changes.

**What failed.** One record must hold a group's entries: an append replaces a suffix, so a crash between two parts would lose acknowledged ones. The first fix therefore skipped a group above a twelfth of the memory budget. The model tester `stores` showed that a damaged replica's 75 MiB then filled the disk, which 729ebc2 had prevented by ignoring its memory limit.

**Second fix.** Behind entries that stay, `ShrinkSegments` replaces each segment that is at most a quarter live by one batch that has all its mutations, but only the live entries' data. It first took only wholly dead segments, and the model tester `votes` showed that a moving shard with 1 MiB/s of writes has entries in all of them. Dropping the records would be wrong, because one may have replaced another group's suffix. It waits until the truncations are durable, and renames the new file over the old, so a crash leaves either. Earlier releases read such a segment like any other.

**Cost.** The copies are at most a quarter of the log that they free. A shrunk segment is read once, and keeps a few bytes for each dead entry, and at least 4 KiB, until the entries before it go.

**Tests.** `TestShardWithoutQuorumDoesNotPinNodesLog` (simulation), and `TestRewriteAndShrinkChangeNoGroupThroughConcurrentWritesAndCrashes` in `internal/storage/raftlog`.
