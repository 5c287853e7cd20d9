# HANG-50: a committed transaction could never be released

**Found by** the model tester `transactions`. Ten bounded increments of counters that were zero-padded to 1 MiB each applied, and their keys then stayed locked through restarts.

**Cause.** The prepare took some values from the overlay, which the limit of 8 MiB does not count. The release fetched all ten, was truncated at that limit, and was refused as stale each time.

**Fix.** A release's fetch trims each counter to its digits, so it cannot reach the limit. That also frees the transactions that v0.5.0 has left stuck, as soon as their leader runs this release. A prepare reserves only a counter of at most 20 bytes, so new releases never read large rows.

**Other refusals of a release.** A nearly full disk is HANG-51. The order of a watched partition is WATCH-4.

**Tests.** `TestPaddedCountersInOverlayAreNotReserved` and `TestReservationsOfPaddedCountersFromRelease1AreReleased`.

**Cost.** The first increment of a padded counter takes an exclusive lock.
