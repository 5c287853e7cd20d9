# HANG-88: many abandoned locks delayed a request for 3 s

**Found by** a tester (a model), on real processes. A coordinator of 5,000 checkouts a second was killed, on links of 40 ms. A get of their counter took 2.8 to 3.4 s, against the promised 2.

**Cause.** A failure names at most 64 lock holders. Each such batch took two commits to resolve, one after another.

**Fix.** That counter [no longer has locks](home-of-a-counter.md), so the tester's get now took 42 ms. But a key that every checkout reads has as many shared locks. So when the first of a full batch is due, the leader resolves every intent of its shard that is a second old.

**Rejected.** Naming all holders. Each waiting request would hold the whole list.

**Test.** `TestManyAbandonedLocksDelayRequestBriefly` has 1,000 shared locks, and took 2.8 s without the fix.

**Cost.** Beside 64 overdue locks, a transaction that has held its own for a second restarts even if it blocks nobody.
