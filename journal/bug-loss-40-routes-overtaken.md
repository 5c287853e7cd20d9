# LOSS-40: a response without routes could overtake the one that had them

**Found by** the model testers of transfers and of the clients' record, by reading. It has not shown on real nodes: `transfers/raise-versions-during-splits.sh` passed before the fix.

**Symptom.** `RaiseVersions` and `GetLastVersion` take a response without routes as proof that their route is current. They could miss a new child of a split, which would then start no epoch of versions.

**Cause.** A stream sends a route once in each batch. It chose the response for that in one critical section, and queued it in another.

**Fix.** Both happen under one lock. Nodes of 729ebc2 keep the race.

**Test.** `TestFirstOfConcurrentResponsesKeepsItsRoutes`, which fails without the fix.

**Cost.** A response with routes is measured under the stream's lock, which it takes once instead of twice.
