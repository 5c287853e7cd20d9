# HANG-76: one unavailable home stopped a quiet counter

**Found by** a model's review of [LOSS-81](bug-loss-81-withheld-counters.md)'s fix, before its release. Half of 20 checkouts a second had their home in a shard that lost its majority. All checkouts of their counter were then rejected for as long as that lasted, also those whose shards were healthy. That showed in about half of the runs; in the others, the counter happened to be contended. v0.5.0 kept selling.

**Cause.** An uncontended bounded increment took an exclusive lock, for the sake of an exact value. Only its home can resolve that lock.

**Fix.** It takes a reservation again, marked `is_exact`. That excludes other increments until the attempt can no longer commit: its lifetime of 10 s, and 2 s for clocks. If it has committed by then, it precedes every later increment, so its value stays exact. The later ones are withheld. The bounds never depend on that time.

**Rejected.** Admitting others at once. The first attempt could commit after them, and read what they wrote, with a value that omits them.

**Test.** `TestExactIncrementExcludesOthersOnlyUntilItsDeadline`.

A release reads its counter again, as it did in v0.5.0. Before cluster version 4, the lock is exclusive.

## From 12 s to 1.5 s

The counter still paused for 12 s, which it did not in v0.5.0. A second model shortened the time for which the first attempt can commit.

- The prepare of an exact reservation sets a *commit deadline*, 1 s after its log time. The home aborts a commit unless its upper bound of the time precedes that. The attempt then starts again, so no value is withheld for a delay.
- That abort is logged. The upper bound can fall with a new leader, which would apply a duplicate of the commit after its locks were released.
- A commit that was evaluated in time can still take long to replicate, while the home serves reads without it. A client could see a later increment, and then miss this earlier transaction. Reads waited for entries older than 1.5 s; for these commits they wait from 0.3 s on.
- Others join 0.5 s after the deadline, and only once the home has left a resolution unanswered for 0.45 s. The first version lacked that condition. In the simulation, a restarted attempt then joined its own aborted one, and lost its value without any contention.
- The abort is kept only until the commit deadline. With the attempt's own, a coordinator's fast clock kept it for as long as its error.

| Option | Why not |
|---|---|
| Withhold the value of a late commit | A program without contention would lose its value in every failover |
| Shorten the lifetime of all attempts | An attempt that waits for locks, or runs on slow links, would never commit |
| Always set a deadline | In an overload, or while clocks are disputed, every attempt would run twice. So a late transaction starts again without one, and lasting lateness turns deadlines off in its coordinator for 10 s. A home that fails under such an attempt still pauses the counter for 12 s. At first one late commit sufficed, which every failover causes |
| No clock at all | Not possible. Without the home, only time can show that the first attempt will not commit after the others |

**Tests.** `TestUncontendedCounterOutlastsUnavailableHome`, `TestCommitAfterItsDeadlineGetsNewCounterValue`, `TestReadWaitsForCommitThatLaterIncrementHasPassed` and `TestCommitThatHasMissedItsDeadlineNeverApplies`.

**Cost.** A transaction with an exact reservation runs twice if its commit comes over 1 s after its prepare. The value of such a slow commit is exact only with a majority of correct clocks in both shards; before, the margin was 2 s. A leader that is frozen together with its clocks, while a second voter is down, can therefore return an inexact value after 1.5 s, and could after 12 s before. Confirming the time for each such commit would close that, at one more round trip for most checkouts. It was not built.

## Counters no longer need a deadline

A third model removed exact reservations: [the counter's partition decides](home-of-a-counter.md), so no other shard holds a lock on it. The commit deadline remains for [watched partitions](bug-hang-65-postponed-events.md).

A restarted transaction had no deadline, although one failover is enough to restart it. It now gets a new one. Only a second late commit, of an attempt that began after the first, turns its coordinator's deadlines off. A write behind such a transaction, whose home then failed, waited over 12 s, and now waits under 2 s (`TestRestartedTransactionHasCommitDeadline`). On links that are always slow, the first transaction of each 10 s now runs three times, not twice.

**What remains.** While commits keep taking over 1 s, they need longer deadlines or none, and a watched partition waits for those (`TestKnownBugHomeOfSlowCommitsHoldsWatchedPartition`). A write can pass an intent only once that can no longer commit after it. So a wait of 2 s and a commit of over 1.5 s exclude each other, unless the watch may contradict the serial order.
