# The merge

**Problem.** Each sale leaves up to 18 shards for good. After about 195 events they cost a node 1 GB and 14,000 descriptors.

## The agreement

| Option | Verdict |
|---|---|
| One parent freezes first, and reopens if the other aborts (the first design; TiKV) | Not built. Every read, watch and snapshot path takes "frozen" as permanent, and each would need a second state |
| The small parent's rows travel through the other's log | Not built. It needs no common nodes, but copies every row, and its pause grows with the shard |
| **The left parent decides; the right one claims, keeps serving, and freezes only after the commit** | Built. Both freezes are a split's commit entry, so the fence, the coordinator, `split status` and the retirement are reused |

The price is that the left parent's keys wait for two commits instead of one.

The right parent must learn an abort even if the left one has since split, moved and retired. Keeping the decision until it is acknowledged would block those. Instead an abort raises the generation, so any newer route of the left parent's keys proves it, and the directory keeps that for ever. The child's route is newer too, but exists only after the right parent's commit entry, which a late release then follows without effect. An operator's abort of the right parent has no effect, because only `is_release` ends a claim.

That extra generation could collide with a change of members queued behind the abort, so the mover refuses moves while a merge's begin entry is pending.

## The child

A split's children are *pending*: they start from memory, and a restart rebuilds them from one parent. With two parents, each rule of reinstatement, retirement and space would need a second case. So the child is created like a snapshot, durable first. At first the parents flushed, and the build made its syncs in turn; [both have changed](#a-stop-beside-a-slow-disk). A replica flushes until under 8 MiB is left before it reports ready.

Pebble cannot ingest another database's tables, but snapshots already write a `MANIFEST` by hand. Disjoint keys let each table keep its level and sequence numbers. A compacted table can span the records and the idempotency rows, and so overlap the other parent's; it becomes two virtual tables with loose bounds. Two link cuts with `Excise` would do that too, for 30 more syncs and reads that can fail silently. The first version of the test never produced such a table, and passed with the clipping removed; it now forces a compaction.

The child keeps the left parent's replica IDs. Three places took a missing ID to mean that the node had left: the collector, which could have deleted a right parent while only a minority had the child; the retirement; and the choice of a recovery's survivors.

## Log indexes

A watch's cursor and the archive follow a key by index alone, so both parents must name the child's first index when they freeze, and the left one cannot know the right one's last. The record therefore fixes it at the start, 2^22 above both logs. The child takes the maximum, so a parent that passes it causes a reported gap, never a silent one. The first choice, 2^38, was wrong: 36 merges would have overtaken the index at which a recovered shard begins.

The archive's replay went depth first. After a split, a merge and another split, it would have replayed the merged log twice into one table of locks, and revived an intent that only the first pass released. It now takes shards in the order of their IDs.

## What assumed that boundaries last

| Where | Fix |
|---|---|
| A load session's receipt lives at its shard's first key | If the right parent has one, the child remembers that key, and probes see a boundary there |
| A per-shard backup read to the shard's end | `ReadShardRequest.end` |
| `shard recover` needed one survivor that covers the lost shard | It recovers a merged range in parts if only the parents survive |

The command of 7502f6a makes the first two assumptions itself. Under merges its per-shard backup and its resumed loads fail with an error; none gave a wrong result. Its `split list` panicked on a merge, which has one child, and nodes now spare it that.

Each merge renewed the parents' retry results, so a range that merged often never dropped one. The child now leaves out those that have expired.

## Automation

The mark of an automatic boundary is in the applied state, not in the descriptor, so clearing it needs no generation and clients never see it. The claim checks it, so a stale report cannot remove a boundary that `shard prepare` has kept. The first design let prepared boundaries expire after 30 days; they now stay, because a sale can be prepared months ahead.

## What sales leave behind

The target was 200 sales with memory, descriptors and disk within 10% of before. Every sale of three runs (225, 112 and 90, each with a kill or pause) kept every hold and ended with the two shards of before. The resources missed the target (MERGE-1). Memory and descriptors are those of the one node that never restarts.

| Readings | Live heap, MB | Descriptors | Four disks, MB | Their stores, MB |
|---|---|---|---|---|
| Under load, after 25 and 225 sales | 31, 142 | 44, 112 | 1,222, 2,297 | 6.6, 12.7 |
| Under load, after 15, 30, 45, 60, 75 and 90, without settling | 28, 44, 61, 67, 68, 60 | 239, 178, 142, 223, 211, 192 | 580, 1,040, 1,716, 2,126, 2,119, 2,114 | 10, 19, 13, 29, 22, 17 |
| Idle, after 12 and 112 | 15, 45 | 45, 223 | 73, 148 | 7.8, 13.4 |

Under load the log grows to its limit whatever the shards do, so the test now stops the load before it reads. The first run has no heap profile. That of the last shows:

| Growth | Cause | Bound |
|---|---|---|
| 20 MB | The caches of rows, versions and log entries fill | The memory budget |
| 4 MB | The Go runtime's own allocations | Not traced; the goroutines stayed at about 335 |
| 7 MB | A catalog tombstone and a log group for each of the 52 shard IDs of a sale | **None**: about 70 KB a sale |
| 176 descriptors | A merge links its parents' small tables, and nothing compacts an idle store for their number | The file caches. The count rose and fell in the second run |

### The causes

Heap profiles of 200 more sales, and the list of open files, gave these. The first guess, that tombstones were most of it, was wrong: they were about 4 MB of the 23 by which the heap grew in 125 sales.

| Growth | Fix | Alone |
|---|---|---|
| Tombstones and their log groups | [Two bits for each](tombstones.md) | 70 KB a sale become 13 bytes |
| About 90 tables of under 1 KB, each with a descriptor: a range tombstone, an idempotency row, a piece of a cut. They overlap nothing, so Pebble never combines them | A store compacts each run of four or more whose mean is under 1 MiB. It first ingests copies of the run's first and last row, which overlap all of it | After 3 sales, 86 tables become 2 to 5 |
| The log's cache, whose 160,000 runs kept dead groups, and the buffer of its largest batch | A log that is idle for 2 minutes drops both | 14 MB after 52 sales |
| The log on disk, up to 2.5 GiB under any load | None. It falls to 32 MiB after about 2.5 idle minutes, and the earlier readings had not waited | |
| The caches of rows and versions, up to `--cache-size` under any load; 18 MB after 150 sales | None. The test sets 1 MiB, so that they fill early | |
| The system shard's last 2,048 splits and 8,192 events | None. They fill within 100 sales | |

Failed: dropping only the truncated runs at the front of the cache, because a rewritten entry made its old run look live; and releasing the cache once, because the idle log's truncation then rewrote entries into it. Copying a small parent's rows in the merge was not built, as it would miss the tables of cuts and of idle flushes.

Four nodes with 12 standing shards, on shared cores and tmpfs, a kill or a pause in each sale, and 3 idle minutes before each reading. All figures are sums over the nodes, but the last. Every sale kept every hold, and ended with the shards of before.

| After sale | Descriptors | Disks, MB | Of that, stores | Resident, MB | Live heap, MB | That of the node that never restarts |
|---|---|---|---|---|---|---|
| 12 | 490 | 142.0 | 7.8 | 2,947 | 29.5 | 8.9 |
| 212 | 509 | 147.9 | 13.6 | 3,061 | 35.4 | 15.2 |
| The same, after 2 minutes of readings | 509 | 147.5 | 13.2 | 3,606 | 37.6 | 16.3 |
| A second run: 100 | 500 | 146.4 | 12.2 | 3,625 | 36.2 | 15.1 |
| 300 | 510 | 198.3 | 13.7 | 3,448 | 42.7 | 23.4 |
| The same, about 90 s later | 510 | 147.9 | 13.7 | 3,934 | 34.2 | 15.0 |

The live heap grows by 20% from sale 12, all of it on the node that led the system shard, and its profile shows the two histories. Keeping them encoded would save perhaps half, and was not tried. The second run begins with full histories, and passes. At its first reading after sale 300, one log still had 80 MiB and had read 6 MB of entries, probably because a rewrite had restarted its 2 idle minutes. Resident memory mostly follows the collector's pacing, so the test does not compare it.

## A stop beside a slow disk

MERGE-2: in a rolling restart on disks of 30 MB/s, one merge paused writes for 3.0 s. A node got SIGTERM 31 ms before the cutover, so the child's majority needed the node that had just restarted. That one froze both parents within 2 ms, and created the child 3.07 s later. It had just reported log syncs of 101 ms.

Its disk was busy with obsolete work. A snapshot had given it the left parent, but it went on replaying and merging that shard's ancestors, and built two of them during the pause. `caught_up` asked only about the shards that have routes, so it did not see that work.

The simulation needs no backlog, only the slow syncs. A build had 16, and the log's syncs for the catalog and the election followed. The longest write, with one seed, and without a delay of the parents' flushes:

| One node's syncs | No stop | Another stops 2 s before the merge | At its begin entry | At its commit entry |
|---|---|---|---|---|
| Not delayed | 18 ms | 20 ms | 16 ms | 19 ms |
| 100 ms | 13 ms | 2.4 s | 2.4 s | 3.7 s |
| 160 ms | 17 ms | 4.3 s | 3.8 s | 3.5 s |

The first guess was that the stopping node must not count as ready. It does count, but that is not the cause: the pause exceeds 2 s even if the node has stopped long before, because the slow replica reports ready too.

The fix removes serial syncs. Until its record, the child's directory is garbage after a crash, so the order of its syncs protects nothing.

| Step | Longest write in the simulation, at 100 ms | At 160 ms |
|---|---|---|
| The child copies the parents' memory tables, so they need no flush. Its syncs are omitted, and then all 12 run at once | not recorded | 1.4 to 2.2 s |
| Its first leader is appointed, like a split's. It starts only after its record is durable, so it cannot lead its first term twice | 0.73 to 1.06 s | 1.2 to 2.5 s |
| Pebble's open no longer syncs the parent directory, which the last round covers | 0.63 to 1.02 s | 0.9 to 1.7 s |

Each cell is 30 runs: a stop of a follower or the leader, at three moments. The 2.5 s were a leader that stepped down after 0.8 s, just before the slow node had the child. At 160 ms the rest is the log: two commits of the parents, the record, and the child's first entries, each of which may wait for a sync in progress. Starting the child before its record is durable would save one of them, and was not built.

On real processes, one node was stopped, and `strace` delayed each sync of another by 100 ms. Without a merge, the longest write took 0.21 s.

| Four merges in each of three alternating runs | Longest write, s |
|---|---|
| Before | 2.56 to 2.83, 2.32 to 2.63, 2.33 to 2.54 |
| After | 0.79 to 0.93, 0.69 to 0.86, 0.68 to 0.78 |

Without a fault, two shards of 1 GiB at 60,000 writes/s, on six cores and tmpfs, paused for 167, 165 and 96 ms before, and alternately for 106, 129 and 73 ms after.

`TestMergeCycles -power-loss`, on ext4 images that drop unsynced writes, passed 403 merges and 15 reboots. Without the last round's file syncs, `TestCrashAtEachStepOfMerge` fails.

A parent now keeps its memory tables until the child exists. One that holds over 16 MiB, as on a lagging node, still flushes, but nothing waits for that. `caught_up` also waits while the node replays a shard that has split or merged.

Not built: counting only replicas with fast syncs as ready, because a stop just after the commit entry would still pause writes; and dropping a replica whose keys a local descendant covers, which changes the rules of retirement.

## Full disks, and changes of the replica count

`TestDisksFillDuringMerge` fills one, two or three disks at five steps. On real processes, a tmpfs shrank to 40 KB or 5 MB of free space for 6 s, while 17 shards merged. With one full disk the longest write took 0.09 to 0.38 s in nine rounds. With two or three, writes failed or waited until space returned, and the same command then finished. No node exited, and no write was lost or repeated. A first version filled the disks with `fallocate`, and showed a pause of 4.6 s with one; it did not wait for the previous round's slow `fallocate`, so two may have been full. That did not recur in 24 rounds of one disk alone.

`set-replicas` during a merge needed nothing in the protocol. But `shard merge` gave up at once on neighbors with three and five replicas, even if both were set to five and placement was changing them. It now waits, as it does when placement begins a move just before its own.

## Bugs of other systems

| Bug | Scenario in test/simulation |
|---|---|
| An absorbed range or its old leader serves after the commit (CockroachDB 30986, TiKV 8034) | `TestOldLeaderOfMergedParentServesNothingStale` |
| A parent is deleted while a lagging replica needs it (CockroachDB 31842) | `TestMergedParentsStayForReplicaThatLagsInOne` |
| A replica misses the merge, and crashes between the deletion and the snapshot (CockroachDB 28632, TiKV 7027) | `TestReplicaThatMissesWholeMergeGetsTheChild` |
| A split and a merge deadlock (CockroachDB 29324) | `TestMergeAndSplitOfOneShardDoNotDeadlock`, `TestOverlappingMergesAllEnd` |
| The waiting range misreads the outcome (CockroachDB 63971) | `TestLateClaimIsReleasedAfterTheLeftParentIsGone`, `TestClaimOutlastsTimeAbortsAndRestarts` |
| Snapshots from before and after the merge (TiKV 4198) | `TestSnapshotOfParentDuringMerge` |
| A transient error decides the outcome (TiKV 15682) | `TestErrorInBuildNeverChangesOutcomeOfMerge` |
| A move races the merge's end (ScyllaDB 24058) | `TestMoveAndMergeExcludeEachOther` |
