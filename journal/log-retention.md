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

## Cost

A start replays the whole log. A node that held those 1.8 GiB served again after 5.6 s. `BenchmarkOpen` replays 450 MB/s of small entries from the page cache, half of that time in decoding and allocation. So 18 GB take 40 s or more, in which a shard that also lacks the absent member has no majority. That is why holds stop at 48 GiB.

## Remaining

- A start should not read old segments. A shrink could write each shard's packed blocks and final state beside the segment. Damage in held entries would then be found only when they are read, and must drop the hold, not stop the node.
- The 30-minute run at Finchline's full rate, and a catch-up that yields to foreground writes.
- A parent retires 5 minutes after its split, so a node that is away for longer gets snapshots of that shard's children.
- The archive of continuous backup needs a `retention.Kind` of its own.
