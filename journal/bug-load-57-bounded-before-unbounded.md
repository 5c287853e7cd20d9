# LOAD-57: a hot bounded increment before an unbounded one took about 210 checkouts a second (open for two hot partitions)

**Found by** a model's review of [LOSS-81](bug-loss-81-withheld-counters.md)'s fix, of which it is a cost. A second model weighed the options below, and built none.

**Cause.** `counters` is a list without gaps, and the unbounded increment's value is promised. So the bounded one before it needs an exact value too, and excludes the others for three commits.

| Option | Why not |
|---|---|
| Return an estimate in the gap, as v0.5.0 did | That is LOSS-81: two checkouts get one ticket number |
| Withhold the unbounded value too | A program of v0.5.0 that reads it would fail after its checkout has applied. Now it gets a clean rejection |
| Let a new client accept gaps | That is a new interface. It helps no existing program, and a new one can put the counter last |
| Overlap exact values | A value counts the earlier attempts, so each would have to wait for the decision of the one before. That saves one of three commits |
| Decide in the counter's partition, and let the home prepare | This would give exact values at thousands a second. But the result would be stored there, so the idempotency key and the write ID need a second lookup in the home, for repeats across the upgrade and for a key that is reused with another request. Backups, the archive, recovery reports and restores all find a decision by the home. It is the fix that is left to try |

**Fix.** A third model built the last option, without moving the result: [the counter's partition decides](home-of-a-counter.md). That order of increments went from 577 to all 3,000 offered checkouts a second (`TestHotCounterIsFastAndExactBesideOtherCounters`).

**What remains.** A transaction has one home, so a second hot partition is locked: 552 checkouts a second on tmpfs. Both counters' values must follow one order, which two logs cannot give without a lock. The alternatives are v0.5.0's wrong values, or a short list that makes its programs panic. `TestKnownBugSecondHotCounterRunsAlone` shows it.
