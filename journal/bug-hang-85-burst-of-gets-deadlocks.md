# HANG-85: a burst of transactions with gets deadlocked the retry table

**Found by** a model tester of the clients, without any fault. A model wrote the fix. [HANG-53's fix](bug-hang-53-results-of-gets.md) had caused it.

**How it showed.** One client sent 1,000 transactions at once, each with a get of another record of 64 KiB, to nodes of 1 GiB. A third applied, and the idle shard then refused the other 638 until their deadlines, and every other client's gets of 2 KiB. v0.5.0 applied them in 0.3 s.

In a second form, 1,000 such transactions were repeated with their idempotency keys. Replays passed no check of room, so they filled the table, and 30 of 40 plain puts of other clients were rejected.

**Cause.** From half of the table on, a transaction with large gets was refused unless its watermark freed as much. A refused write keeps its sequence, so it held the watermark below the results that filled the table. Only its own success could free them.

**Options, on paper.**

| Option | Why not |
|---|---|
| The client gives up a refused write's sequence | Helps no released client or plain gRPC caller |
| Always admit a client's oldest write | One write for each retry delay, which is up to 2 s |
| Keep room for all of a client's earlier writes, as the banker's algorithm does | One table's worth for each retry delay, so larger bursts still fail. Several clients can still stall each other, and the last results of a burst still block others until their deadline |

Every rule of admission has that last fault: a client that falls idle acknowledges nothing.

**Fix.** Nothing is refused. If a result's records would take the table past its half, the same log entry puts them in an idempotency row of the transaction's first partition, named after the write ID. The table keeps the rest. Splits, merges and snapshots already carry such rows, and the sweeper removes them a second after the write's deadline. That needs cluster version 4. Below it, the refusal stays, but spares a client that has results from its watermark on, so such a burst is served as by v0.5.0.

**Several shards.** Another model tester sent such bursts to eight shards in turn. A table's limit is a share of what the others leave, so the later bursts pushed the first tables past theirs, and plain puts were rejected for 14 s. Records now also go to rows once a quarter of the node's pool is in use (`TestGetsLeaveRoomInPoolOfOtherShards`). Two forms remained: records that were read twice became shared values, which no watermark frees, and 16 leaders filled their halves at once, before any entry was charged to the pool. So the half became 1/32, as does the quarter for shared values once the pool is that full. In one run of each of the three forms, no put or transaction failed. The time of the burst was not measured again.

**Tests.** `TestBurstOfGetsIsNeverRefused`, `TestReplayedGetsLeaveRoomForOtherWrites`, `TestRefusalOfGetsHoldsNoWatermarkBelowResults`. On processes, the burst takes 0.25 s, 5,000 of 16 KiB take 0.44 s, 100 of 1 MB take 0.3 to 0.6 s, and no bystander fails. Beside the replays, 40 of 40 puts apply. With four kills of nodes, 600 callers each read and replaced a record of 32 KiB, and all 22,299 transactions returned the right value and counter.

**Cost.** A commit with a get, a change of a TTL or a failed prepare reads one more row. The records beyond half of the table pass through the store; the log had them before. A backup in those seconds includes their rows.
