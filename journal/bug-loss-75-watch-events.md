# A watch reported values that were never stored, and expiries late (LOSS-75)

Found by the model tester `watch`. Fixed by a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `incr +2, incr -4` on 10 gave the events 12 and 8, with one version | The home logged an effect for each mutation, and so did a load with a repeated key | `putRecord` defers the records of a request that repeats a key, and logs the last of each | `TestLogHasOnlyLastWriteOfEachKey` |
| No expiry came while checkouts tested that the key is absent | Any lock postponed it, also the shared ones from after the expiry | Only a lock that blocks readers does | `TestOnlyLockFromBeforeExpiryPostponesIt` |
| A sale that required an expiry preceded it | Only written keys were looked up | Tested keys are too | `TestWriteLogsExpiryThatItsConditionNeeds` |
| `CompleteBefore` passed that expiry | It was log time, and a timer logs expiries up to 100 ms later | Each entry of a watched shard has an expiry mark, which bounds it | `TestWatchMarkWaitsForExpiry`, and the simulation's checker of every watch |

## The expiry mark

Followers serve watches, and only the leader knows which expiries are pending, so the bound must be in the log. It is the earliest expiry in the
leader's index, its running fetch, and what a scan has yet to add. A postponed key keeps its real expiry there.

The mark is not in the stored state. A replica that has restarted reports no `CompleteBefore` until the next entry, which a watched shard has within 400 ms.
That spared changes to snapshots, splits and merges.

## Cost

Eight bytes in each entry of a watched shard, from cluster version 4 on. `CompleteBefore` stands still while a new leader, or a newly watched range, is scanned for TTLs.

A write that follows a plain get of an expired key can still precede that expiry's event. The get is not in the log, and the two keys' events do not depend on each other there.
