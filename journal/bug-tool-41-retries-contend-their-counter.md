# TOOL-41: the retries of one transaction contended its counter

**Found by** a model that reviewed the [commit deadlines](bug-hang-76-exact-reservations.md#from-12-s-to-15-s), after another had seen it in the simulation. The reviewer fixed it.

**How it showed.** Six nodes ran 200 checkouts a second, each with a bounded counter of its own. Their home lost its majority three times for 3 s. Of 4,864 applied checkouts, 333 had no value in `Counters`, although the manual withholds one only while transactions contend the key. Before the commit deadlines, 98 of 4,761 had none. No value was wrong.

**Cause.** The leader counted attempts. A retry is another attempt, often of another coordinator. Two that waited for the first one's reservation made the counter contended, and one joined that reservation once its home was silent.

**Fix.** The high half of an attempt's ID is a hash of the idempotency key or the write ID, so no format changes. Attempts of one transaction wait for each other's exact reservations, and count as one waiter. A collision only delays the sharing of a counter.

**Result.** Three runs of that load withheld no value.

**Limit.** A call without an idempotency key counts as another transaction once it takes a new write ID, as after a lock has refused it.

**Test.** `TestRetriesOfOneTransactionDoNotContendItsCounter`, which fails without the fix.

**Replaced.** Counters are [no longer contended or withheld](home-of-a-counter.md), so an attempt's ID is random again. The test stays.
