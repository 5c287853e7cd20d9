# Replicas move as files

## Problem

A [snapshot of rows](row-snapshots.md) decodes and encodes every row on one core, and was paced at a fixed 128 MiB/s. That is over three minutes for 25 GB (SIZE-5), during which the shard also refused to split (SIZE-3).

Rows were chosen for three reasons that still hold. The sender must write nothing to an overloaded disk, wait for no flush, and send none of a sibling's data.

## Options

| Option | Result |
|---|---|
| A Pebble checkpoint | Not built again. It writes and syncs on the sender, rereads a MANIFEST that may be damaged (LOSS-7), and includes the whole of a shared table |
| The receiver ingests the tables, level by level | Impossible. Pebble refuses a table whose keys have sequence numbers, as those of most compactions do, and cannot ingest a part of one |
| **The sender lists the tables from Pebble's memory, and builds their MANIFEST** | Kept. The price is an encoder for one record of Pebble's stored format, in `database/manifest_edit.go` |

An unpositioned iterator pins the tables. A table that a link cut shares is virtual. `sstable.CopySpan` copies only its blocks within the bounds, with its whole filter, and the copy stays virtual, because its first and last blocks hold other rows too. Memory tables are still rewritten, now with their deletions, and are ingested on top.

The receiver got no new decoder, and the proof of completeness ([LOSS-6](bug-loss-6-snapshot-missing-file.md)) is unchanged. The sender verifies each block in the memory that it sends, so it finds its own damage and stops. The receiver verifies each block in its file.

**A feature gate was planned, and proved unnecessary.** The receiver says whether it accepts tables. 7502f6a never does, and gets rows.

**Rewriting could not be deleted.** Memory tables need the same code, and a follower with a full disk recovers only through a snapshot that is smaller than its store. So all rows are rewritten if:

- the receiver would have less than twice its reserve left, or the sender's disk is short;
- over half of the store is garbage, by 64 samples, or its tables average under 64 KiB. Both thresholds are estimates, and were not tuned;
- other streams hold the memory for whole tables.

Simulated stores are tiny and mostly garbage, so `AlwaysCopiesTables` forces copies in half of the random seeds. The whole simulation passed once with it set everywhere, and so did `test/faults`.

## Pace

Each node compares its waits for cores, disk and network with their average before its transfers began. The rate rises by 15% each 250 ms while both ends are within 1.5 times that, and otherwise falls by 30%, to no less than 64 MiB/s. The baseline stands still during a series of transfers, or each would start from the delay that the last had caused. The constants are first guesses.

## Measurements

All are from `bench/repair`, with builds in turn and the cap of 7502f6a lifted. Each of four nodes had four cores of a quiet machine, and all shared one disk. CPU is that of all nodes. The load was 10,000 skewed conditional writes/s.

| 2 GiB, 256-byte values | 7502f6a | Copied tables | Later: also direct reads, earlier pace, parallel rereading |
|---|---|---|---|
| Plain copy in that run, MiB/s | 233, 630, 1,096 | 1,209, 1,008, 1,142 | 173, 1,013, 266 |
| Idle move, MiB/s | 283, 257, 281 | 799, 727, 732 | 525, 697, 487 |
| Core-seconds a GiB | 5.5, 6.3, 5.8 | 3.4, 3.8, 3.7 | 3.4, 3.7, 3.6 |
| A child with a quarter of the rows, s | 2.5, 2.2, 2.3 | 1.1, 1.1, 1.0 | 1.1, 1.0, 1.1 |
| Under load, s | 4.8, 4.3, 4.7 | 5.1, 6.8, 5.5 | 12.9, 7.5, 8.9 |
| p99 before, ms | 6.3, 4.3, 6.9 | 6.9, 6.4, 5.8 | 9.1, 9.0, 8.6 |
| p99 during, ms | 8.3, 8.2, 8.5 | 8.1, 6.9, 6.4 | 14.5, 11.0, 11.9 |

| 768 MiB, 64-byte values | 7502f6a | The later build |
|---|---|---|
| Plain copy, MiB/s | 143, 1,099, 940 | 1,032, 920, 931 |
| Idle move, MiB/s | 146, 171, 182 | 767, 409, 348 |
| Core-seconds a GiB | 16.2, 11.6, 11.0 | 3.1, 8.0, 8.2 |
| Child, s | 1.7, 1.6, 1.6 | 0.5, 0.4, 0.5 |
| p99 before, ms | 4.6, 5.4, 6.6 | 9.1, 7.2, 8.4 |
| p99 during, ms | 6.3, 7.7, 7.8 | 9.1, 8.8, 9.6 |

The later build ran on another machine, and has other changes too, so it cannot be compared with the middle column. **These runs show no gain from the three later changes.** Alone, on three shared cores, direct reads and the earlier pace took the sender from 1.8 core-seconds a GiB to 1.3 and 1.2. Parallel rereading was not measured alone.

**The benchmark had a flaw.** It began 2 s after loading, when up to a third of the rows, and once nearly all, were not flushed. Flushes then ran beside the copies, which probably explains the slow plain copies and the 8 core-seconds. It now waits for idle nodes. That version has run only with all four nodes on three cores of an overloaded machine, with 640 MiB of 64-byte values and 2,000 writes/s:

| | 7502f6a | The later build |
|---|---|---|
| Plain copy, MiB/s | 1,029, 770, 311 | 884, 861, 726 |
| Idle move, MiB/s | 181, 149, 88 | 592, 354, 359 |
| Core-seconds a GiB | 7.8, 8.5, 10.5 | 2.8, 5.6, 4.5 |
| p99 before, ms | 4.8, 4.1, 18 | 4.7, 22, 22 |
| p99 during, ms | 13, 14, 35 | 7.7, 18, **166** |

The third run of each reached a time limit before its child and its final comparison.

**Wrong guess: that decoding rows was nearly all of the CPU.** A plain copy takes 0.5 core-seconds a GiB. A profile without any decoding still had 0.9 for reading through the page cache, 0.5 for sockets, 0.55 for writing, and 0.75 for CRC-32C, which covers each byte seven times: blocks, chunks and frames at both ends, and the rereading. Reading ahead through the page cache was in c278687; direct reads replaced it.

## A split cancels a repair

The learner is removed just before the begin entry, as for any other move. Degraded shards are repaired in the order of their load, and a current follower is the source if it sends fewer snapshots than the leader. A split by size still waits, because it is not urgent.

The first version took 17 s to repair the children in the simulation. A report showed the cancelled move before the split, and placement avoided the only spare node as a failed target.

A voter that returns races its replacement, and cancels it on becoming current. Predicting the winner would save a part of one copy, but needs two rates that are unknown when the node returns. The race cannot choose wrongly.

## What remains

- **80% of a plain copy and 2 core-seconds a GiB are not reached.** Next: direct writes on the receiver, a frame that borrows the chunk's memory and checksum, and several chunks in one pull.
- Not measured: a shard larger than the page cache, where the rereading costs a second pass over the disk; separate disks; a real link; the relief of an on-sale with and without copies.
- A new system leader has lost the reasons of running moves, so it lets those repairs finish although their node has returned.
- `sstable.CopySpan` copies the whole of a table that has value blocks or range tombstones. Range deletes would make that common.
- A long series of transfers keeps its first baseline. If the load rises meanwhile, it runs at the floor.

