# Reading one key

## Problem

The leader reads every key before a conditional write. In a profile of a real
cluster, reads through Pebble were a third of the leader's CPU: about 10 us for
each row cache miss, 0.75 misses per write, and half of them for absent keys.
Pebble opens a table iterator in every level before it tests that table's Bloom
filter, and level 0 is kept deep to save compaction.

## Options

    go test ./internal/storage -run - -bench Get -benchtime 300000x -seed-mib 2048

A 2 GiB store after two million writes, files in the page cache, one reader,
caches cold at the start. Microseconds per read, including about 0.4 for
generating the key. The machine was **shared** (load average 55 to 120), so
compare the ratios. Rows 2 and 3 were built with cgo, the others without.

| | Zipf | Uniform, present | New key |
|---|---|---|---|
| 1. Plain Pebble `Get`, no row cache | 8.0 / 7.7 / 7.7 | 25.9 / 23.3 / 24.5 | 22.8 / 20.8 / 22.6 |
| 2. Row cache, one iterator per snapshot (d4f44fa) | 12.1 / 12.9 | 33.7 / 30.2 | 15.6 / 12.8 |
| 3. Pebble's filters pinned, then `Get` (929e438) | 7.3 | 34.1 | 6.0 |
| 4. Table index (0c5df30) | 2.5 | 7.9 | 2.5 |
| 5. Row 4 with huge pages, as in a node | 1.8 / 1.8 / 1.6 | 7.0 / 6.9 / 6.4 | 1.5 / 2.2 / 2.4 |

A hit in the memory table takes 0.06 us, against 0.5 in Pebble's memtable.

**2 was a wrong guess.** Pebble's `Get` skips the last level's filters, so it
reads a block for every new key. An iterator can use them, but it seeks in all
levels even when the first has the key, and lost to plain Pebble on present keys.

**3** helped only absent keys. Pebble's filter hashes the key again for every
table, and its cache misses came one after another.

**4** keeps each file's filter and block index in memory: 42 MiB for this
store, loaded in 119 ms. The filter is our own split-block format, so the key
is hashed once. A present key costs one `pread`, a checksum and a seek with
Pebble's own block iterator, into a reused buffer. Anything unexpected falls
back to Pebble, which happened for 0.07% of rows under sustained writes.
`TestIndexMatchesPebble` compares the two over random flushes, snapshots,
compactions and excisions.

The same commit stopped caching absent keys, and made a flush evict the keys
that it wrote only once instead of copying their values into the cache. These
two were not measured apart. All three together, on a writer that reads each
key first (`BenchmarkWrite/new=20/leader`, 200,000 rows/s, one run each):
6.5 us of CPU per row at 929e438, and 4.8 us at 0c5df30.

Also tried: a separate loop that touches every filter line before testing any.
No gain (2.1 against 1.9 us), so it was dropped.

## What was left

The aims were 0.7 us for an absent key and 3.5 us for a present one. **Both
were missed on this machine.** The profile was then the `pread` (30%), and cache
misses on filters, the block index and the row cache's buckets.

The index bypasses Pebble's block cache and relies on the page cache. In one
run all three variants of row 4 and 5 took 117 us per uniform read, and the
machine's page cache was almost empty afterwards; those were probably disk reads.

## The second round

On a cluster at 310,000 writes/s, fetching took 5.4 to 6.2 us for each write. It now takes
3.6 to 3.7, with a level 0 three times as deep ([compaction.md](compaction.md)). The
changes were compared on one store with the default mix's keys, by a throwaway benchmark.
The sides of a row ran together, once, on a **shared** machine, so compare only within a row.

| Change | Fetch before, ns/write | After | Kept |
|---|---|---|---|
| One search for all levels, front-coded block index, larger memory table (to `3d4c3e9`) | 5050 | 4123 | yes |
| Row cache keeps flushed rows, and admits a row on its second use (`99860f9`) | 4509 | 3405 | yes |
| Prefetch each key's hash slots, one key at a time | 3425 | 3405 | no |
| The same in tight loops over 32 keys | 3171 | 2914 | yes |
| Blocks of 2 KiB | 3405 | 3318 | no: within the noise |

**Evicting the keys that a flush wrote only once was a wrong guess.** The cache answered 5%
of the lookups that reached it: it copied each row just before a write replaced it, and then
dropped the new value. Now a miss records only the key's hash, and the flush stores the new
value under it. Hits rose to 31%; many of the other lookups are for new keys.

Mapping the files was not tried. A fault blocks a thread without the scheduler's knowledge,
and a disk error becomes a signal.

## Scans

In the `seat-maps` mix a scan of 32 rows took about 90 us, more than half of it in opening
and positioning Pebble's iterators, and a quarter in searching the memory table's runs.
Scans now merge the tables' blocks through the index (`df83f91`). That commit alone took a
store's CPU from 17.5 to 14.0 us for each write, at 0.08 scans a write.

With all changes, scans take 13.5, 11.7 and 13.0 us for each write of that mix on a cluster, against
31, 28 and 31. The machine's noise hid any change in p99: 25, 37 and 41 ms against 39, 10 and 38.

Reading all blocks of a short range with one `pread` gained nothing (73.0 against 72.7 us
for a scan, on a saturated machine), and was not committed.

## A cold index

Only reads loaded the index, so a new leader had none. A read of an unloaded table went
to Pebble, which read that table's filter and index into its small block cache.

- A store of 256 MiB or more now keeps its index loaded on every replica. That needed
  eviction, or idle followers would take the budget from leaders. Loading in advance never
  evicts, and a read evicts only tables that were idle for 5 s, so a working set beyond the
  budget falls back to Pebble instead of reloading in a loop.
- Front coding took the index of a 2 GiB store from 42 to 20 MiB.
- A read loads its own table. At first that used Pebble's `Layout`, and a node that had just
  started with 25 GB had a p99 of 672 ms in its first second. Without `Layout` it was 31 ms.
  Those are single runs, and the old code has given 54, 377 and 725 ms.

`splitkv bench onsale --local-nodes 3 --cores-per-node 8 --rate 60000 --shard-size 25GB
--share-preload --split-at 10s --faults kill-leader`, one run each, on a shared machine:

| From the kill on | `667aac6` | With the storage changes |
|---|---|---|
| Writes resumed, ms | 94 | 77 |
| p99 back under 25 ms, s | 4.2 | 0.1 |
| Worst second's p99, ms | 434 | 77 |
| Refused requests | 45,493 | 0 |
| Split, s | 3.1 | 0.24 |

Without a fault, the split took 0.35 s. Its write pause was 87 ms, at a load average of 40.
