# LOSS-106: the clocks of a transaction's home set the TTLs of a healthy shard

**Found by** a tester (a model), on real processes, before the release of [LOSS-56](bug-loss-56-ttl-from-commit.md)'s fix, which caused it.

**How it showed.** A seat's shard had correct clocks. With two of the home's three clocks 8 s behind, a hold of 10 s was gone after 2.3 s. With one an hour ahead and one voter down, it lasted an hour longer.

**Cause.** A release took the TTL base of the commit unchecked.

**Fix.** A shard takes another's TTL base only if its own clocks can explain it.

- An intent stores the TTL base of its prepare. The release takes no earlier one.
- If the commit's base is over 200 ms ahead of the release's own, that replaces it. Such a release first confirms the time, since a leader that was frozen sees the same.
- The home takes the latest base of the prepares, unless that is over 200 ms ahead of its own. Without this, two correct clocks could make the seats of one hold expire 200 ms apart.
- A backup has no release. It takes the prepare as the lower bound, and the attempt's deadline as the upper.

The result of an idempotency key that a release stores has the same bounds.

**Limit.** A participant cannot know when a home with wrong clocks committed. Its record then lives for its TTL from some time between the prepare and the release, or in a backup up to 11 s longer.

**Tests.** `TestClocksOfHomeDoNotSetTTLInHealthyShard` fails without the fix. `TestTTLsOfTransactionAreEqualBetweenCorrectClocks` guards the third rule. In the tester's script, both holds now lasted 10.3 s.

**Cost.** Nine bytes in an intent with a TTL.
