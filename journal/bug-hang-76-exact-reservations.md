# HANG-76: one unavailable home stopped a quiet counter

**Found by** a model's review of [LOSS-81](bug-loss-81-withheld-counters.md)'s fix, before its release. Half of 20 checkouts a second had their home in a shard that lost its majority. All checkouts of their counter were then rejected for as long as that lasted, also those whose shards were healthy. That showed in about half of the runs; in the others, the counter happened to be contended. v0.5.0 kept selling.

**Cause.** An uncontended bounded increment took an exclusive lock, for the sake of an exact value. Only its home can resolve that lock.

**Fix.** It takes a reservation again, marked `is_exact`. That excludes other increments until the attempt can no longer commit: its lifetime of 10 s, and 2 s for clocks. If it has committed by then, it precedes every later increment, so its value stays exact. The later ones are withheld. The bounds never depend on that time.

**Rejected.** Admitting others at once. The first attempt could commit after them, and read what they wrote, with a value that omits them.

**Test.** `TestExactIncrementExcludesOthersOnlyUntilItsDeadline`.

**Cost.** The counter still pauses for 12 s, which it did not in v0.5.0. A release reads its counter again, as it did there. Before cluster version 4, the lock is exclusive.
