# The example's counter oversold after a recount or a restore (LOSS-77)

Found by the model testers `watch`, `archive` and `contracts`. Fixed by a model.

| How it showed | Cause | Fix |
|---|---|---|
| 120 of 100 tickets after a recount | A new watch also reports the holds that expired before it, which the recount had left out | The time of the recount is stored beside the cursor, and earlier expiries are ignored |
| 104 of 100 after a prefix restore | The restore brought back an old cursor, which replayed the expiries that it had undone | The example stops at a `delete_range`. That event follows those expiries, so it writes nothing until `CompleteBefore` has passed the time at which it read the cursor |
| 96 of 100 after a restore | A hold that has expired since is not restored, and has no second expiry | The same stop. The restore also counts such records |

An operator's recount by hand races with expiries, so the example does it (`-recount`). It starts a watch, scans the holds, takes a time after the scan, and counts those that expire later.
The write is conditional on the counter, so no hold can come between.

Not chosen: a second counter of held tickets, from which expired ones could be computed at any time without a cursor. Every program that takes or sells a hold would have to change.

Test: `TestSeatMapCountsNoHoldTwiceAfterRecountOrRestore`. Cost: none in the store.
