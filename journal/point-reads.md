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

## What is left

The aims were 0.7 us for an absent key and 3.5 us for a present one. **Both
were missed on this machine.** The profile is now the `pread` (30%), then cache
misses on filters, the block index and the row cache's buckets. Reading a batch
of keys together would overlap those misses.

The index bypasses Pebble's block cache and relies on the page cache. In one
run all three variants of row 4 and 5 took 117 us per uniform read, and the
machine's page cache was almost empty afterwards; those were probably disk reads.

A split's children load their indexes before they report ready, so the first
reads after the cutover do not fall back. [Link against copy](link-and-copy.md)
has the cost.
