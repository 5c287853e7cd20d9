# A counter's partition decides its transaction

A model did this design and these runs. It replaces the withheld values of [LOSS-81](bug-loss-81-withheld-counters.md) and the exact reservations of [HANG-76](bug-hang-76-exact-reservations.md).

## Problem

A bounded counter outside the home was to be exact, take thousands of checkouts a second, and outlast another shard's outage. Each earlier fix gave up one of those, or something else:

| Symptom | How it was known |
|---|---|
| A contended counter's value was withheld, so a v0.5.0 program that indexes `Counters` panicked after its order had committed | A tester (a model) ran one: `index out of range [0] with length 0`, with four concurrent checkouts |
| The value of a slow commit was exact only with correct clocks | `TestCounterValueIsExactBesideWrongClocks` got 1 where the serial order gives 2 |
| A bounded increment before an unbounded one took 210 checkouts a second | [LOAD-57](bug-load-57-bounded-before-unbounded.md) |
| A silent home paused the counter for 1.5 or 12 s, and a watched counter collapsed under load | HANG-76, WATCH-4 |

They have one cause. The counter is evaluated before the decision, which another shard makes. Its value then depends on undecided attempts, and only that shard, or a clock, can say when they have ended.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A request says that it accepts withheld values, and any other takes an exclusive lock | Every existing program with a hot counter would fall to 200 checkouts a second, also one that never reads the value |
| Keep the list's length, with a sentinel or v0.5.0's estimate | An old program takes that for a ticket number |
| Confirm the time for each commit with a deadline | It still needs correct clocks, and adds a round trip |
| Ask the counter after the commit whether another increment has passed | A third commit for every checkout. A replay could not ask, and the value would be withheld again |
| Return the value that the release stores | Unique, but in no serial order, and later than the stored result |
| The counter's partition decides and stores the result. The first partition stores a pointer to it at its prepare | The pointer outlives an attempt that was rejected, so its idempotency key could not be used for other seats. Plain writes with that key would have to follow it |
| **The counter's partition decides. The first partition locks the result, and its release stores it** | After the release, the stored state is what it always was. So retries across the upgrade, restores and the scope of an idempotency key need no second lookup |

## The design

- **The home is chosen for each attempt,** by the coordinator. It counts the recent uses of the bounded increments' keys, and of the keys written in the first partition, and takes the most frequent. So the limit of an account beside a counter of general admission works in either order, and so does a hot key as the first operation. No result depends on the choice.
- **The first partition's prepare takes a result lock** on the write ID and the idempotency key. Any other write that could store a result under them waits, as for a key. If a result exists, the coordinator sends a failed commit there, which replays it; a replay therefore never locks the counter.
- **The decision holds the counters and records,** so whoever releases the first partition can store them. A backup and an archive's replay add the rows of committed, unreleased result locks, as they add records.
- **The home's commit has a write ID derived from the caller's.** A gateway can then repeat it through a failover, and the caller's deadline still settles an unknown write. The caller's own ID would collide when both partitions share a shard. Attempts shared that ID, which tore transactions, so [it is now the coordinator's](bug-loss-114-attempts-share-write-id.md).
- **A conflict is still logged in the first partition,** since only there is it final for all attempts. If the home has an earlier operation, it is checked first.
- Reservations remain only below cluster version 4, exactly as in v0.5.0.

## Measured

Three nodes and the driver share three cores of a busy machine, on tmpfs. "Before" is 74ba1b09.

A program built with v0.5.0's client sent checkouts with idempotency keys for 5 s, with a timeout of 2 s. One run each:

| Increments, and offered rate | v0.5.0 | Before | After |
|---|---|---|---|
| One hot counter, 3,000/s | 2,998/s | 2,996/s; 14,999 of 15,000 lists short | 2,997/s |
| Then an unbounded one of the account | 2,996/s | 577/s; 11,227 failed | 2,996/s |
| After a bounded one of the account | 2,995/s | 2,997/s; 14,997 short | 2,996/s |
| Two hot counters in two partitions, 600/s | 600/s, p50 1.5 ms | 600/s; 2,980 short | **552/s, p50 189 ms** |

After the change, no list was short and no value repeated.

`bench onsale --local-nodes 3 --freeze-automation --connections 16 --shard-size 16MiB --duration 6s --no-split --base-rate 500`, alternating. No request failed, and no run had a violation.

| Further flags | Build | Write p50; p99 (ms) | Servers' us a write |
|---|---|---|---|
| `--mix checkout --rate 3000` | before | 9.3, 5.9, 6.8; 97, 13, 14 | 481, 358, 302 |
| | after | 7.9, 7.5, 7.2; 36, 14, 14 | 422, 254, 279 |
| `--mix checkout --rate 2500 --watchers 1024` | before | 6.3, 7.6, 6.5; 14, 16, 14 | 442, 420, 392 |
| | after | 8.3, 7.0, 6.5; 16, 14, 14 | 462, 346, 369 |
| `--mix checkout-one-counter --rate 4000 --watchers 1` | before | 4.4, 1,036, 6.8; 13, 1,417, 45 | 358, 480, 393 |
| | after | 4.9, 5.9, 5.2; 11, 63, 13 | 325, 389, 312 |

## What failed

The first version stored a release's result as that of a plain write, whose short form for one counter has no records. A retry with only a write ID then lost its gets. The whole simulation passed, since its markers add a second counter. A tester's history checker on real processes found it in its first run; `TestRetryWithWriteIDReturnsFirstResultFromAnyHome` now does. With that fixed, and with no withheld value allowed, two histories under faults, of 115,000 operations, had no violation.

Another model's review found four more, by reading:

| Flaw | Fix | Test, which fails without it |
|---|---|---|
| A release stored nothing for a write that its client had acknowledged. The session could then end before that write's deadline, and a delayed attempt with another home apply again | The release extends the session | `TestDelayedAttemptIsRefusedAfterEarlyAcknowledgement` |
| Decisions with large results could fill the home's table while the first shard was down, and so stop all its transactions | They get half of it | `TestLargeResultsLeaveHomeRoomForOtherTransactions` |
| The retry of a conflict did not bring the other partition's record, which the first may not have kept, and so ended as *unknown* | A stored result counts as the last failure | `TestRetryReturnsLargeConflictOfAnyPartition` |
| A capture without room for one result made the whole backup lack idempotency keys | Only that key is rejected | `TestBackupWithoutLockedResultRejectsOnlyItsKey` |

## Costs

- **Two hot counters in different partitions cannot both be fast** (LOAD-57, open). One of them is locked. Exact values for both need one order for both, which is one log.
- The first partition's keys are locked for two commits, where the counter was reserved before. A conflict of the counter takes three commits, not two.
- A checkout with a write ID has a result in two retry tables. The records of its gets are logged in the decision too, though [overlapping decisions now share a value](bug-load-63-decisions-copy-records.md).
- The counter's shard has a session for each client and first shard. With the callers' deadlines of 100 s, the reviewer saw 53% of 3,000 one-off write IDs a second refused. It now has one for each coordinator (`TestHomeKeepsOneResultOfManyCallers`).
- A recovered home may have lost a commit that other partitions have applied. At first it therefore rejected every checkout with an idempotency key for 10 minutes, as the reviewer showed. It now marks the abort of each attempt from before its recovery, and the first partition rejects only that key (`TestRecoveredHomeRejectsOnlyKeysOfUnfinishedAttempts`). That included attempts of the next 10 s, until each [named its home's recovery epoch](bug-hang-94-recovered-home-rejects-new-keys.md).
- While the first partition's shard is down, the decisions that were in flight keep their records. If those fill half of the home's table, it refuses checkouts that read over 1 KiB, now for 2 s.
- One node's reply to a capture holds about 1 MiB of results. Beyond that, the restored cluster rejects the retry of such a checkout as `REASON_RESULTS_MISSING`.
- If the first partition's retry table is half full, an attempt that has read over 1 KiB starts again with that partition as its home, which can check the room. It then locks the counter. [Read rows](bug-hang-85-burst-of-gets-deadlocks.md) have since removed that case.

## Tests

The simulation's checker now orders counters like any other key, and compares every returned value with that order; it had left them out. `TestTransactionSurvivesFaultAtEachStep` runs each fault with both kinds of home.
See also `TestCounterValueIsExactBesideWrongClocks`, `TestHotCounterIsFastAndExactBesideOtherCounters`, `TestIdempotencyKeyIsLockedUntilRelease`, `TestRetryWaitsForResultOfCommittedAttempt`, `TestWriteDeadlineHoldsInHomeOfCounter`, `TestStateHasResultOfCommittedIntent` and `TestHomeIsPartitionOfMostFrequentKey`.
