# CompleteBefore passed the expiry of a hold whose release was late (LOSS-93)

Found and fixed by a model that reviewed the fix of LOSS-75.

A transaction's TTLs count from its commit. If its coordinator pauses, the release can write a record that has already expired. The intent held `CompleteBefore` back
until then, but the expiry mark had gone on, and never fell. So the response with the put had a `CompleteBefore` beyond the expiry, whose event followed.
On three nodes that paused in turn, with TTLs of 100 ms, 1 of 966 expiries came 1.7 s behind an earlier `CompleteBefore`. Three runs with TTLs of 1 s had none.

The simulation's checker had exempted transactions, and records that were written after their expiry. It no longer does.

An entry's mark now also covers the records that the entry writes, and a replica uses the last entry's mark instead of the highest.
A watch's `CompleteBefore` still never falls. `TestWatchMarkWaitsForExpiryOfLateRelease` fails without the fix, which adds one comparison to each write with a TTL.
