# LOAD-43: one shard's outage reached a TypeScript client's other shards

**Found by** the model tester `typescript`. A stuck write filled a healthy shard's retry table and lengthened merges, a shard that was down delayed the others by seconds, and a gateway that was cut off paused writes for over 2 s.

**Cause.** The client kept no routes. So it had one client ID and one queue, and nodes gave it no prompt refusal.

**Fix.** It keeps the shards' boundaries and generations, and sends `generation`, `via_gateway` and the recovery epoch, as a Go client behind its gateways does. Each shard, and each digest of a transaction's other shards, is a flow with its own client ID and queue. A flow may have only as much in flight as stays free on the connection, so one gets half, and any number of stuck flows leave room. A fixed share would be filled by a few. The test of the old limit on an ID's span went with that limit.

**Tests.** "writes that wait for one shard hold neither the slots nor the watermark of others", and "the highest generation owns each key".

**Cost.** About 7%. `npm run bench -- --seconds 4` on one core of a shared machine, with three nodes on two others, alternating:

| | Holds/s | CPU each, µs |
|---|---|---|
| Before | 56,380, 59,573, 54,792 | 15.1, 14.8, 16.3 |
| After | 52,974, 56,030, 50,388 | 16.5, 15.9, 17.3 |

One shard gets at most 7,500 requests or 4 MiB in flight, half of the former limit.
