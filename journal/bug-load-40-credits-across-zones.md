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
