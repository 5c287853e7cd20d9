# LOAD-41: one shard's backlog delayed a client's other requests

**Found by** the model tester `overload`: `overloaded-shard-delays-quiet-shard.sh` and `large-writes-delay-seat-holds.sh`. A model wrote the fix.

**Symptom.** Beside its backlog for an overloaded shard, or of writes of 24 KB, the same Go client's other requests had a p99 of 1.4 to 2.5 s, against 0.1 s for another client. In a long overload, a quarter of them were rejected at once.

**Cause.** A flow kept a second's worth of answers in flight. That exceeds the 16,384 requests or 32 MiB after which a node stops reading a connection, so the rest waited in the sockets, ahead of pings and of other flows. The backlog also took all of `MaxPendingRequests`.

**Fix.** `retry.ConnectionWindow` keeps a connection's sum below the node's limits. Each attempt counts as at least 2 KiB, so one sum bounds both. A flow may hold three times what is free of 28 MiB, and a flow with under 16 small attempts may use 3 MiB more. At the pending limits, the largest backlog loses its newest unsent calls.

The TypeScript client already bounded its connection. But a shard's classes shared one queue, and a backlog took all pending bytes. It now has a queue for each class, and a reserve of an eighth for flows without a queue.

| Worst second's p99, ms, in three runs | The same client | Another client |
|---|---|---|
| A quiet shard beside an overloaded one | 356, 410, 256; none failed | 144, 173, 60 |
| Small writes beside those of 24 KB | 385, 324, 370 | 147, 160, 146 |

In an overload of 20 s, the quiet shard had 252 ms, and one on another node 147 ms; no request of theirs failed or took a hop.

**Rejected on paper.** Half a window for each flow fails with two flows, as after a split. A fixed share of `MaxPendingRequests` would reject a program that fills its own limit with one shard's requests. A bulk connection from 16 KiB on would fix only the second script, and such a connection is never left for being slow.

**Tests.** `TestBacklogLeavesRoomInConnectionWindow` freezes the clock, so a flow's limit grows at any speed of the machine; the expected failure had passed under `-race`. `TestBacklogsOfManyShardsDelayNoOtherRequest` fills a real server's window with 80 flows, which needs no rate either. `TestBacklogYieldsPendingLimitToOtherShards`, and one test of the TypeScript client. Each fails without the fix.

**Cost.** One flow has at most 10,752 requests or 21 MiB in flight on a connection, instead of 16,384 or 32 MiB. One client with 16,000 callers applied 242,000 to 307,000 writes/s in nine runs, median 264,000. Without the window it applied 201,000 to 351,000 in nine, median 290,000, on a noisy host. So a client with more callers than that limit loses about a tenth. A TypeScript client uses a second client ID for a shard to which it sends large writes.

**What remains.** The quiet shard's median was still about 170 ms, against 20 ms. That is about one window at the shard's rate, so the window probably waits in the socket of a node whose only core reads no faster than it serves. Not tried: shrinking the shared part while the sender has a backlog.
