# An established watch lacked an acknowledged transaction (LOSS-57)

Found by the model tester `watch`. Fixed by a model.

A participant stores its writes at the release, after the answer. A start read the rows without their locks, and waited only for intents from before the lease.
So 1,083 and 1,889 of 2,000 new watches began with a seat's previous value. Now 0 of 2,000 do.

## Fix

Every start, also without records, waits for the write intents that its range has once the read barrier and the lease are both there (`replica/watch_starts.go`).
That replaces the special case of the lease.

The replica holds the query only until the intent is 20 ms old. Then it answers `STATUS_LOCKED`, with the version through which the start waits, and its node resolves
the intents that are a second old, as for a read. The retry carries that version. With a new one each time, a partition whose locks always overlap would starve the start.

`TestWatchStartsAfterAcknowledgedTransaction` fails without it.

## Cost

A start takes the rest of its range's transactions, usually one commit, once for each page. While the home of such a lock has no majority, a watch of that range does not start; one without records used to.

## Found on the way

Two more ways in which existing records differed from a read:

- After an outage of 7 s, they held a record 4.7 s after its expiry, since log time had stood still. The auditor's checker showed it once its exemption for existing records was gone.
  A start now waits until log time is within 0.5 s of the read time (`TestWatchBeginsWithoutRecordThatExpiredDuringOutage`).
- They lacked a record that was due to expire under a transaction's condition, which no reader may see as absent. A start waits for such a lock (`TestWatchStartWaitsForLockOfExpiringRecord`; by reading).

A new leader chose whether to scan for TTLs before it had applied the entries of earlier terms. If those had the shard's first TTL, no watch got that expiry.
`TestWatchMarkWaitsForExpiry/new_leader` showed it.
