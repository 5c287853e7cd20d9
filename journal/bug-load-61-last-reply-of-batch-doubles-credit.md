# LOAD-61: the last reply of a slow batch doubled the credit

**Found by** a model, in other seeds of `TestOverloadThroughGatewaysKeepsGoodput/short_timeout`: 23 of 60 failed, with as little as 73% of the capacity. It has not been shown on real processes.

**Cause.** A stalled leader answers many forwards at once, and the credit of the last reply stays. That forward has the most in flight and the least latency. In a trace, one with 913 in flight after 72 ms got 1,928, just after its predecessor had taken 290 ms against a target of 106. The queue grew to 560 ms, and the leader spent its core on refusals.

**Fix.** For 10 ms after a reply that exceeded its target, the flow's other replies use that ratio too.

| Rule | Failed seeds of 60 | Least goodput, writes/s |
|---|---|---|
| None | 23 | 7,305 |
| No growth after a reply of twice the target | 19 | 6,528 |
| That reply's ratio | 9 | 8,595 |
| The ratio of any reply over the target (kept) | 0, and 0 of 140 with the final code | 9,417 |

**Tests.** That one, unchanged, and `TestLastReplyOfSlowBatchRaisesNoCredit`.

**Cost.** None was measurable. Six nodes of one core, 3,000 clients and 150,000 writes/s offered to one shard served a median of 106,800/s before (85,250 to 115,136) and 107,200/s after (92,173 to 120,799), in ten alternating pairs. Four earlier pairs at 130,000/s, on a busier host, gave 88,000 to 124,000/s before and 63,000 to 120,000/s after. Both builds with the fix also had [LOAD-62's](bug-load-62-forward-precedes-cutover.md).
