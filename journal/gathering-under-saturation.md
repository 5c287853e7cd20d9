# Clients gather requests for a saturated node

Written by a model. Every run checked every answer, and none had a violation.

## Problem

`TestSurgeOnBusyClusterFailsNoRequest` failed twice in CI (TEST-5). Its surge from 3,000 clients cost 60 to 90 us a write, where 16 clients get a write for about 25. The deeper the backlog, the less was served: three nodes of one core served 67,000/s of 70,000 offered, but 38,000 and 41,000 of 105,000. So stress added work. `perf` on those nodes showed what:

| Share of the cores | Work |
|---|---|
| 28% | Clients' sockets: a read for each request, and a write for nearly each response |
| 12% | A copy of each call that had waited for 250 ms, so that it would not retain its batch |
| 10% | The collector, for the backlog and those copies |
| 12%, within the others | First touches of the heap's new pages |

## Changes

1. **A node with a standing backlog, 75% of its cores busy and over 5,000 small frames a second for each, advises a client delay of 50 and then 100 ms.** The field existed for long rounds, and old clients cap it at 10 ms. A client gathers only while it has unanswered requests, so the delay at most doubles its latency, and an idle or blocking client never waits. A request gathers for at most a sixteenth of its timeout.
2. **Responses wait for each other** if the client's batch allows it. The writes of one batch go to several children, and came back in a packet each. They now leave with the acknowledgement of the client's next batch, with the last response, or after the delay. The client decides, because it knows its timeouts, and so no other client is affected.
3. **A saturated node that answers gets a ping each 2 s, not each 0.5 s.** Each ping ended a gathering, and caused a packet of its own. Silence for 250 ms still causes one.
4. **A waiting call is copied only if the arrivals since it could fill half of the free pool.** That bounds what the uncopied calls retain.

## What each gained

Three nodes of one core, 1,500 clients, 6 s of surge, on reserved cores of a crowded machine. One run each, unless two figures stand.

| Build | Offered | Applied | Packets a write | Worst second, ms |
|---|---|---|---|---|
| dfe8f7e1 | 70,000 | 66,668 | 2.2 | 803 |
| Changes 1 and 2 | 70,000 | 66,669 | 1.2 | 352 |
| Changes 1 and 2 | 105,000 | 41,362; 38,146 | 2.2 | 6,160; 7,569 |
| All four | 105,000 | 61,880 | 1.2 | 4,014 |

**Wrong guess:** that gathering would suffice. In a deep backlog every response is late, so pings were up to a third of the frames, and undid it. Changes 3 and 4 were not measured apart.

Six nodes of one core and 3,000 clients, on a machine that ran nothing else, alternating. The new build also has the fix of LOAD-41.

| Offered | Build | Failed or unknown | Worst second, ms | Nodes' CPU, us a write | Drivers' CPU, us |
|---|---|---|---|---|---|
| 105,000 | dfe8f7e1 | 20,428; 0; 0 | 9,241; 1,065; 545 | 63; 51; 48 | 83; 56; 54 |
| | new | 0; 0; 0 | 684; 713; 516 | 47; 50; 47 | 39; 39; 42 |
| 140,000 | dfe8f7e1 | 0; 0; 0 | 2,982; 3,015; 2,507 | 47; 43; 42 | 60; 55; 53 |
| | new | **24,755**; 0; 0 | **9,503**; 1,229; 1,221 | 46; 37; 38 | 51; 33; 34 |

Both failures were in the machine's first minute, and both began urgent moves within a second of the split. The other ten runs moved nothing that early.

## What it cost elsewhere

The tables above had a wider trigger: 85% of the cores and 1,000 frames a second, with or without a backlog. Three nodes of one core, frozen, alternating:

| Load | Without gathering | The wider trigger |
|---|---|---|
| 1,280 callers of `checkout`, a second | 5,312; 4,540; 5,163; 4,731 | 4,353; 4,007; 4,256; 4,137 |
| 40,000/s from 1,000 clients: p99, ms | 41; 56; 35 | 58; 80; 66 |
| 1,280 callers on 64 clients; 8,000 on 256 | 66,547; 98,978 | 66,770; 102,173 |
| `seat-maps`; `reads-only` | 25,205; 211,286 | 31,297; 217,197 |

Checkouts lost 14%, because their frames are few beside their other work, and a load that fitted only waited longer. With the present trigger, checkouts made 5,341 and 4,469 against 4,863 and 5,283, and are below its rate of frames. The p99 was 103 and 43 ms against 44 and 46; in the first of those, a delay probably outlasted a short backlog, so it now ends with the backlog unless the cores are full. At 105,000/s offered, with changes 3 and 4 in both builds, gathering alone raised goodput from 57,526 to 93,244/s, in one pair.

## Not built

Keeping the backlog in the clients would also save the collector's work. But the leader would then not see the demand, by which it sizes the split.
