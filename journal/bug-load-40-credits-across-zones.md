# LOAD-40: credits rejected half of an idle leader's writes across zones

**Found by** the model tester `overload`. A model wrote this fix.

**How it showed.** Nodes 40 ms apart, 30,000 writes/s through gateways, a timeout of 250 ms: 15,855/s were rejected, at 32% of the leader's core.

**Cause.** The target latency was capped at a quarter of the timeout, which was below the latency without any queue. Each credit then shrank to its share of the reserve.

**Fix.** The cap is at least 1.5 times the sum of the recent minima of the transit, the commit and, if writes have lately needed one, the time confirmation. Means would include the queue, and grow with it.

That served all writes without a TTL, but only 11,572/s with one, which take 135 ms. A second loop remained: after any wait for credit, the leader required half of the timeout to be left. It refused writes that had time enough, each refused forward cut its flow's credit to the reserve, and so more writes waited. While no latency has exceeded its target for 500 ms, the leader now needs no such margin, and a late request lowers no credit.

| Simulation, a step to 16,000 writes/s with a TTL | Rejected with 250 ms | With 300 ms |
|---|---|---|
| The minima alone | 1,813 | 256 |
| And no margin or cut without a queue | 16 | 0 |

**Failed.** Minima over 2 to 4 s: after the links slowed, the simulation rejected writes for 2 s more. They now cover 1 to 2 s.

**Tests.** `TestShortTimeoutsAcrossZonesAreServedByIdleLeader`, `TestShortTimeoutBoundsOnlyTheDelayAboveTheMinimum`, `TestLateRequestsLowerCreditOnlyBesideAQueue`.

## What remains

A model found the test's TTL variant failing in 4 of 30 other seeds, with up to 7% of a second's writes rejected. It is unchanged, and `TestKnownBugIdleLeaderAcrossZonesRejectsWritesWithTTL` searches for such a seed.

**Cause.** With no queue, such a write takes up to five round trips, or 205 ms: the forward's, a wait and a round for the time, and a wait and a round for its entry, which the pipeline holds back while it is small. The target is 193 ms, so the leader believes in a queue. It also refuses a forward after half of its remaining 200 ms, or if the execution, counted with the confirmation, would take three fifths of them.

| Tried, and dropped | Failed seeds |
|---|---|
| Ten idle seconds first. The first guess was a transit minimum from before the links slowed, which lowers the target to 165 ms | 13 of 100 |
| With those, a quarter of the timeout as the margin of an uncongested forward | 9 of 100 |
| With those, both margins exclude the confirmation | 9 of 60 |
| Without them, a timeout of 300 ms | 4 of 60 |
| The target counts each step twice | 6 of 60 |
| And the first margin excludes the confirmation | 1 of 60 |
| And the second does too | 5 of 100 |

None ended the rejections, and each spends margin that keeps writes from ending as unknown. Not tried: proposing a small entry at once when round trips are long.
