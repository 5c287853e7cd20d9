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

Sixteen gain a quarter with large values, and nothing with small ones. Six stay, because every other client's write queues behind them, and that delay was not measured.

## What remains

- **The target of 200 MiB/s for each node** is met with 256 bytes only if a node's rate is what it stores, which with three nodes is the whole input. With 64 bytes it is just missed.
  Counted as input divided by nodes, the rates are about 105 and 65.
- With 64 bytes the nodes spend 3 us a record together. A profile showed the ordinary write path, with no single peak: memory tables, the overlay, fetches, and touching a growing heap. Loads could skip the overlay and the version cache, or arrive as files.
- Validation and loading do not overlap, and one goroutine reads the input. A large cluster needs several commands, each with its own file. That is untested at scale.
- Not measured: a real disk, inputs above 1 GiB (merges of spool files run only in a unit test), gzip, and the latency of other clients during an import.
- The limit for each leader follows the routes at the start, so it does not grow after a split.
- An import still needs every shard, for its epoch.
- `restore` still proves by version counters that a record is unwritten, and waits for earlier loads. A backup is sorted and has a digest, so marks could replace `ordered_load.go`.
