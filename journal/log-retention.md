# One retained log (SIZE-2)

## Problem

A leader kept log for a silent follower for one minute, and followers kept none for it. After 75 s of downtime, a node received every shard again: 45 to 90 minutes for 500 GB.

Raising the timeout was not enough. A node with 16 replicas at 2,000 writes/s each logs about 10 MB/s, so 30 minutes are 18 GB and tens of millions of entries. Reading the code with those sizes in mind showed six obstacles.

| Obstacle | Change | Its own effect |
|---|---|---|
| Only the leader held log, and a new leader knew no index for an absent member | The leader lists its lagging members in appends and heartbeats, and every replica holds for them. An unknown member needs the whole present log | The variants "new leader" and "all restart" of `TestAbsentMemberCatchesUpFromTheLog` need no snapshot |
| The index took 80 bytes an entry, and 4% of 16 GiB holds 8 million | Evicted entries are packed in blocks of 128: gap, length and checksum | Under 10 bytes an entry |
| Every segment stayed open: 3,000 descriptors for 48 GiB | A segment is open only during a read | 427 segments, and 341 descriptors in the whole process |
| Shards are interleaved, so each one's catch-up reads the whole log | An old pinned segment is rewritten once, sorted by shard, unless the disk is contended | In a test with 16 shards, under 25 reads for 100 entries, where it took over 90. It also drops the padding of batches: 6.2 GB written added 0.9 GB |
| Pinning entries were appended again as one record of up to a twelfth of the memory, for which all writes wait | Held entries are appended again only up to 1 MiB. Otherwise their segments shrink, by paced writes | Not measured alone |
| Past 4 GiB, every hold was dropped at once | The limit follows the free space and the index's memory, and drops only the holds that reach beyond it | Not measured alone |

`shard/retention` has the policy. A member's hold also ends once its entries exceed the store's live size.

## Not chosen

- One checksum for each block would take about 5 bytes an entry, but every read would have to fetch the whole block.
- A limit by time. Bytes are what cost space and replay, and an idle shard can keep a day for nothing.

## Measured

Three nodes of 2 GiB, 16 shards, 1.6 GiB of rows on each node, and automation frozen. All nodes and the load shared three cores of a busy machine. Each is one run.

| Downtime | Load | Snapshots | Current after |
|---|---|---|---|
| 75 s | 9,000 writes/s of 1 KiB | none | 8.7 s |
| 30 minutes | 3,200 writes/s of 64 bytes | none | 23 s |

In the second, the log reached 1.8 GiB, no hold was dropped, no write failed, and the log was back at 0.5 GiB three minutes after the return. The catch-up took p99 from about 20 ms to 671 ms on those cores. That run has a tenth of Finchline's write rate, because the disk had no room for more.

At Finchline's full rate, a node's 16 replicas take 32,000 writes/s, and 30 minutes of 64-byte values are about 9 GB. The disk had no room for stores of that size,
so one run wrote the same bytes in less time, with a build whose holds assumed stores of 25 GiB. Three nodes of 4 GiB and the load shared six cores, and one node was on tmpfs.

| Downtime | Load | Log | Snapshots | Current after | p99 before; during the catch-up |
|---|---|---|---|---|---|
| 4.6 minutes | 32,000 writes/s of 1 KiB, and of 64 bytes after the return | 8.5 GiB | none | 15 s | 17 to 23 ms; 57 to 74 ms |

No write failed. That run has a seventh of the writes of 30 minutes, so it does not test the limit of the index's memory.

With 256-byte values, one run of three nodes of 4 GiB on six cores and tmpfs had 200 s of downtime at 32,000 writes/s. The node was current after 5.1 s, without a snapshot, and p99 rose from 13 to 79 ms meanwhile.

## Thirty minutes at the full rate

Three nodes of 4 GiB and the load shared two cores. Sixteen shards took 32,000 conditional writes/s in all, and automation was frozen. One log was on the disk, and the others on tmpfs.
The stores were small, so the build assumed stores of 25 GiB, and let holds take all free space, in place of a quarter. The limit of the index's memory was the real one. Each is one run.

| Values | Downtime | Log | Resident memory | Current after | p99 before; during the catch-up |
|---|---|---|---|---|---|
| 64 bytes | 30 minutes | 4.6 GiB | 1.5 GiB | 73 s | mostly under 0.2 s; 1.1 to 6.7 s |
| 256 bytes | 20 minutes, for lack of disk space | 10.1 GiB | 1.4 GiB | 206 s, of which the load ran for 150 | 0.1 to 1.0 s; 0.4 to 1.7 s |

None of the 107 million writes failed, no hold was dropped, and no snapshot was sent. Both logs shrank to about 1 GiB afterwards. The first run has the entries of 30 minutes,
so only the bytes of larger values are untested: 15 GiB, against the limit of 48.

The latencies show mostly that the returning node took its CPU from the other two. The second run therefore gave it a low priority, which is why it took longer.

## A start without the retained segments

A start replayed the whole log. A node that held 1.8 GiB served again after 5.6 s, so 18 GB would have taken 40 s or more, in which a shard that also lacks the absent member has no majority.

| Option | Result |
|---|---|
| Serve first, and replay the old segments in the background | Not built. The log would seem truncated meanwhile, which drops holds and fails watches |
| Save the live index from memory, and rely on a later checkpoint | Not built. It needs no read, but omits replaced entries. A later segment then shows a gap, at which a replay drops live entries |
| Load a segment's locations at its first use | Not built. It would make the time constant, but `BytesAfter` and `GetEntryChecksum` would do I/O under the group's lock |
| **An index file with the segment's own effect on a replay** | Kept. A replay builds the same summary from any other segment, so there is one way to apply both. It costs one paced read of each held segment |

| `BenchmarkOpen`: a million entries of 250 bytes, on a busy machine | ms |
|---|---|
| From the segments | 555, 427, 416 |
| From the index files | 21, 15, 14 |

So the time still grows, by about 15 ms for each million retained entries: under a second for 30 minutes even if each write is an entry. In the run above, a node that held the 8.5 GiB
was killed, and its shards took a write 1.5 s later, election included. Its index files had 18 MiB, and were in the page cache. Each costs two small reads otherwise.

An index file is only a cache, bound to its segment's size and first batch header, because 7502f6a shrinks segments without knowing of it. It also records the shrink, so a restart no longer sorts every segment again.
Damage in an indexed segment is found by the first read of the entry. That stops the node as before, and deletes the index file, so the next start refuses the log instead of failing again later. [CRASH-23](bug-crash-23-damaged-held-entry.md) has since changed both.

## Remaining

- A catch-up triples p99 on shared cores, because it does not yield to foreground writes.
- A parent retires 5 minutes after its split, so a node that is away for longer gets snapshots of that shard's children.
