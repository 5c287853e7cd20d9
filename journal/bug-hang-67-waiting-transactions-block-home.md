# HANG-67 and LOAD-53: waiting transactions held up a Go client's other writes

**Found by** a model tester of the clients. Checkouts that waited for another shard made the client refuse 39 to 72% of its plain holds (HANG-67). One stuck checkout made the shard refuse 43% of them (LOAD-53).

**Cause.** A transaction used the flow and the client ID of its first key's shard, but waits for all its shards.

**Fix.** A bit mask of the other shards is part of the flow, and selects one of 13 further client IDs for each home.

**Options.** One flag would let stuck transactions block healthy ones of the same home. An ID for each set of shards is unbounded, and a shard keeps each ID's last result until its deadline. Retiring an ID whose watermark stands strands all results behind it until their deadlines, which is worse when many writes wait for a second or two. These were reasoned, not measured.

**What remains.** Transactions whose masks share an ID hold each other's watermark. Shards for which the client has no route count as one.

**Test.** `TestWaitingTransactionsHoldNeitherFlowNorWatermarkOfOthers`. In the tester's scripts no hold failed: p50 was 6 and 4 ms, and 0 of 1.2 million were refused.

**Cost.** `bench onsale --rate 40000 --connections 8 --duration 4s`, with the driver on one core of a shared machine, took 1.31, 1.43 and 1.48 s of user time before, and 1.36, 1.41 and 1.54 s after, alternating.
