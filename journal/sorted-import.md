# Import sorts, then loads

## The problem

The import of 7502f6a streamed its input, and wrote a key once for each of its lines. A later line, or a later run, then had to prove that the key's
record was the import's own. That took version tags, a key index, a key journal and a history file, and the proof could still be missing
([LOSS-37](bug-loss-37-resume-omits-unwritten-records.md), [LOSS-38](bug-loss-38-repeated-import-keeps-superseded-line.md)). It also loaded one MiB at a time,
and read every key before it wrote it: about 16 serial round trips a MiB, or four days for 3 TB at a round trip of 3 ms (SIZE-4).

## The decision

If each key is written once, ownership is never in question, and the state of an import is a set of handled keys. If keys are written in order, that set is one
high-water key for each range. The shard stores it, in a *mark*, in the entry that writes the records, and refuses any key at or below it. Every request can then be repeated
at once, by any process, so the command has no journal and never waits for an outcome to settle. The shard also compares and skips expired lines, so the command reads nothing.

The price: nothing is written until the input has ended, and an unsorted input needs a spool of its own size.

### Where a mark lives

None of the rejected options was built.

| Option | Result |
|---|---|
| One row for each shard, under its first key, like a load session's receipt | The right child of a split has no row, so only a command that reads all shards knows what it holds, and the child cannot refuse a delayed request. A merge makes that key an inner one |
| In the retry table, which a split copies | It is in memory and in every flush, expires by deadline, and a merge needs a rule for two marks |
| One row for each request | Six million rows to write and delete for 3 TB |
| Ranges computed from the input alone | No plan to store, but a small input over many shards is one range, which visits them in turn |
| **A tree of marks, each in the partition of its range's first key** | A mark moves with that key, so splits and merges know nothing of it. It can hand the rest of its range to up to 32 children, once. The command does so for parallelism, and a shard when it no longer owns the next key. Because that is final, a merge cannot revive the parent |

Marks are deleted at the end, which allows two more interleavings, each with a test. A delayed creation and a delayed load could follow the deletion, so a load names the
version that created its mark. A suspended run could create a mark again and load it, so it checks that the root still exists in between.

### A repeated import

The root's ID is a digest of the input, so a run without a checkpoint finds an unfinished import too. The first design simply continued it. But an `--overwrite` that was
killed in January would then make the same command skip half of its lines in March, and exit with 0. Such a run now compares the handled keys with the cluster, and exits with 5 if they differ.

The second design then finished the import. A script that repeats the command until it succeeds would have undone the delete on its next turn. So the import
stays unfinished, and only `--restart` abandons it.

A finished import leaves nothing, so importing the file again writes deleted keys again. Every release has documented that, and `--overwrite` exists for it.

One suspicion about the old design was that receipts under a shard's first key miss a delete in the right child of a split. It was unfounded, since the command read the receipts of all
shards. `TestResumedImportWritesExactlyUnwrittenLinesAfterSplitsAndAnotherImport` has that sequence, for both cuts.

### Old commands

Nodes now refuse the commands behind [LOSS-16](bug-loss-16-commands-of-earlier-release.md) and [LOSS-31](bug-loss-31-delayed-loads.md). A client of 7744f2b names no cluster version in its handshake.
That of 729ebc2 has the handshake of 7502f6a, but its `import` and `restore` begin with a load that no other release sends. Neither check stops a command of 729ebc2 that was already running when the nodes were upgraded.

Nodes keep load sessions and their version tags. The `import` of 7502f6a would give wrong answers without the tags, and `LoadInSession` is in that release's manual.

## Speed

All figures are from `bench/transfer`: three nodes on tmpfs, 16 shards, a round trip of 3 ms, and every record checked. Rates count keys and values.
[Performance](../docs/performance.md#import) has the current ones, and the comparison with 7502f6a.

Each change alone, in seconds of the command's CPU for 256 MiB. The builds alternated on four shared cores of a busy machine:

| Change | Sorted, 256 bytes | Unsorted, 64 bytes |
|---|---|---|
| A scanner for ordinary lines, in front of the JSON library | 6.8, 7.0 to 2.4, 2.4 | 13.8, 14.1 to 9.2, 9.3 |
| Radix sort on cached digits, in place of comparisons | none | 9.2, 9.3 to 4.9, 5.0 |
| Reused read buffers. The same commit changed the gzip library, which was not measured | not run | 5.3-5.7 to 5.0-5.3 |
| Prefetching the sorted entries | not run | 5.0-5.3 to 4.4-4.7 |

Requests in flight for each leader, in MiB/s, with four cores a node and 1 GiB. The host withheld 2.2 cores on average in the first of the three runs, and at most 0.1 in the others:

| Requests | 256 bytes | 64 bytes |
|---|---|---|
| 3 of 512 KiB | 142, 204, 211 | |
| **6 of 512 KiB** | 111, 307, 319 | 135, 197, 187 |
| 16 of 512 KiB | 145, 401, 377 | not run, 181, 203 |
| 16 of 1 MiB | 186, 402, 353 | |
| 16 of 128 KiB | 178, 291, 278 | |

Sixteen gain a quarter with large values, and nothing with small ones. Six stay, because every other client's write queues behind them. A second trial, with 3 GiB and builds that differ otherwise too,
gave 273 to 288 MiB/s for sixteen and 304 for six. Other writes had a median of 29 ms against 13, and a p99 of 139 to 1,069 ms against 52.

### Loads need no compaction

Several ranges of one shard load at once, so a flush's table spanned the gaps between them, and overlapped all later ones. A flush now ends a table where keys stop following their order of insertion.
Cutting at the existing tables was rejected, because the first flush has none.

| Change alone | Before | After |
|---|---|---|
| That cut: bytes compacted for each byte flushed, in one import of 1.6 GiB into four shards on nodes of 1 GiB | 0.93 | 0 |
| The nodes' CPU seconds; a node's table files | 53; 158 | 37; 882 |
| Merging ascending runs in place of the radix sort, in ms for 500,000 keys | 47, 49, 52 | 6.2, 6.9, 7.1 |

With 16 shards on nodes of 4 GiB, the nodes' CPU did not change for 256-byte values (81 s, and then 78 to 84), and fell from 44 to 37 s for 64.

### The limit

200 MiB/s of input for each node means that each stores 600, and writes 1,200 with its log. Four cores allow 20 core-seconds for each GiB of input. The nodes take 27 with 256-byte values, and 37 with 64,
so their cores would allow 450 and 330 MiB/s on three nodes. They reach about 60% of that. Validation comes first, and the benchmark's proxy takes much CPU; the rest of the gap was not traced.
On one shared disk, an import wrote 1,205 MiB/s, about the rate of a plain copy.

The profile has no peak. With 64 bytes, before these changes, flushes took about 20%, fetches and evaluation 18%, page faults 16%, system calls 13%, memory tables 10% and decoding 8%.
Ingesting finished tables would save an estimated third, and half of the disk's writes. It was not built: versions are assigned at evaluation, and cuts, captures, watches and the archive all read rows from the log.

One more run, of 5be4dd3 under `perf` with 2 GiB of 256-byte values, imported at 278 MiB/s, backed up at 1,165 and restored at 305. The nodes took 49 and 52 core-seconds for the two loads,
so they used only 6.7 and 7.8 of their 12 cores. Of all samples, which include the proxy, the backup and the final checks, flushes had 11.7%, applying 7.5%, compactions 3.5%, the log 3.4%,
fetches 3.0% and evaluation 2.7%. So loads still compact; which of the two does, and why, was not traced.

### What left cores idle

A timeline of that run's CPU, at eb181ec, showed three things. Validation took 1.5 of the import's 8 s, with idle nodes. The nodes then used 9.3 of 12 cores, and a restore fell from 10.3 to 8
once the memory tables were full. A node with fewer than eight cores ran **one large flush at a time**, and flushes took 22 to 28% of all CPU, so that one was always busy.
Now up to half of the cores flush while the memory tables exceed half of their share, unless the disk is contended. A load of 64-byte values then used 10.3 to 11.3 cores until its first ranges ended.

That change alone, in turn on a quiet machine, with 4 GiB of 256-byte values in four files. A time limit ended the series, and its first run touched the machine's memory for the first time:

| | One flush | Two |
|---|---|---|
| Import, MiB/s | 183, 309 | 327, 359 |
| Restore, MiB/s | 290, 284 | 336 |
| Other writes' p99 during the import; the restore, ms | 2,149, 758; 831, 1,602 | 235, 166; 548 |
| The backup that follows the import, MiB/s | 654, 1,163 | 1,544, 1,669 |

A second series, with 2 GiB on reserved cores of a busy machine, also ran out of time. One flush imported 269 and 307 MiB/s and restored 355 and 303. Two flushes, between those runs, imported 362 and restored 356.

**Wrong guess: that loads compact by a defect.** Compactions took under 5% during a restore. The likely cause is the benchmark's other client, whose deletions in every section overlap the loaded ranges.

**The limit is now the nodes' CPU.** They take 25 to 29 core-seconds for a GiB of 256-byte values, and 43 to 50 with 64, where the target allows 20. Twelve cores could so reach 430 to 500 and 245 to 290 MiB/s,
and reach 70 to 75% of that. The rest is validation, which must end before the first write, and the last ranges.

| Share of the nodes' CPU in an import | 256 bytes | 64 bytes |
|---|---|---|
| The kernel's allocation of fresh pages, for the heap and tmpfs. It is also part of the rows below | 35% | 17% |
| Flushes | 21% | 27% |
| Applying: decoding, memory tables and the version cache | 15% | 21% |
| Fetches and evaluation, on the leader only | 10% | 20% |
| The log | 11% | under 4% |

This virtual machine returns free pages to its host, so each fresh page is a fault there. Without that cost, 256-byte values would take about 18 core-seconds a GiB, and 64-byte values still 42.

Ingestion was again not built. A leader that built each table once, and sent it through the log, would save applying, two of the three flushes and most of the fetches: by the table above, 35% and 50%.
That would allow about 700 and 530 MiB/s with all cores busy, and 500 and 400 at the present utilization, so it would not reach 600 either. It needs a second kind of entry in splits, captures, watches and the archive.

## Restore

Restore proved by version counters that a record was unwritten, which allowed one request for each shard. Verification now divides each piece into sections of 8 to 64 MiB, with a checksum for each block, and each section has a mark.
The restore's marker takes the place of the root. A leader that can read the file advances the mark itself. After any failure the command continues from the mark, so a node needs no retries and no state.
The caller proves its own access by the digest of the file's first 64 KiB, since a backup may be read-only.

| Three nodes | MiB/s with 256 bytes; 64 bytes | The command's CPU seconds for 3 GiB |
|---|---|---|
| Before, one run | 120; 78 | 32 |
| Now | 274, 247, 283; 178 | 1.0 to 1.1 |

A restore keeps sixteen loads in flight for each leader, because its cluster is not in service. Other writes then have a p99 of 0.8 to 1.8 s.

## Backups to S3

One node of four cores writes 248 to 256 MiB/s of 256-byte values into SeaweedFS, and 169 to 177 of 64-byte values, with 0.8 GiB. With 1.5 GiB those reached 199, and about 240 while pieces were streaming:
a backup right after a load first waits about a second for its flush. A node writes two pieces at once, by design, and used 1.4 to 2.2 cores. The server used four, half of that for MD5.

**Wrong guess: that two parts in flight for each piece were the limit.** With 0.6 GiB, three gave 53, 171 and 174 MiB/s, and two gave 163, 163 and 156. That is not worth 16 MiB more for each stream.
The first backup into a new server was slow in two series of three, with 149 and 53 MiB/s. In the first, all processes were idle for 4 s before any piece was written; the cause was not traced.

## Loads as runs

Ingesting finished tables needs a second kind of entry in splits, captures, watches and the archive. A profile with 64-byte values showed that most of its gain needs no such entry.
Each step treated a load as thousands of unrelated rows, although they ascend and usually fill an empty range. No format changed, so upgrades need no gate.

| Change | Its part of the nodes' CPU before | After, of a total that is 40% lower |
|---|---|---|
| One scan proves a load's range empty, in place of a lookup for each key. Any live row in it selects the old path | 11.3% | under 3% |
| The overlay holds the load as one entry, which a conflicting write searches and a range deletion expands | 7.1% for evaluation | 3.6% |
| A load clears its shard's cached versions, in place of displacing those of all shards | 4.4% | under 3% |
| The memory table keeps ascending rows as a run: no hash index, no sort, and a cursor that passes it with one search | 8.6% to apply, 7.2% to sort and read | 9.1%, and under 3% |
| One allocation for a load's records | 2.3% | not resolved |

These were built together, so the shares come from profiles and not from separate runs. On two cores a node, they took an import of 768 MiB from 33.6 to 20.3 core-seconds, and from 90 to 139 MiB/s.

Pebble's table writer was then the largest item, at 23%, of which system calls were a third. It supports several versions of a key, value blocks and block properties, and copies each block twice.
`tablefile.Encoder` takes 71 to 84 ns for a row where it takes 176 to 191 (`BenchmarkEncodeRow`), which serves every flush. It must produce the same bytes, so a fuzz test needs no second reader,
and fails if a release of Pebble changes the format. Larger blocks would save some of the same work, but each cold read would pay for them.

| A quiet machine, builds in turn, MiB/s | Before | After all of the above |
|---|---|---|
| Import, 3 GiB of 256-byte values. The first run touched the machine's memory for the first time | 154, 342, 343 | 484, 437, 471 |
| Restore | 333, 354, 342 | 434, 459, 435 |
| Import, 1.25 GiB of 64-byte values | 198, 193, 197 | 322, 322, 324 |
| Restore | 200, 190, 180 | 311, 315, 306 |
| The backup between them, which waits for flushes | 429, 492, 457 | 620, 613, 625 |
| The nodes' core-seconds for a GiB of import: 256 bytes; 64 bytes | 24; 43 to 44 | 17 to 18; 25 |
| The command's | 8.4 to 8.8; 17 to 18 | 7.9 to 8.2; 14 to 15 |
| Other writes' p99 during an import, ms | 211 to 583, and 1,710 in the first run | 93 to 129 |

The command only reuses the buffers of validated chunks, and copies a batch's entries at once. **Tried and dropped:** the nodes' pacing of the collector. Collections fell from about 15% of the command's samples to about 5%, but clearing pages then took 9%.
Reusing a batch's memory was rejected, because a repeated request may still be read after its response.

**The compactions are traced.** The benchmark's other client deleted keys between the loaded ones. A flush's table of those deletions overlaps what the load writes next, which then lands in level 0.
A node compacted 0.42 bytes for each that it flushed, which was 7 to 18% of the CPU, and none once that client wrote only at the shards' starts. That is now the default, in both columns above; `-probe-inside` has the earlier case.
The earlier figures of this page include that cost, although the first column shows that it hardly changed the rate.

### The present limit

The target allows 20 core-seconds for a GiB. With 256-byte values the nodes take 17 to 20, but use only 65 to 71% of their cores in a run of 7 s. Validation ends before the first write, and the round trips
that open and close an import or a restore took 0.6 to 1.2 s for 10 MiB on a busy machine. A longer run should come closer to the target, but was not made.
With 64-byte values they take 25, so even busy cores would reach only 165 MiB/s a node.

| Share of the nodes' CPU, 256-byte values | |
|---|---|
| Writing tables and the log into tmpfs, with their fresh pages | 20% |
| Growing the heap, which ends in a longer run | 11% |
| Sockets, frames and their checksums | 14% |
| Applying, which passes over the effects four times | 15% |
| Encoding tables | 9% |
| Evaluation, and building entries and log batches | 10% |

Ingestion would still save applying, and two of three encodings: about a fifth, and perhaps a third with 64 bytes. A CRC-32C with AVX-512 would save up to 5%.

## Growth

From 3 to 9 nodes of one core, backups once grew 3.0 times and restores 3.2 times, but imports only 1.6 times, and the nodes' CPU for a GiB rose from 19 to 31 core-seconds. A profile of all cores showed two causes, and neither is in the protocol.

- **The commands had the same three cores** for both sizes, and shared them with the proxy. They were 76 to 100% busy throughout. An import needs about 8 core-seconds a GiB there, so its cores must grow with the cluster. A restore needs 0.4.
- **Nine heaps touched memory that the virtual machine had returned to its host.** Clearing pages was 1% of three nodes' samples, and 33% of nine's. Without it, they took 8.1 and 8.3 samples for a MiB.

With two cores a node, and one command with four cores for every three nodes, on a machine that keeps its memory:

| MiB/s with 3; 9 nodes | Before the runs | Now | Growth of the median |
|---|---|---|---|
| Import | 192, 175, 179; 496, 460, 520 | 255, 206, 220; 570, 606, 574 | 2.6 |
| Backup | 657, 553, 602; 1,332, 1,226, 1,232 | 773, 754, 747; 2,308, 2,242, 2,017 | 3.0 |
| Restore | 169, 165, 172; 440, 440, 455 | 200, 196, 186; 518, 509, 481 | 2.6 |

The nodes still take 20 to 35% more CPU for a GiB when there are nine. The commands, which share nothing with each other, take 35% more too. So the likely cause is the one machine's memory and caches. Separate machines have not run this.

## What remains

- **The target of 200 MiB/s for each node** is met if a node's rate is what it stores. Counted as input divided by nodes, the rates are about 150 and 105, for restore too.
- Validation and loading do not overlap, and one goroutine reads the input. A large cluster needs several commands, each with its own file.
- An import into a range that has rows looks up each key, as before.
- Not measured: inputs above 4 GiB, merges of spool files, which run only in a unit test, and gzip.
- An import still needs every shard, for its epoch.
- `restore --resume` compares all that was restored through the command alone.
