# TOOL-35: the dashboard and `shard list` showed unknown values as zero

**Found by** the model tester `dashboard`, in Chromium. A model fixed it.

| Symptom | Cause | Fix |
|---|---|---|
| A lost node's history was a line at 0 | Every interval without a request got a rate of 0 | A point is partial while a node is missing, or before its restart. It is dotted and says "at least"; with no request it is a gap |
| The same after that node's removal (found by reading) | A removed node is not asked, so it is not missing | A node's history is complete only since it last learned of a removal |
| The p99 stayed low while half of the requests failed | Only served requests are recorded | The titles say so, and a note appears while a shard is unavailable or saturated |
| Cutover marks vanished | They shared 200 slots with other events, and only a former leader knew that a parent overlapped the selection | Splits have no limit, and are also selected by their keys and their descendants |
| `split list` and the recent splits were short while the system shard was down | The fallback to the shards' leaders looked like the whole list | Both say that the list is partial |
| An unavailable shard had 0 writes/s, 0 B and its old leader | Getters return zero | `unknown`, also for a leader that has no rates yet. The rankings say how many shards they cannot rank |
| The old plot stayed under a new heading | It was replaced only by a response | A selection clears it |
| A degraded shard said "serving", and hid its split | Both marks were outlines | The state says "degraded", and the marks differ |

The minor finds are fixed too: the zone of times, the selection after a reload, the heat map's focus, a checksum on truncated keys, the order of right-to-left keys, and arrow keys in the plots.

**Failures.** Most reach no replica, so the history at first had none. The node that a client has called now counts each attempt that ends as unknown, overloaded, unavailable or full, under its shard's keys, and a third plot shows them. Adding them to the p99 was rejected: a quick refusal would lower it. That costs a route lookup for each failed attempt, which was not timed. `TestLatencyHistoryCountsEachFailedRequestOnce` covers it. No node can count a request that never reached one.

**Tests.** `test/monitoring/dashboard_unknown_test.go`, and `TestBegunSplitCompletesWhileSystemShardIsDown`. The checksum and the order of right-to-left keys have none.

**Cost.** None on a served request's path. `split list` makes a second call, so an outage that ends between the two goes unmentioned. While a node is down and not removed, every line is dotted, even if that node led nothing.
