# CRASH-26: outgoing snapshots were outside the memory budget

**Found by** a model tester. A model wrote the fix.

**How it showed.** Nodes of 512 MiB sent 18 shards of 40 MB to receivers of 20 MB/s, whose small disks made the senders rewrite rows. A sender's peak rose from 270 MiB to between 486 and 633 MiB.

**Cause.** Each stream kept 112 chunks prepared, a table of up to 32 MiB beyond them, and the receiver's window in batches of 4 MiB. Nothing bounded the number of streams.

**Fix.** The streams divide `Budget.SnapshotBytes`, 8% of the memory. A stream's share sets its window, its batches and the size of its rewritten tables, which are as before from 224 MiB on. The offer tells the receiver the window. A share grows only into memory that the others have released, but is at least 4 MiB, and the sender refuses a stream for which that is not left.

**Rejected on paper.** A pool from which streams wait for whole tables: on a small node, one slow receiver would hold all of it. Limiting only what is prepared beyond the written chunks: the sender learns of those only from pulls, so it deadlocks with a receiver of v0.5.0, whose window is larger.

**Result.** The tester's script peaked at 285 MiB with a move for each shard, and at 268 MiB in a repair.

Moves are as fast. Each figure is one run, in seconds, of four consecutive moves of 70,000 rows between idle processes on four cores. The command polls, so each move is rounded up to about 0.25 s.

| Nodes and shards | Before | After |
|---|---|---|
| 4 GiB, one shard, rewritten | 4.6, 4.4 | 4.4, 4.4 |
| 4 GiB, four at once, rewritten | 5.2, 4.7 | 4.4, 5.0 |
| 4 GiB, four at once, copied | 6.8, 6.5, 4.2, 4.0, 4.3 | 4.6, 6.2, 3.7, 4.4, 4.2 |
| 512 MiB, four at once, rewritten | 5.0, 4.8 | 4.5, 5.0 |

**Tests.** internal/shard/snapshot/stream_memory_test.go and `TestRewrittenTablesFollowTheirLimit`.

**Cost.** One field in the offer. On small nodes, concurrent streams write more and smaller tables, down to 0.6 MiB. A receiver of v0.5.0 ignores the window, so a sender can hold up to 24 MiB more for it. While streams start, their least shares can add to those that have yet to shrink, up to twice the limit.
