# LOAD-4: a shard that is down makes a healthy one refuse a client's writes

**Found by** the model tester `clients`: `clients/down-shard-blocks-healthy-shard.sh`. One Go client sent 45,000 writes a second to a healthy shard, and one a second to a shard without a majority. About half of the former failed.

**Cause.** The client had one sequence and one watermark for all shards. A waiting write held the watermark for its whole timeout, so the healthy shard kept every result of that time, until its table was full.

**Fix.** The client has an ID, a sequence and a watermark for each shard, chosen by the route of a write's first attempt. A write keeps its ID through redirects and splits. The protocol is unchanged.

**Test.** `TestWaitingWriteHoldsOnlyItsShardsWatermark`. In the script, all 1,799,949 writes to the healthy shard now apply, the slowest in 64 ms.

**Cost.** A map lookup for each write, and a small entry for each shard that the client has written to. A client is new to the children of a split, so a nearly full table treats it as any new client. Programs get the fix only when they are rebuilt.

**Rejected, not built.** A new client ID whenever the oldest write holds back too many results: nothing would acknowledge the results of the old ID, and at a higher rate of waiting writes every ID is held back.
