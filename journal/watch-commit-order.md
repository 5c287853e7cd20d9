# The order of transactions in a watch (WATCH-3)

## Problem

A watch reads the log, and a participant logs a transaction's writes at its release, after the commit and the answer. So a later
write to another key of the partition could come first, and `CompleteBefore` could pass an acknowledged transaction. A reserved
counter could show a later increment without an earlier one. The window is milliseconds, or 2 s once the coordinator has died.

Only the home knows whether an intent has committed. While it cannot be asked, something must wait: the answer, the later write, or its event.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| The feed orders a transaction at its prepare, and holds back later events | Writes pay nothing. But a split puts the prepare and the release in different logs, so the hub must reorder, and a cursor needs two indexes. Reserved increments are stored in the order of their releases, so the feed would have to invent values. Existing records would include held-back writes. And a transaction that waits for a lock would precede the one that it waits for |
| The coordinator answers after the watched participants' releases | The least code, and one more commit for each watched transaction. But the home's part is readable before the answer: whoever sees the order and then writes to the section is still reported first. A replay would have to wait too |
| An intent locks its whole watched partition | Exact, but a watched section or counter would take 100 transactions a second |
| Every write and prepare waits for the intents that it finds | Two prepares can wait for each other, and an abandoned intent stops its partition for a second |
| **A write asks the homes of the intents that it finds** | Chosen. The log is then in commit order, so cursors, splits, merges and existing records need nothing |

## The design

In a watched partition, a write may not pass an intent that existed when it arrived, unless the home has since said that it is undecided.
Its node releases a committed one first. A query neither waits nor aborts, so it closes no cycle.

- **A prepare does not ask; its release does,** about the intents with lower versions. Whatever had committed when the transaction was sent is among those. Releases mostly arrive in that order, and no caller waits for them. A prepare asks only behind an intent of 10 s, since an unavailable home would otherwise collect committed locks behind it.
- **An intent whose prepare was still unanswered holds nothing back.** It cannot have committed.
- **A conflict does not ask.** It has no event.
- **A partition's waiters go in rounds:** queries, then one sorted batch. If each release waited for its predecessor's, a hot counter would get one release for each commit.
- **An expiry waits for the intents from before it.** No request exists that could ask, so an abandoned intent delays it until the sweeper aborts that, after 4 to 5 s. An earlier abort would also hit live transactions on slow links.
- **`CompleteBefore` stops at the shard's oldest intent.** A bound for each range would be tighter, but cohorts share one mark. The log does not say which intents were open at an index, so a replica remembers a mark each second for the watchers that lag. Responses without events follow log time as before.
- **Existing records wait for the intents from before the lease,** which writes may have passed.

## What it does not order

Two transactions whose calls overlap, and that share no key in the partition, can come in the order of their prepares if both have committed
by the first release. If the one that prepared first then read the other's write in another partition, that is not their serial order.
Sorting by commit version would fix that case, but breaks real time unless every prepare asks too, and still misses a dependency
through a client. An exact order needs a step in each participant between the last lock and the commit, or locks on partitions.

While a home had no leader, writes waited in the watched partitions that held its intents. Now [only their events do](bug-hang-65-postponed-events.md).

## Checks

The simulation's watcher compares each partition's order, and each mark, with the calls' real times. A transaction counts as committed
from its answer, or from the first read of any of its writes. Without the fix, that fails 4 of 8 seeds of
`TestWatchOrdersTransactionsUnderRandomFaults`; with it, 120 of 120 pass. `TestSoleOwners` no longer scans after a transaction, which had hidden the bug, and checks every mark.

## Measured

`bench onsale --local-nodes 3 --freeze-automation --connections 16 --shard-size 16MiB --duration 8s`, in /dev/shm on reserved cores of a busy machine. The builds alternated, and "after" is the first version, 1f18ef0a. No run had a violation or a failed request.

| Further flags | Build | Write p50; p99 (ms) | Lag p99 (ms) | Servers' us a write |
|---|---|---|---|---|
| `--cores-per-node 2 --no-split --mix checkout --rate 6000 --watchers 1024` | before | 9.7, 9.3, 9.9; 17, 16, 30 | 8.5, 8.7, 10 | 288, 291, 328 |
| | after | 9.8, 9.7, 9.6; 25, 18, 20 | 11, 8.6, 11 | 318, 298, 328 |
| `--cores-per-node 2 --no-split --mix checkout-one-counter --rate 4000 --watchers 1` | before | 5.9, 5.9; 13, 12 | 4.3, 8.5 | 405, 426 |
| | after | 5.9, 3.5; 12, 11 | 7.7, 7.5 | 417, 531 |
| `--cores-per-node 2 --watchers 1024`: 60,000 plain writes/s and a split | before | 6.2, 5.7, 5.4; 19, 16, 16 | 9.8, 6.9, 7.6 | 44, 47, 39 |
| | after | 4.2, 5.6, 4.5; 14, 18, 17 | 6.7, 9.2, 7.2 | 43, 45, 42 |
| `--cores-per-node 3 --no-split --mix checkout --rate 15000 --initial-parts 3 --surge-at 2s` | before | 21, 13, 11; 90, 54, 25 | | 362, 339, 346 |
| | after | 17, 11, 12; 94, 52, 23 | | 366, 335, 356 |
| The same with `--watchers 1024`, which saturates the cores | before | 111, 42, 32; 328, 246, 221 | 99, 80, 82 | 398, 407, 384 |
| | after | 118, 161, 377; 795, 1,024, 1,778 | 132, 176, 75 | 466, 498, 500 |
| `--cores-per-node 3 --no-split --mix checkout-one-counter --rate 9000 --watchers 1` | before | 11, 10, 8.7; 79, 51, 44 | 22, 21, 20 | 313, 282, 297 |
| | after, which applied only 5,700 to 6,200/s | 1,999, 1,597, 1,368; 3,441, 2,589, 2,654 | 109, 79, 66 | 412, 378, 398 |

The last two cases ran again with the changes below, at 34dbf8b5, while the machine was less busy:

| Case | Build | Write p50; p99 (ms) | Lag p99 (ms) | Servers' us a write |
|---|---|---|---|---|
| 15,000 watched checkouts/s | before | 16, 13; 70, 54 | 29, 15 | 400, 396 |
| | first version | 15, 14; 44, 60 | 24, 21 | 418, 408 |
| | 34dbf8b5 | 13, 15; 33, 39 | 17, 20 | 402, 413 |
| 9,000/s on one watched counter | before | 7.8, 7.6; 21, 22 | 12, 11 | 339, 301 |
| | 34dbf8b5, one run, all served | 59; 125 | 23 | 288 |

30,000 checkouts/s need eight cores a node, and have not been run again.

## A watched hot counter (WATCH-4)

`bench onsale --local-nodes 3 --freeze-automation --connections 16 --mix checkout-one-counter --rate 1500 --base-rate 500 --initial-parts 3 --watchers 1 --shard-size 16MiB --duration 22s --split-at 5s --faults kill-leader,pause` on crowded cores lost most of its goodput. The simulation counted the steps:

| Change | Evidence | Gain |
|---|---|---|
| Unanswered prepares hold nothing back, and a round remembers the last one's releases, since responses precede the apply | 3,000 overlapping increments | queries 2,770 to 219; waits 2,967 to 2,653 |
| A round does not wait for the last one's responses, which can hang at a former leader | the same | waits 2,513; queries 541 |
| All those; an undecided answer also serves the releases of the intents before it; and a prepare asks behind an intent of 10 s, not 500 ms, because it leaves its coordinator's window when it waits | 9,000 increments, with a coordinator killed | steps 85,000 to 48,000; unwatched, 36,000 |

That did not end the collapse. Side by side on crowded cores, the build before applied 1,469 and 819/s, and this one 382 and 197; at 1,200/s, 1,187 and 1,188 against 642 and 1,189.
Unwatched, both builds collapse too once the cores are crowded enough. In a collapse, waits for the order and queries were about a tenth of the steps, and almost no write waited twice.
Most steps were prepares that waited for locks, and their checks. So the likely cause is that a release which waits holds its locks for two more commits,
and contention then feeds itself. Raising the limit of 1,024 reservations to 8,192 changed nothing. Not tried: putting a release into a running round
without its failed evaluation, and keeping the prepares that wait for a reservation inside the coordinator's window.

### Two causes that outlast the fault

The simulation has no CPU limit, so slow links stood in for slow commits: checkouts through three nodes on one counter, and the homes' leader paused for 1 s.
The figures are from one seed, 2 s and more after the pause.
Both fixes were applied later, with the whole simulation. With the first, a reservation lasted 127 to 138 ms from 2.5 s after the pause on, in four seeds.
Without it, two of them stayed at 190 to 225 ms (`TestWatchedCounterRecoversFromPauseOfHomes`). The second was not measured again.

| Cause | Load | Before | After |
|---|---|---|---|
| **Failed rounds sustained themselves.** A round took the last one's releases as applied. After one failure it failed behind them, and the next relied on it in turn. With the fix, a round after a failure repeats the releases in flight | 1,500/s, links of 10 ms | 1,900 repeated waits a second; at most 330 to 450 reservations | none; 215 to 240 |
| **The limit of 1,024 reservations.** The next increment waits as an exclusive write does and claims the key, so later prepares wait too, outside their windows, and check their homes. Unwatched, that ended within 3 s. Watched, it lasted to the end of the run, also with the first fix. The fix raises it to 4,096 | 4,000/s, links of 15 ms | median 460 to 520 ms; 11,000 prepares from coordinators, 10,000 from the lock waiter and 12,000 checks a second | 137 ms; 8,000 prepares and no checks |

Real processes, with the command above, side by side at load averages of 100 to 200, applied these checkouts a second.
Runs in which every build served all of the load are left out (3 of 6).

| Before | First fix | First fix and a limit of 8,192 |
|---|---|---|
| 359, 143, 552 | 613, 265, 697 | not run, not run, 639 |

So the first fix helps, the limit shows no gain there, and starved cores still collapse. The higher limit makes `CanReserve` scan more, but an unwatched
overload of 20,000/s applied 2,679 and 7,311/s before, and 2,446 and 7,364/s after. The median at 9,000/s has not been measured again on quiet cores.

Without any fault, a reservation still lasted 112 ms watched and 84 ms unwatched on links of 10 ms. Most releases waited, since each failed behind one that waited.
Starting the next round within the same batch did not reduce the repeated waits (15 to 40% of releases at 4,000/s), and was dropped.

### The leader keeps a failed release

A later model ended that chain in the evaluator. It keeps a release that has failed for the order, with its counters, and applies it directly after the release that it waited for.
The node still repeats it, so nothing depends on that memory. A reservation now lasts 83.7 ms watched and 83.6 ms unwatched (`TestWatchedCounterHoldsReservationsNoLonger`).

`bench onsale --local-nodes 3 --freeze-automation --connections 16 --shard-size 16MiB --duration 6s --no-split`, on tmpfs and eight reserved cores, alternating.
"Before" is dfe8f7e1. "After" also has the fixes of HANG-65 and HANG-76, and unrelated changes. No request failed, and no run had a violation.

| Further flags | Build | Applied a second | Write p50; p99 (ms) | Servers' us a write |
|---|---|---|---|---|
| `--mix checkout --rate 6000` | before | all | 10.8, 9.3, 8.8; 21, 16, 22 | 563, 437, 487 |
| | after | all | 10.0, 10.6, 9.5; 19, 19, 17 | 528, 412, 397 |
| The same with `--watchers 1024` | before | all | 11.3, 10.6, 9.9; 38, 21, 20 | 496, 509, 506 |
| | after | all | 11.0, 10.2, 9.9; 20, 19, 24 | 447, 502, 490 |
| `--mix checkout-one-counter --rate 9000 --watchers 1` | before | 7,694, 8,636, 7,842 | 422, 179, 414; 631, 253, 602 | 384, 304, 472 |
| | after | 8,895, 8,881, 8,093 | 7.4, 9.6, 285; 182, 215, 463 | 305, 398, 376 |

Starved cores still collapse. With this section's first command at 2,500/s for 20 s, three clusters side by side on six crowded cores applied 415, 483 and 389/s before, 241, 606 and 899/s after, and 1,489, 1,190 and 1,533/s after without a watcher.

### Attempts that expired at the head of the queue

A later model counted each leader's steps during a collapse. Waits for the order and queries were again a tenth of them. But up to two thirds of the applied prepares were released as aborted, watched or not. Their transactions had waited in the coordinator's window, and had just expired when their prepares answered. Such an attempt now commits if its caller waits for as long again as it has taken (`TestPreparedAttemptCommitsWhileItsCallerHasTime`).

This section's first command at 3,500/s for 20 s, with each cluster and its driver on one core, and three side by side. It offers about 64,000 checkouts, and these applied:

| Build | Without a watcher | With one |
|---|---|---|
| 74ba1b09 | 26,251, 38,587, 39,635 | 6,187, 9,388, 11,139 |
| [The counter as the home](home-of-a-counter.md) | 44,179, 45,004, 57,999 | 11,297, 24,285, 29,045 |
| And this change | 58,315, 58,603, 60,312 | 13,098, 20,873, 32,721 |

So this change helps without a watcher, and shows no gain with one. There, 272 to 6,384 writes ended as unknown, against 439 to 4,388. At 2,500/s, the counter as the home was worse with a watcher: 23,489, 25,205 and 27,853 against 28,787, 29,704 and 33,129, while both served all 46,000 without one.

WATCH-4 stays open, although the counter has no locks any more. The watched section's seats do, and the watcher's process shares the core. Commits that had missed their deadline were up to a fifth of all in the collapse. What tips it was not found.

A dead coordinator's intents made every later release ask their homes until the sweeper came, after 4 to 5 s. A query that finds a settled intent undecided now aborts it, from 1.5 s on
(`TestWriteRemovesAbandonedIntentOfWatchedPartitionOnceItHasSettled`).
