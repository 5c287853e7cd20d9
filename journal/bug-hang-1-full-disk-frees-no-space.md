# HANG-1: a full disk refused the work that would have emptied it

**Found by** the model tester `storage`, with `storage/expired-rows-fill-disk.sh`, `storage/full-disk-never-sweeps.sh` and `storage/full-follower-never-resumes.sh`. Holds with a TTL filled the disks with no fault. An empty cluster then refused puts and deletes indefinitely, and a full follower refused its own purge.

## Causes and fixes

| Cause | Fix |
|---|---|
| A surge's allowance ended only when level 0 was large. Garbage in other levels never counted against the free space | The allowance is at most half of the spare space (free space beyond 1 GiB). A store sweeps and reclaims once its garbage exceeds its share of that space |
| Sweeps and deletions stopped at the same threshold as puts | They continue down to 16 and 64 MiB |
| A restart or a split loses the expiry forecast | While any member is full, a new leader sweeps at once, and then 16 times as often. That took 75 s for a 900 MiB store, so a shard that refuses writes sweeps without a pause |
| A follower below 128 MiB dropped every append | It takes those that add no row or replace a suffix |
| Its purge is behind the puts that it refuses | A ping field reports the state, and the leader offers a snapshot every 10 s. The follower accepts one that is smaller than its store |
| With two such followers, the leader's uncommitted puts block all deletions | The leader admits no more puts. A follower takes a put that is still uncommitted 1 s after it refused it |
| A snapshot needed its size plus 512 MiB, beside the old store | A voter's needs 16 MiB more if it shrinks the store or replaces a damaged one, and otherwise must leave 128 MiB in the end. If it fits only without the store, the store is deleted first |
| Compactions ran to ENOSPC, where a manifest write ends the process | Tables over 1 MiB leave 32 MiB. A short disk runs one compaction at a time, cuts flushes at the base level's bounds, and reclaims one table at a time |
| Pebble compacts all tables that overlap, transitively. One wide table, flushed before the disk became short, made a compaction need space for the whole store | Every flush is cut into ranges of at most an eighth of the tables below level 0, a limit that stays between 16 and 256 MiB. It prefers keys that no table of level 0 crosses, so the bounds survive compactions and restarts |
| A compaction that does not fit kept the pressure at 1, which also stops purges | After ENOSPC, the disk backlog causes no pressure |
| Reclaiming went in key order and ended at the first error, so a range of live rows that did not fit blocked all garbage after it | On a short disk, each attempt starts at a random sample of the garbage and wraps around. An attempt after an error draws new samples |

## Why deleting a store before its snapshot is safe

The replica first stops as damaged. That is reversible, and its log can no longer grow. It then asks the leader to commit an entry, as it does before it releases its log. The reply proves that a quorum without this replica holds every earlier committed entry. Only then does one durable record truncate the log and rule out reinstatement, and the files are deleted after that record. The term, the vote and the last entry's ID stay, and the rebuilt replica recovers before it votes. A parent that a child needs is never deleted.

A first version refused the snapshot after it had deleted the store, because the snapshot was then no longer smaller than the store. The simulation showed that.

## Tests

`scenario_space_test.go` has the simulations, `policy_test.go` the bounds, and `headroom_test.go` the last 32 MiB. `TestDeletionsFlushedBeforeTheDiskFilledAreReclaimed` fails without the flush bounds, and `flush_bounds_test.go` checks their stability in a model. `TestRangeThatDoesNotFitDoesNotBlockReclaimOfLaterRanges` reclaims nothing in 60 s in key order. Two runs on real processes, with 150 MiB of expired rows after 60 MiB of live ones, did not show that hang: key order only failed with ENOSPC four times and then recovered, and the new order never failed.

## Cost and limits

A disk with less than about 33 GiB free defers less of a large surge, and so writes more; this was not measured. A replica whose store was deleted does not vote until its snapshot is installed. Releases without the ping field ignore it.

A flush that spans its store writes more files: in the model, about 12 for a store of up to 1 GiB, and about 128 for 25 GiB. Its latency was not measured.

A store still keeps its garbage if the live rows of one range do not fit: after another program has taken most of the reserve, or if a wide table dates from an earlier release or from when the store was much smaller. The ranges are approximate. With a new random layout of the lower tables before each of 48 flushes, those of a 256 MiB store exceeded 96 MiB with 8 of 60 seeds, and reached 134 MiB. `TestKnownBugGarbageStaysIfLiveRowsOfOneRangeDoNotFit` shows the limit.

A first version preferred a bound near the middle to one that no table crosses, and the model's ranges of 256 MiB grew to 396 MiB. Rewriting a range by ingestion with an excise would bound the space, but an excise removes rows from open Pebble snapshots, so it was not tried. Excising a range without keys would split the wide table and spare the snapshots, but after a failed read an excise silently drops rows, which a store in service cannot risk.

No order or size of compactions can fix the test's case. A table is immutable, and may be linked by a sibling or a backup, so its space returns only once all its live rows are durable elsewhere. If each table with garbage has more live rows than the disk has usable space (8 MiB against 2 MiB in the test), there is no first step. Punching holes would damage the other links, and frees no block that holds a live row. A ballast file is one more reserve, which the program that took the first can take when it is released. Deleting a current replica's store for a snapshot gives up a copy of acknowledged writes for space. This argument does not cover the gap between one table and one range, which needs a safe excise.

Pebble picks score-based compactions before manual ones. One range of depth 8 that did not fit still did not block reclaiming, in 3 runs, apparently because the next pick is cached while the failing one runs. Two such ranges were not tried.

## The resulting rules

| Free space below | The node |
|---|---|
| 1 GiB | defers nothing. It runs one compaction at a time, compresses its output, and reclaims garbage from 1/32 of a store or 16 MiB |
| 512 MiB | hands over its leaderships, and refuses all writes but transactions that only delete. Sweeps of its shards run 16 times as often and as fast, whichever node leads them, and without a pause where a shard refuses writes |
| 128 MiB | as a follower, refuses entries that add rows, unless they replace others or cannot commit without it. A leader that needs it for a majority accepts only deletions |
| 64 MiB | refuses deletions too |
| 32 MiB | writes no table over 1 MiB, and retries that flush or compaction later |
| 16 MiB | stops sweeps, and takes no entry or snapshot |

A follower that has refused entries takes a snapshot once the shard's live rows are an eighth smaller than its store. If a lagging or corrupt voter's snapshot fits only in the place of its store, the node deletes that store first, once the other voters have committed an entry without it. Tables that a sibling links count as freed only if it also waits for a snapshot. Those of a backup's capture, or of a parent that only waits for its peers, do not count. The snapshot or `copy` cut of a store with compressed tables is compressed too. A new replica needs its size plus 512 MiB. `node status` shows how much space a refused snapshot needs.

After a split, the parent holds the space until no child is [pending](../docs/split.md#after-the-cutover). A pending child that has stopped is therefore deleted in the same way whenever its snapshot does not fit, and the parent follows the last child. One that has no space for its first flush stops after 10 s, if its shard has a healthy majority without it, and either a sibling was deleted or an eighth of the parent's space is in files that no child uses.

A compaction needs space for the live rows of its inputs. Every flush therefore divides its files into key ranges that can be compacted separately. A range holds at most about an eighth of the store's compacted rows, but that limit stays between 16 and 256 MiB, and a file of up to 32 MiB can extend each end. If a range's live rows do not fit, its compaction is retried at least every 32 s, and the range keeps its garbage until more rows are deleted or space is added ([HANG-1](../README.md#known-issues)). Each attempt to reclaim garbage starts at a random sample of it, so other ranges can free that space.

A node that starts with less than 128 MiB free deletes partial snapshots and the staging files of splits before it opens its stores.

## The resulting thresholds

| Free space below | The node |
|---|---|
| 1 GiB | defers no compaction, and compresses its output |
| 512 MiB | hands over its leaderships, refuses all writes but transactions that only delete, and sweeps expired rows faster |
| 128 MiB | as a follower, refuses entries that add rows. A leader that needs it for a majority accepts only deletions |
| 64 MiB | refuses deletions too |
| 32 MiB | postpones flushes and compactions that write a table over 1 MiB |
| 16 MiB | stops sweeps, and takes no entry or snapshot |

A new replica needs its size plus 512 MiB, and `node status` shows how much space a refused snapshot needs. If a lagging or corrupt voter's snapshot fits only in the place of its store, the node deletes that store first, once the other voters have committed an entry without it. After a split, the parent holds its space until no child is [pending](../docs/split.md#after-the-cutover), so a pending child that lacks space may be deleted and rebuilt in the same way.
