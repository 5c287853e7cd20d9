# HANG-52: slow locks starved plain requests

**Found by** the model testers `transactions` and `leads`. With fsyncs of 80 ms, or one participant down, every get of a shared counter failed after 9.5 s. Commits that waited for one stuck key also filled their coordinator's window, and delayed other events by 5 to 9 s.

**Cause.** A waiter aborted a holder only at an age of 1 s, but its claim held new prepares back for only 250 ms, so it always met a younger lock. Only a waiting prepare left its window.

**Fix.** A claim lasts as long as its call. After 1 s, a request without locks aborts every holder, and its claim holds back every prepare. A call has no claim while one of its blockers is 2 s old, so an unavailable home stops a partition's prepares only once. The leader's report that a step waits now reaches the coordinator, which takes the step out of its window after 50 ms.

Prepares and commits never become overdue. With a queue of over a second for one key, each would abort the attempt that has just got the lock. Wound-wait already orders them.

A lock's timeout now has `lock_timeout`, so neither clients nor credits slow the shard for it. If the resolution has lasted 1 s, it names the partition and the home's shard. After 3 s, requests are refused at once with a retry delay of 500 ms, so that they hold no memory, no locks elsewhere, and none of their client's room.

**Tests.** `TestSlowTransactionsStarveNoPlainRequest`, `TestLockOfUnavailableHomeDelaysOnlyItsKeys` and `TestLockTimeoutsDoNotLowerInFlightLimit`.

**Cost.** Prepares in a partition can wait up to 2 s behind a blocked read, in place of 250 ms. After a long outage of a home, a retry comes up to 1 s late.

## What failed: a long queue for one key

Without the 250 ms limit, a queue for one exclusive lock is served strictly in order, and an overload of it collapsed. These are single runs of `bench onsale --mix checkout-one-counter`, changed so that the counter takes an exclusive lock, on four cores of a shared machine. The figures are transactions a second.

| Version | 4,000/s offered, timeout of 2 s | 1,000/s | 1,000 callers |
|---|---|---|---|
| v0.5.0 | 119 | 81 | 146 |
| Claims last as long as their calls | 32 | | 151 |
| A lock's age counts from its prepare, not from its attempt's start | 33 | 69 | 169 |
| A prepare that gets an exclusive lock passes its claim to the next, so that the rest of the queue is not executed | 49 | 102 | 346 |
| **An attempt that has got its last lock commits, even just past its expiry** | 70 | 176 | |
| A prepare that times out passes its claim on too; not kept | 51 | 115 | |

The first guess, that the age aborted each new holder, explained little. The head of a standing queue has always just expired at its coordinator, which aborted it as soon as it had the lock. At 30 times the key's capacity, the result is still below v0.5.0's. Through one Go client, a review measured 228 against 187 at 4,000/s offered, in single runs. Refusing the prepares of a long queue that had under a quarter of their wait left gave 204, and was not kept. `TestStandingQueueForOneKeyKeepsCommitting` and `TestOnlyExclusiveLockPassesClaimsOn` cover the two changes.
