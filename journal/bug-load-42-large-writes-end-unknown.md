# LOAD-42: an overload of large writes ended them as unknown

**Found by** the model tester `overload`. A model wrote this fix.

**How it showed.** Three nodes of one core and 512 MiB, 6,000 writes/s of 60 KB from 1,000 clients for 14 s: 22,930 and 29,713 of 84,000 ended as *unknown*, and 19,461 and 27,621 applied.

**Cause.** The queue filled its memory in half a second, and its refusals were transient. A client's limit always allowed one attempt, and a refusal returned within milliseconds, so each client sent its backlog back to back. A node must receive all 60 KB to refuse them. The pool `requests` filled with partly received frames, the node stopped reading, and pings went unanswered. Clients then repeated their writes through other nodes. Those were now in doubt, waited behind the new ones, and were refused until their deadlines.

**Fix, and each step's gain.** The machine was crowded, and the result is bimodal, so the table has every run.

| Each row adds | Unknown writes in each run | Applied, thousands |
|---|---|---|
| A refusal that leaves the limit under one large write pauses the flow, for the advised delay and then twice as long, up to 2 s | 51,067; 0 | 29; 48 |
| A late rejection of every abandoned attempt ends the doubt | 0; 0; 0; 0; 1; 221; 0 | 23 to 36 |
| Large writes in doubt have their own flow in a gateway | 0 in six | 25 to 35 |
| The [longer wait](bug-surge-1-early-refusals.md), which is no part of this fix | 0; 15; 0; 0; 0; 52,552; 0; 56,159 | 25 to 38 |
| Any refusal pauses a flow whose limit is under 512 KiB, and the limit then doubles instead of lapsing; a large write's last attempt has 1.5 s | 8; 1; 92; 22; 0; 3; 3; 260 | 37 to 60 |
| That attempt has 3 s | 0; 0; 0; 54; 0; 0; 514; 225 | 24 to 44 |
| Writes in doubt may exceed the pool `queues` by a quarter, their pauses do not grow, and their client never refuses them | 0 in nine | 40 to 50 |

**Wrong guess:** that the first pause bounded the refusals at about one a second for each client. The leader still counted over 4,000 a second. A client that had been served for a second lost its limit, and sent its whole backlog at once; the limit then took 150 ms of further refusals to fall below one write.

**Wrong guess:** that the last few came from the first seconds. A trace of each attempt showed two kinds. Some were sent with 1.5 s left, to a connection that the node then did not read for over a second. Others were in doubt for seconds, while full queues refused each retry within milliseconds and their client paused. The last row's three changes were not measured apart.

**Not built:** a final refusal once a full queue does not drain. It would fail writes that a short stall only delays.

**Tests.** `TestRefusalsOfLargeWritesFromManyClientsTakeLittleOfTheLink`, `TestLateRejectionsEndTheDoubtOnlyOnceEveryAttemptIsRejected`, `TestLargeWriteInDoubtWaitsBehindNoBacklog`, `TestRefusedLargeWriteIsNotSentInItsLastSeconds`, `TestWritesInDoubtMayExceedAFullPoolByAQuarter`, `TestPausesOfWritesInDoubtDoNotGrow`, and with `-saturate`, `TestOverloadOfLargeWritesFromManyClientsEndsRejected`.

**Limits.** The pause is in the Go client, so earlier clients gain only the changes to writes in doubt. The pool `requests` can still fill, and leave a connection unread for over a second. A large write that waits in its client is now refused 3 s before a deadline of 10 s, not 0.5 s.

## Writes below 16 KiB

**Found by** a model tester of the clients, which also wrote this fix. The pause and the longer last attempt began at the class of large writes, so the same overload in smaller writes still collapsed, and took a quiet shard with it. Both now begin at 4 KiB. Below 16 KiB, the pause needs a timeout from 8.6 s.

| 1,000 clients, 14 s, a timeout of 10 s | Unknown before | Unknown after | Applied before and after, thousands |
|---|---|---|---|
| 12 KB, 360 MB/s | 255,688 | 0 in four | 133; 94 to 284 |
| 12 KB, 500 MB/s | 219,697; 139,906 | 4; 0 | 121 to 132; 226 to 265 |
| 5 KB, 300 MB/s | 290,895 | 0 | 303; 540 |

The machine was crowded. Only the two runs with the fewest applied had the final code; the others lacked the condition on the timeout, which these loads meet, and two of them paused from 2 KiB.

**Cost.** With 100 clients and 8 KB, two pairs of runs gave 1.11 and 0.81 times the goodput.

**What failed.** A pause for any timeout lost 35 to 44% of that goodput with timeouts of 300 ms, in three pairs. The pause of large writes probably has such a cost too: with 20 KB and 300 ms, one pair gave 0.83 times the goodput of v0.5.0's client.

**Test.** `TestRefusalsPauseMediumWritesOnlyWithLongTimeouts`.

**What remains.** One of four more runs with 60 KB ended 250 writes as *unknown*, mostly writes in doubt that were refused until their deadlines. Writes below 4 KiB were not measured.

Six later runs with 60 KB, on nodes of one core beside 0 to 8 busy loops, rejected 12,000 to 72,000 writes and ended none as *unknown*. Three had the [rules for starved nodes](bug-surge-5-stalls-outlast-short-timeouts.md#starved-gateways-with-timeouts-of-10-s). That is too few to close the bug.
