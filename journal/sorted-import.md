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
