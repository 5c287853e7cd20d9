# SURGE-1: writes were refused long before their timeout

**Found by** a model, in the fleet's runs: with a surge at 30 s and timeouts of 10 s, nearly all failures fell between 39 and 54 s. A model wrote this fix. It covers only admission; the time that relief takes is the other part of SURGE-1.

**Cause.** A gateway refused a write after 5 s, and its retry joined the tail with too little time left. A backlog of 2.5 s that had stood for 10 s was an overload, which refused the whole queue. With a capacity c and a demand d, the wait after t seconds is t(1 - c/d). At c/d = 0.7 that is 3 s when the refusals began, and 7 s only after 23 s.

**Fix.** A request waits for credit until 3 s of its timeout are left, or half if that is less, for up to 7 s. A backlog is an overload only from that wait on. Timeouts of up to 4 s are unaffected.

| Share of the surge that the shard serves | First refusal before, by that formula | Now |
|---|---|---|
| 0.3 | 7.1 s | 10 s |
| 0.5 | 10 s | 14 s |
| 0.7 | 10 s | 23 s |
| 0.83 | 15 s | 42 s |

**In processes,** three nodes with a third of a core each took a surge of 12 to 14 s from 1,000 clients, with automation frozen. The builds alternated, and differ in other changes too. The capacity varied widely between runs, so only the pattern counts.

| Requests/s | Failed before, thousands (unknown) | Now |
|---|---|---|
| 60,000 | 0; 186 (48) | 0; 0 |
| 72,000 | 304 (0); 313 (11); 0 | 146 (302); 0; 0 |
| 90,000 | 536 (477) | 535 (7,765) |

**Cost.** A lasting overload keeps its long waits for that much longer before it sheds load. The queue's memory is bounded as before. When relief does not come, more writes end as *unknown* on starved gateways, as the last row shows. The sampled ones had been repeated or retried after 7 to 9 s, and that attempt was unanswered at the deadline. This was not fixed.

**Why not longer.** The Go client, also that of v0.5.0, repeats an attempt after 8 s, which would put the whole backlog in doubt.

**Tests.** `TestSurgeThatIsRelievedWithinTheTimeoutsOfItsRequestsRefusesNone`. Three tests stated the old rule, and now state the new one: `TestOverloadIsRecognizedAtTheTimeoutOrTheLongestWait`, the warm-up of `TestOverloadKeepsGoodputAndShortDelayAndEndsAtOnce`, and the longest wait in `TestOverloadedSenderFillsEachBurstOfCreditWithFreshRequests`.

## A child refused its parent's backlog

A leader refuses a write that would commit too late, judged by its rate and by the age of its oldest running write. That age included a local write's wait for credit. A new child has no rate yet, so after a backlog of 5 s it expected commits of 5 s. In the simulation, a split 11 s into twice the capacity refused 1,024 forwarded writes that had about 5 s left. The age now counts from the end of that wait (`TestWaitForCreditIsNoPartOfExecution`), and that run refuses none.

## Bursts kept an overload alive

The model tester `overload` saw clients that sent a burst each 500 ms still refused 18 s after a surge, at 18% of the leader's core. Each refusal extends an overload by a second, and an overload refuses what waits for 200 ms or exceeds the window, as each burst did.

A queue that has been empty for a quarter of a second now ends its overload. In `TestBurstsBelowTheCapacityDoNotProlongAnOverload`, bursts at half of the capacity lost 19,341 of 25,000 writes before, and none now. In processes, 16 clients that sent 10,000 writes each 500 ms, with timeouts of 200 ms, lost 58,997 from 3 to 12 s after an overload, and none now (one run each, with other changes too).

**Not changed.** During a real overload, a burst still gets a smaller share than steady clients do, because the queue holds only 150 ms. And while refusals of short timeouts continue on a queue that is seldom empty, an earlier overload of long timeouts does not end. In both cases the leader is busy.
