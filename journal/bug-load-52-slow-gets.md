# LOAD-52: reads alone were slower than in v0.4.0

**Found by** the model that measured v0.5.0. On nodes of 8 cores, 4,000 callers made 0.7 times as many gets. **Partly fixed:** the ratio is now about 0.9.

The runs are `bench onsale --local-nodes 3 --freeze-automation --cores-per-node 8 --mix reads-only --callers 4000 --no-split --shard-size 16MiB --duration 4s`, on 32 virtual cores, alternating with v0.4.0. Rows are cumulative, but come from different machines, so compare the ratios.

| Cause | Change | Thousands a second | v0.4.0 | Ratio of medians |
|---|---|---|---|---|
| | None | 776 to 883 | 1,163 to 1,341 | 0.65 |
| An estimate spread the gets at 60% of the leader's cores, which divided each client's batches by three | Gets are spread only once the node has no idle core | 1,119, 1,080, 1,072 | 1,361, 1,386, 1,356 | 0.79 |
| Callers waited for the client's batch timer while most of them were in that batch | A batch of 12 reads leaves once it has half of the connection's requests | 1,298, 1,241, 1,142, with 16 | the same | 0.91 |
| In a third of the runs, rounds of 2 ms passed their trial, because each caller spanned two. Those runs made 802 to 850 | No rounds during a flood of gets; a step's gets also prefetch their rows | 1,081 to 1,197 | 1,173 to 1,367 | 0.90 |
| Some task always held the cork, so heartbeats and responses waited for its timeout | The flood bypasses it | 992 to 1,211 | 1,198 to 1,277 | 0.93 |

The second and third rows turned spreading off altogether. The last also had the rule for 128 reads below. Alone, on one machine, bypassing the cork gave 1,196, 1,275 and 1,425 against 1,033, 1,113 and 1,287. The prefetch was not measured alone.

**Tests.** `TestGetsAreSpreadOnlyWithoutAnIdleCore`, `TestSenderDoesNotHoldMostOfItsRequests` and `TestFloodOfGetsIsNotPaced`. The known bug's test now expects a ratio below 0.97, instead of 0.9.

**Cost.** At first the client's rule covered writes too. The default mix then made 415, 449 and 424 thousand requests a second, against 430, 426 and 418, with a tenth more packets. But in the only undisturbed pair of other mixes, `seat-maps` lost 1%, `failed-holds` 4% and `read-then-write` 7%. So a batch with a write waits as before. That last step was not measured.

## What failed

| Attempt | Result |
|---|---|
| A batch leaves at 24 requests, whatever is unanswered | 874 to 1,161, with rounds still on |
| No limit on `GOMAXPROCS` | No change |
| The only busy shard flushes between its batches | 0.87; bypassing the cork gave 0.92 beside it |
| A round of reads starts at once for 128 of them | No gain that showed; dropped |

## What remains

The rest is in the node. Before the last row, the new driver made 1,252 to 1,403 on v0.4.0's nodes, and v0.4.0's driver 1,084 to 1,151 on the new ones. Both releases take about 5.3 us for a get, but the new nodes use 6.4 cores instead of 7.0, at a median of 2.5 ms instead of 2.0. A get waits 0.5 ms in queues and 0.4 for its round. v0.4.0 has no such metrics, so the difference is not traced.
