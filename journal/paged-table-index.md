# Lookups beyond the table index's memory (SIZE-1)

## Problem

The [table index](point-reads.md) held whole tables, in at most 2 GiB. One table that did not fit sent the whole lookup to Pebble, which read that
table's entire filter and index. With files of 400 times the memory, a node applied 3,044 conditional writes/s and read 524 KB for each.
Each open file was also charged a share of the memory, so a low limit on descriptors had the same effect.

## Design

| Part | Read on a miss | Cached | Always in memory |
|---|---|---|---|
| Filter | a sector of 512 bytes | pages of 8 KiB | a checksum for each sector |
| Block index | about 4 KiB of entries | the same entries, front-coded | each page's last key, extent and checksum |

- **Checksums.** A block's checksum does not cover a partial read. Loading a table verifies its filter and index once, and computes the small
  checksums from those bytes. So the format is unchanged, and files of earlier releases get the same reads. A mismatch declines to Pebble.
- **Index blocks** of new files have 4 KiB, not 256, because a compressed one can only be read whole.
- **Eviction** is a generalized CLOCK whose counters also run while a page is absent. A page enters a full cache only with a saturated counter, and
  a filter page counts only when it proves a key absent. A hit takes no lock, and does not write to a busy page.
- **A filter is skipped** if its page is absent and the table's last three lookups found their keys.
- **A cold page cache** is read in three passes over a batch: filters, index pages, blocks.
- **Files** close by themselves, and their tables keep their pages.
- **The share** is 10% of the memory, without a cap. The row and version caches keep theirs, since they follow the hot keys and not the data.

These were built together, and **not measured apart**.

## Options rejected by reasoning, not built

| Option | Why not |
|---|---|
| Only a larger default | It moves the collapse |
| Pebble's block cache | Its filter is one block for each table, of up to 600 KB |
| Caching single sectors | Millions of objects for the garbage collector to mark |
| An arena with reused frames | Each probe would need a lock or a sequence check |
| A filter format with stored checksums | Nodes of the last release would read such files without filters during an upgrade |

## Results

One node and its client on 4 cores of a **shared** machine (load average 50 to 150). The store was built as in the fault's script: 16 million rows, then
1.6 million random puts. 500 workers then sent uniform `IfPresent` puts for 4 s. The ratio is the files' size over `--table-index-size`, and `--cache-size` was 5/16
of that. Runs alternated. Rates are in thousands of writes/s.

| Values | Code | Ratio | Rate | CPU, us | KB read for a write |
|---|---|---|---|---|---|
| 64 | whole tables | 25 | 87.1, 45.7, 64.6, 67.8 | 13.4, 30.7, 17.1, 16.2 | 4.2 |
| 64 | pages | 25 | 81.6, 37.5, 68.1, 69.5 | 16.6, 30.1, 16.7, 15.3 | 4.2 |
| 64 | pages | 50 | 81.4, 37.8, 63.6, 63.3 | 15.4, 28.9, 17.9, 17.7 | 4.2 to 4.3 |
| 64 | pages | 400 | 62.2, 49.2, 59.7, 54.6 | 19.6, 30.8, 20.2, 22.1 | 7.3, 9.6, 7.3, 7.3 |
| 64 | pages | 2,000 | 43.6 | 35.0 | 11.2 |
| 64 | pages | 10,000 | 43.7 | 36.1 | 11.7 |
| 64 | whole tables | 400 | 3.0 | 637 | 524 |
| 64, files of 7502f6a | pages | 50 | 71.4 | 14.6 | 4.2 |
| 64, files of 7502f6a | pages | 400 | 72.5 | 17.5 | 7.8 |
| 256 | pages | 50 | 68.9, 73.8, 85.7 | 19.6, 19.7, 17.5 | 4.3 |
| 256 | pages | 400 | 64.3, 86.4, 86.7 | 21.1, 17.3, 17.9 | 6.0 |
| 256, page cache dropped | pages | 50 | 62.1, 56.2 | 31.7, 35.7 | 4.4 |
| 256, page cache dropped | pages | 400 | 51.2, 48.0 | 40.5, 43.8 | 7.3 |

The second runs of 64 bytes had a partly cold page cache. When everything fits, pages lost two pairs and won two: the noise hides a difference below about 10%.
The whole index took 33 MiB for 1,404 MiB of files with 64-byte values, and 43 MiB for 4,685 MiB with 256.

At a ratio of 373, three nodes on the same 4 cores served an on-sale of 40,000/s beside 24,000 other writes/s, through a split and the loss of a node.
No request failed, against 228,000 and 459,000 before. p99 was 81 ms for the sale and 192 ms for the rest (one run).

The same cases ran again after flushes had their own encoder. On shared cores with a load average near 200, three pairs gave 95%, 82% and 59.8% of the rate at 50 times with 64-byte values,
and 76%, 97% and 106% with 256. A write at 400 times took 1.5 to 2.1 times the CPU with 64 bytes, and 2.9 to 4.8 reads in place of 1.1, so a node that is short of CPU is near the target of 60%.
The on-sale at 400 times, on six reserved cores, failed no request with either size, at a p99 of 29 and 37 ms.

## What remains

- A start reads every filter and index once, 1.5% to 3% of the data, and a lookup that arrives first pays for its table. Stored checksums, behind a cluster version, would end that.
- A compressed index block of an earlier release is one page of up to 256 KiB, until a compaction rewrites it.
- The part that is always in memory, about 1/5,000 of the files by calculation, may exceed the limit.
- The largest store measured had 4.7 GiB. Nobody has measured hundreds of GB, or a disk that is short of IOPS, where 2.4 reads for a write instead of 1.1 would show.

## The resulting reads

A get or a conditional write finds its row through each file's filter and block index. Together they take 0.9% of the files with values of 256 bytes, and 2.4% with 64. A node caches their most used pages in `--table-index-size`, and reads the others from the files: 512 bytes for a filter and 4 KiB for an index, beside the row's block of 4 KiB. [Performance](../docs/performance.md#full-nodes) has the cost.

After a start, a node reads and verifies the filters and indexes of its replicas of 256 MiB or more in the background. A lookup in a file that it has not reached does that itself, and reads up to 1 MB.

While more than about 100 pages a second are missing, `node status` says that the table index is short of memory, and `table_index_memory_short` is 1. The hit rate follows from `cache_hits_total` and `cache_misses_total` with `cache="table_index"`.
