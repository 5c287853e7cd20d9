# The node's Raft log

## Problem

Every write waits for a majority's fsync, and a node hosts a hundred groups, so
they must share one sync. The cutover of a split needs more: one record that
freezes the parent and creates both children, and a guarantee that a child's
vote is never durable without that record. One log per node with a prefix
property gives both. It must also tell a torn tail from damage, because
dropping a synced vote silently breaks Raft.

All figures are from one virtual machine with 32 cores and ext4 **without a
journal**, shared with other work (load average 1 to 2 during the disk runs).
A journaled ext4 was not measured. Three values are three alternating runs.

## How to write a batch

One writer copies, checksums, writes and syncs one batch at a time, beside a
thread that writes, syncs and deletes 8 MiB files as a compaction does
(`BenchmarkAlternatives` in commit cd83a61). Microseconds per batch:

| Option | 4 KiB p50 | 4 KiB p99 | 64 KiB p99 | 1 MiB p50 |
|---|---|---|---|---|
| Append to a new file | 450/371/330 | 2139/1285/1125 | 1941/1793/1719 | 2034/2956/2175 |
| `fallocate` first | 371/354/338 | 1330/841/1290 | 2015/1780/1665 | 1176/1787/1591 |
| Append, `O_DIRECT` | 291/233/283 | 1135/996/1057 | 1586/1855/1238 | 945/1618/1395 |
| Recycled file | 164/157/152 | 814/723/865 | 848/758/861 | 787/1178/1035 |
| Recycled, `O_DIRECT` | 152/158/172 | 715/799/846 | 779/990/914 | 873/1351/1230 |
| Recycled, Pebble's `record.LogWriter` | 193/184/202 | 857/933/823 | 814/1023/970 | 1064/1409/1393 |

- **Recycling** by itself halves the median, because the sync has no metadata to
  write. Kept. Up to 8 spare segments of 16 MiB wait for reuse; after 30 s
  without a new segment one remains. A fresh log takes one block per sync.
- **`fallocate`** gains nothing for small batches: each sync still converts
  extents and grows the file. Dropped. Filling new segments with zeros would
  make them as fast as recycled ones, but it doubles the bytes written while the
  log grows, on disks that are capped. Not built.
- **Pebble's `record` package** is close in latency. Without the background
  writer it took 123-148 us of CPU per 4 KiB batch against 72-126, and 946-1175
  per MiB against 564-760. The reasons against it are structural. It runs its
  own goroutine, which the simulation cannot schedule. It cuts records at 32 KiB
  blocks, so an entry cannot be read back with one `pread`. A write error is
  final, so a full disk cannot be waited out.

## O_DIRECT: a wrong first guess

The table says that `O_DIRECT` gains nothing on recycled files, so it looked
unnecessary. But the log *grows* just when the node is busiest: in a
surge, in a split, behind a slow follower. `BenchmarkAppend` on the real log
(buffered: commit 4210642; direct: a205ff6) measures from `Append` to its callback:

| Log, rate, entry size | Buffered | Direct |
|---|---|---|
| Growing, 200 MB/s, 1 MiB: p99 ms | 110/82/75 | 3.1/5.5/3.5 |
| the same: cores | 0.97/0.88/0.86 | 0.27/0.25/0.28 |
| Growing, 200 MB/s, 64 KiB: p99 ms | 1.5/1.5/1.4 | 1.0/1.1/1.3 |
| Growing, 200 MB/s, 1 KiB: p99 ms | 36/26/24 | 32/39/35 |
| Recycling, 200 MB/s, 1 MiB: p99 ms | 3.0/2.7/5.7 | 3.8/2.7/2.6 |
| Recycling, 200 MB/s, 64 KiB: p99 ms | 11.3/1.2/1.2 | 0.89/0.71/0.76 |
| Recycling, 200 MB/s, 1 KiB: p99 ms | 10.1/9.3/11.0 | 16.0/3.9/2.7 |
| Growing, unpaced, 1 MiB: MB/s | 261/618/327 | 688/766/879 |
| Growing, unpaced, 1 KiB: MB/s | 179/190/162 | 357/420/385 |
| Recycling, unpaced, 64 KiB: MB/s | 954/980/750 | 936/1284/874 |
| Recycling, unpaced, 1 KiB: MB/s | 521/577/539 | 571/550/519 |

Direct writes are kept. The likely cause of the gap is that new page cache is
expensive to touch in this VM, so it may be smaller on bare metal. The cost is
that an entry that has left the 64 MiB entry cache is read from the disk.

Two limits remain.
- A growing log of 200,000 entries a second has a p99 above 30 ms either way.
  The suspect, not profiled, is regrowing the group's index, one slice. A
  leader puts many requests in one entry, so real rates are far lower.
- A sync of up to 64 KiB costs 70 to 130 us of CPU here, and the log syncs as
  soon as it can: about 3,000 times a second under steady small appends. A
  minimum interval would trade latency for CPU. It was not tried, because the
  rate of appends is set by the leader's batching.

## Torn tail or damage

Unsynced blocks survive in any combination, so "valid data follows the bad
record" does not prove damage within one write. The unit of framing is
therefore the sync, not the record: a batch is written only after its
predecessor's sync, so a later *batch header* does prove it. Batches start on
4 KiB boundaries, which costs 2 KiB a sync on average, keeps a torn write away
from synced bytes, and is what `O_DIRECT` needs.

What cannot be told apart is damage to the very last batch after a crash. The
witness (`internal/platform/diskio`) covers that: the log then comes back behind it.

`Open` writes the last batch again and syncs it. After SIGKILL that batch may be
in the page cache only, and the node is about to act on it.

## Freeing segments

An idle group's vote must not pin an old segment. Rather than track where each
group's state was last written, the log restates all groups in one checkpoint
record whenever it frees segments, at most once per segment. The checkpoint is
queued like any record, so the prefix property alone orders it after the
truncations that it relies on. Its size grows with the number of tombstones.

## Tests

The model test runs random writes, task orders, full disks, SIGKILL, and power
losses before any file operation, also inside `Open`. CI runs 100 seeds. One run
of 10,000 found a bug in the test (a run that ended inside a crash) and, with
that fixed, none in the log. Seeded bugs:

| Seeded bug | Caught by |
|---|---|
| No sync of the batch; no directory sync for a spare; no checkpoint; a header's address not checked; no file sync or no directory sync in `Open` | the model test |
| A replaced entry gets its predecessor's location | nothing at first; now `TestEntryReplacedDuringSyncIsNotServed` |
| A torn header is left in place | nothing at first; now `TestEveryTornBatchIsDroppedWhole` |

## The disk throttle

At a cap of 50 MB/s, with four writers of 256 KiB tables, a 64 KiB log write
waited 7.9-8.0 ms (p99 9.5-10.3) when it queued like a table, and 1.2 ms (p99
2.5-3.1) with priority. The total was 50.2 MB/s in all six runs.
