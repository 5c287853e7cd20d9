# LOSS-101: a watch began without a hold that never expired

Found by a model tester of the core, by reading. Fixed by a model.

**Symptom.** With no fault, transactions across partitions extended holds just before their expiry while watches started. 39 to 160 of 1,020 to 1,904 watches began without such a hold.

**Cause.** A start waits only for the write intents up to its barrier ([LOSS-57](bug-loss-57-start-after-intents.md)), and then reads rows without locks. A later intent's record was dropped as expired, although a locked record does not expire. The start knew that rule only for shared locks, which carry their record's expiry.

**Fix.** The scan of a start reports each stored record that it omits as expired. If a lock would block a read of that key, the start waits for it. That replaces the special case of shared locks, and changes no format.

**Rejected on paper.** Reporting the locked record as existing needs no wait. But a lock taken while the lease had lapsed can cover a record that readers have already seen as absent.

**Test.** `TestWatchStartWaitsForLaterWriteOfExpiringRecord` fails without it. The tester's script now finds no omission in 2,095 watches, beside 4,939 extensions.

**Cost.** A copy-on-write clone of the lock table for each page, and a second read of a page that met such a record.
