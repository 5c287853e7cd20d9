# LOSS-28: one clock that stepped ahead made holds of 1 s last an hour

**Found by** the model tester `outcomes`, on real processes whose clocks were at +40, 0 and -40 ms, while a follower's stepped an hour ahead.

**Cause.** After the first two replies, a round's result spans the leader's clock and the wrong one. Such an unfinished result was meant only to narrow known bounds. But the leader's correct clock lay just outside them, so the two contradicted each other, and the wide result replaced them. TTLs counted from its late end until the third reply came.

**Fix.** Only a finished round replaces the bounds. That costs nothing.

**Test.** `TestClockStepBesideUnequalCorrectClocksExtendsNoTTL` in `internal/shard/peers`. The earlier tests gave all correct clocks the same time.
