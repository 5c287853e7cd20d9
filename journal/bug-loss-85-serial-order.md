# A watch's order can contradict the serial order of two overlapping transactions (LOSS-85, open)

Listed from [watch-commit-order.md](watch-commit-order.md) by a model's review. A model reproduced it, built one fix, and withdrew it.

## Reproduction

`TestKnownBugWatchContradictsSerialOrder`. A prepares a seat in a watched section, and B then prepares another. B commits. A commits on the condition that B's other
record exists. The section releases them in the order of their prepares, so the watch shows A without B, until the next event.

It needs two transactions whose calls overlap, and that share no key in the partition. No event is lost or repeated, and each key's events are right.

## Why no cheap fix exists

A transaction takes its place in the serial order at its home's commit, which locks nothing beforehand. Let A and B have different homes, and both be prepared in the partition.
In one run, B commits, its caller writes a key of A's home, and A's commit reads that. In the mirror run, A and B change roles. The partition can receive
the same messages in both, since versions of different shards are unrelated, and clocks are not exact to one commit. The runs need opposite orders.

So an exact order needs one of three things:

| Option | Result |
|---|---|
| A and B are never undecided in the partition together: one write intent at a time | Built, in the commit "Try one write intent at a time in a watched partition". The test passes. See the table below |
| The home locks too, and a step in the partition fixes the order before anything is readable | Not built. It would also end HANG-65 and WATCH-4, since nothing could have committed behind the partition's back. But a home's keys would then stay locked for two or three commits, so a hot counter in the home, which is the only exact one, would take about 100 checkouts a second whenever any seat is watched |
| A commit waits until the clocks' error has passed | Not built. It adds 200 ms to each transaction, with its locks held |

Sorting by commit version or hybrid time fixes this test, but not a dependency through two clients. It also lets a wrong clock, or a shard with higher versions,
put a transaction before one that was acknowledged before it was sent, which holds exactly today.

## Measured

`bench onsale --local-nodes 3 --freeze-automation --connections 16 --shard-size 16MiB --duration 8s --no-split --base-rate 500`, on tmpfs and four cores of a shared machine. The builds alternated.

| Further flags | Build | Applied a second | Failed | Write p50; p99 (ms) | Lag p99 (ms) | Servers' us a write |
|---|---|---|---|---|---|---|
| `--mix checkout --rate 2500 --watchers 1024` | v0.5.0 | 2,499, 2,491, 2,496 | 0 | 7.9, 9.3, 9.4; 19, 68, 27 | 12, 31, 13 | 640, 595, 428 |
| | with the other fixes of watches | 2,494, 2,509, 2,493 | 0 | 10.8, 9.0, 9.7; 48, 32, 59 | 19, 12, 22 | 544, 581, 609 |
| | and one intent at a time | 2,501, 764, 669 | 0, 2,768, 3,006 | 8.8, 6,554, 7,700; 40, 10,027, 10,027 | 11, 65, 51 | 672, 3,297, 4,320 |
| `--mix checkout-one-counter --rate 2000 --watchers 1` | v0.5.0 | 2,010, 2,011, 2,009 | 0 | 3.2, 2.5, 2.7; 19, 10, 16 | 10, 8.8, 11 | 848, 1,158, 1,063 |
| | with the other fixes of watches | 2,008, 2,010, 2,009 | 0 | 4.0, 2.4, 2.8; 28, 10, 10 | 12, 4.4, 8.6 | 755, 1,129, 1,172 |
| | and one intent at a time | 42, 29, 38 | about 13,000 | 9,568; 10,027 | 20, 17, 17 | over 60,000 |

With that fix, any reader who opens a watch can stop the sale. That is worse than the bug, so it was undone.

## A second review

Another model looked for a fix that keeps thousands of checkouts a second on one watched counter. It found none, and built nothing.

| Idea | Why not |
|---|---|
| Force the serial order to be that of the prepares: B commits only once A has been decided | That is one intent at a time, with the wait moved to the commit. It takes at least a message between homes for each checkout, and two watched partitions with opposite orders deadlock |
| Ask the homes of later intents too, and send the transactions whose order is unknown in one response | An answer "undecided" orders B only after the commits that were known before the question. Each newly committed member needs another round about the rest, so the group never closes while checkouts overlap. The events within it would still be unordered |
| Order by hybrid time, which clients pass on | The order may also pass between two clients by other means, which only a wait for the clocks' error covers |

HANG-65 is not subject to that argument, and has been [fixed](bug-hang-65-postponed-events.md).

## A third review

The model that fixed HANG-65 checked whether its tools help, and built nothing. Postponed events can give a partition any order that its leader knows. The argument above is that it does not know.

| Idea | Why not |
|---|---|
| The commit deadline fixes the order | It orders only transactions whose prepares are 1.5 s apart. HANG-65's fix uses that, and so adds no case to this bug |
| Sort the committed intents that overlap by commit version, after each release has also asked about later intents | A version rises along every dependency inside the store, but it is no evidence of one. If A prepared first and has the higher version, it may have read B's write, or have been acknowledged before B was sent. The two need opposite orders |
| The home aborts a commit that has read anything newer than its prepare | Every checkout on a hot counter in the home would abort |

So an exact order costs one of three documented promises: thousands of checkouts a second on a watched counter, the same on a counter in the home, or a checkout in two commits without a wait for clocks.

## A second attempt: the home locks too

A fourth model built the second option of the first table, in the commit "Try an exact order in watches, with a lock in the home". An attempt with a watched partition also prepares its home. With all its locks held, it gives its watched intents new versions, and then commits. Releases follow those versions, as they do today.

That commit also has a checker, which adds each partition's order of events to the simulation's dependency graph. In 60 runs without faults, of about 80 contending transactions each, **11 contradicted the serial order before, and none after.** So the bug is not rare under contention, and the design is exact.

`bench onsale --local-nodes 3 --freeze-automation --connections 16 --shard-size 16MiB --duration 6s --no-split --base-rate 500 --rate 2500 --watchers 1024`, on tmpfs and three cores of a shared machine. The builds alternated.

| Further flags | Build | Applied a second | Failed | Write p50 (ms) | Servers' us a write |
|---|---|---|---|---|---|
| `--mix checkout` | unchanged | 2,503, 2,511, 2,489 | 0 | 8.0, 7.9, 8.5 | 458, 452, 476 |
| | exact | 2,492, 2,511, 2,441 | 0 | 9.0, 11.4, 19.1 | 623, 669, 783 |
| | new versions, but no lock in the home | 2,476, 2,513, 2,560 | 0 | 9.2, 9.3, 10.9 | 566, 565, 566 |
| `--mix checkout-one-counter --request-timeout 2s` | unchanged | 2,489, 2,477, 2,456 | 0 | 3.2, 3.2, 4.7 | 636, 644, 682 |
| | exact | **60, 56, 44** | about 11,800 | 1,600 | over 35,000 |
| | new versions, but no lock in the home | 2,516, 2,468, 1,923 | 0, 0, 2,068 | 7.3, 8.3, 13.2 | 640, 652, 734 |

The exact design costs a watched checkout 35 to 65% more CPU, which could be paid. But [a hot counter is in the home](home-of-a-counter.md), so any reader of a seat map would stop a sale of general admission. It was undone. Without the home's lock the order is not exact, since a commit can still read what a later intent's transaction wrote there.

**Left to try.** Neither was built.

- Lock the home only if none of its keys is frequent. That would leave the bug to transactions with a hot key, at the cost above for all other watched ones. The promise would then depend on a node's estimate.
- Let the home take one lock for a batch of commits, send their new versions in the batch's order, and then commit them all. That keeps the counter's rate, but takes four commits for each checkout. Reads of the counter wait for the batches, and an outage of one watched shard stalls it.
