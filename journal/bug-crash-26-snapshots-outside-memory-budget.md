# CRASH-26: outgoing snapshots were outside the memory budget

**Found by** a model tester. A model wrote the fix.

**How it showed.** Nodes of 512 MiB sent 18 shards of 40 MB to receivers of 20 MB/s, whose small disks made the senders rewrite rows. A sender's peak rose from 270 MiB to between 486 and 633 MiB.

**Cause.** Each stream kept 112 chunks prepared, a table of up to 32 MiB beyond them, and the receiver's window in batches of 4 MiB. Nothing bounded the number of streams.

**Fix.** The streams divide `Budget.SnapshotBytes`, 8% of the memory. A stream's share sets its window, its batches and the size of its rewritten tables, which are as before from 224 MiB on. The offer tells the receiver the window. A share grows only into memory that the others have released, but is at least 4 MiB.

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

**Cost.** One field in the offer. On small nodes, concurrent streams write more and smaller tables, down to 0.6 MiB or 1/256 of the store. A receiver of v0.5.0 ignores the window, so a sender can hold up to 24 MiB more for it. While streams start, their least shares can add to those that have yet to shrink, up to twice the limit.

## Two regressions of the first fix

A model tester found both before any release, and a model fixed them.

**The refusal.** The sender at first refused a stream for which 4 MiB were not left, whatever its urgency. Ten slow moves from a leader of 512 MiB then stopped another shard whose majority needed a snapshot (4 of 4 puts failed over 40 s), and an eleventh move was given up after 2 minutes, with the blame on its idle target. The refusal is gone: with the tester's scripts, all four puts apply and the move ends within a second. Admitting only urgent streams would have left the second case. The cost is that least shares can exceed the budget, by four streams for each receiving node. `TestSenderWithoutFreeMemoryServesFurtherStreams` replaces the test that required the refusal. Its first form also passed if a stream waited for memory, as a second model showed with a seeded bug. It now stalls two streams, and requires a third to end within one least share.

**Tiny tables.** A shard of 1.4 GiB, rewritten with a share of 4 MiB, arrived as 2,370 tables. A short disk splits each flush at every base table, so the receiver had 47,006 files and a peak of 439 MiB after 80 s of 5,000 puts/s. A share now divides a store into at most 256 tables. In one run the shard arrived as 236, and the receiver peaked at 465 files and 237 MiB. The cost is that a rewriting stream can hold about three such tables beyond its share: by calculation, 17 MiB for that shard. The test is `TestSmallLimitDoesNotFragmentLargeStore`.
