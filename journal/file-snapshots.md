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

## Streaming through reused buffers

A profile of all nodes showed 27% of the CPU in first touches of heap pages. The sender held whole tables, up to 128 MiB a stream, and further streams had to rewrite rows. The receiver allocated each frame.
Each row is one run on a busy machine, with 1 to 1.5 GiB, on five or six shared cores except as noted, and under `perf`. Plain copies took 730 to 860 MiB/s, and once 427.

| Change, cumulative | Idle, MiB/s | Core-seconds a GiB |
|---|---|---|
| None; a quarter of the rows were unflushed | 317 | 7.4 |
| The sender keeps only a table's metadata, and verifies blocks as they are pulled. Both ends reuse their buffers. The window grows from 4 to 24 MiB. One core a node, where the earlier build had 368 and 3.5 | 396 | 3.4 |
| The index is read without `sstable.Reader.Layout`, which had taken 4.6% | 398 | 4.7 |
| Four syncs overlap; an idle receiver writes back 4 MiB at a time; one page probes the cache; chunks get frames of their own | 863 | 3.0 |

The last four were not measured apart. Flushed tables have about 4 MiB, so their syncs were serial waits, and the probe with `RWF_NOWAIT` fetched each whole table before the direct read fetched it again.

**A comparison on another machine did not confirm the gain.** This build, which also has other changes, ran three times, and the earlier one once:

| | Earlier | This build |
|---|---|---|
| Four cores and a disk: idle MiB/s; core-seconds a GiB | 892; 3.2 | 551 to 633; 3.1 to 3.7 |
| The same under load, s | 7.2 | 9 to 16 |
| One core and tmpfs: idle MiB/s; core-seconds a GiB | 536; 2.9 | 624, 616, 183; 2.6, 2.4, 7.3 |
| The same under load, s | 4.7 | 8.2 to 9.8 |
| A saturated leader's new child, s | 4.6 | 4.3 to 4.6 |

Two clusters ran at once there, which was a mistake: even `cp` took 1.5 to 3 core-seconds a GiB, in place of 0.6. Why the first two rows and the fourth are worse was not traced.
What holds by construction is the memory, and that no stream rewrites rows for lack of it.

With 1 GiB of 64-byte values, one run on oversubscribed cores moved 465 MiB/s for 6.3 core-seconds a GiB, where a plain copy had 359 and 1.6. p99 did not rise.

**Wrong guess: that the window limited a saturated sender.** The child moves at about 87 MiB/s with either window, fixed costs included, which is near the pace's floor. These moves were manual, and so were paced.

What is left is flat. Of the 3.0 core-seconds, sockets take 16%, the page cache's writes 14%, checksums 19%, wake-ups 12%, populating the heap 9%, reads 6% and two copies 5%.
A CRC with AVX-512 was not tried, because klauspost/crc32 disables its own as no faster. Direct writes would turn the receiver's two readings into disk reads.

## One cluster at a time

Timers in an idle move of 1 GiB showed that the sender's serial steps filled 96 to 99% of the transfer, and the receiver's writes a third. A third of those steps was the metadata of each table: small, cold reads, one after another.
Metadata is now prefetched eight tables ahead, and a chunk's checksum is computed when it is sent, beside the next read. The two were not measured apart. `RunParallel` was no option, because it starts its next call only after 10 ms.

Each build below made its moves in one cluster, each after a plain copy. The builds followed each other, and the disk's speed changed between them, so only the CPU compares well.

| 2 GiB, four cores a node, a quiet machine | 46aac38 | 1c74d26 | With both changes | The same, 1.3 GiB of 64-byte values |
|---|---|---|---|---|
| Plain copy, MiB/s | 204, 1,058, 1,012 | 305, 444, 403 | 283, 610, 620 | 479, 397, 447 |
| Move, MiB/s | 708, 658, 807 | 594, 554, 674 | 666, 446, 705 | 435, 470, 449 |
| Core-seconds a GiB | 4.2, 4.1, 3.5 | 3.7, 3.3, 3.4 | 3.7, 3.6, 3.3 | 4.5, 4.4, 4.6 |

| 1 GiB, six cores for all, a shared disk | eb181ec | With both changes |
|---|---|---|
| Plain copy, MiB/s | 413, 490, 540, 301 | 458, 496, 506, 501 |
| Move, MiB/s | 528, 461, 400, 551 | 667, 587, 548, 501 |

So the CPU has not regressed since 46aac38. The changes gain about a fifth in the second table, and nothing that the first can show. Where a plain copy takes 400 to 600 MiB/s, a move keeps up with it.
No build has reached 80% of a plain copy of 1,000 MiB/s in the same run: the sender has one read at the disk at a time, and changing the members takes 0.3 s or more.

**The CPU's limit.** A move of 1.03 GiB between nodes of one core took 3.3 core-seconds, where the plain copy before it took 2.1, and undisturbed ones take 0.55:

| Core-seconds | Sender | Receiver |
|---|---|---|
| Sockets | 0.38 | 0.22 |
| Reading and writing the files | 0.24 | 0.54 |
| Reading them twice more, for the checks | | 0.19 |
| CRC-32C, three and four times, at 10 GB/s on cold memory | 0.35 | 0.39 |
| Copies into and out of frames | 0.13 | 0.08 |
| Wake-ups, metadata, the sampling of garbage and the rest | 0.40 | 0.35 |

Sockets and files alone take 1.4, and one checksum at each end 0.2 more. A move without copies, rereading or the checksums of frames and chunks would take about 2.3. Reaching 2 needs `sendfile`,
which sends blocks that the sender has not verified, and does not work with TLS.

**A second profile found nothing to remove.** On a busy machine, four moves of 0.8 GiB took 4.0 to 4.5 core-seconds a GiB, and the plain copies between them 1.2 to 1.4. Writing, creating and syncing files had 19% of the samples,
the Go scheduler and its monitor thread 20%, checksums 12%, sockets 10%, reads 7% and copies 4%. The plain copy, the sockets and one checksum at each end are already 1.9 there.
Larger chunks would save some wake-ups, but 7502f6a numbers chunks by their size. Joining the receiver's two readings would save 3%, and lose the check that a file is intact just before it replaces a replica.

With 0.8 GiB on tmpfs and a load average near 200, six idle moves ran at 264 to 395 MiB/s, beside plain copies of 782 to 1,219. Beside 3,000 writes/s, a move took 5.8 s with 256-byte values
and 12.5 s with 64, and p99 rose from 12 to 18 ms in both.

## A split cancels a repair

The learner is removed just before the begin entry, as for any other move. Degraded shards are repaired in the order of their load, and a current follower is the source if it sends fewer snapshots than the leader. A split by size still waits, because it is not urgent.

The first version took 17 s to repair the children in the simulation. A report showed the cancelled move before the split, and placement avoided the only spare node as a failed target.

A voter that returns races its replacement, and cancels it on becoming current. Predicting the winner would save a part of one copy, but needs two rates that are unknown when the node returns. The race cannot choose wrongly.

## What remains

- **2 core-seconds a GiB are not reached, nor 80% of a plain copy of 1,000 MiB/s.** Next: two reads in flight, a frame that borrows the chunk's memory and checksum, and one reading on the receiver.
- Not measured: a shard larger than the page cache, where the rereading costs a second pass over the disk; separate disks; a real link; the relief of an on-sale with and without copies.
- A new system leader has lost the reasons of running moves, so it lets those repairs finish although their node has returned.
- `sstable.CopySpan` copies the whole of a table that has value blocks or range tombstones. Range deletes would make that common.
- A long series of transfers keeps its first baseline. If the load rises meanwhile, it runs at the floor.


## The steps of a move

1. The leader adds a learner, and names its *source*: for relief, a voter that is not overloaded, or else the one that leaves; otherwise itself, or a follower whose CPU is at least 20 points less busy, but never the replica that leaves, unless that is the only voter. The source sends the snapshot whoever leads meanwhile. If it fails, and below cluster version 2, the leader sends one; a leader that leaves, and is not the source, hands over to another voter instead, once it has sent the other learners theirs.
2. The source sends the blocks of its tables that lie in the shard's range, and its unflushed rows. Both ends verify every block, and the source writes nothing to its disk. It sends only the live rows instead, which takes more CPU, if most of the store is garbage or either disk is short of space. Idle nodes copy at full speed; busy ones at the rate that adds half to their requests' waits, but are not paced below 64 MiB/s. All of a node's snapshots together take at most one core, the oldest first. On saturated cores they take turns with requests.
3. The learner rereads the files, and refuses the snapshot if one is missing or differs from what it received. It replays the rest from the leader's log cache, and replaces the old voter by joint consensus.
4. The old replica is deleted after 5 s, and only once the shard has committed a later entry. Until then, a voter that has not synced the move's commit may need it to recover or to be elected.

Relief may seed up to three learners of a shard side by side. They replace their voters one at a time.
