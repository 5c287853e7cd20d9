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

- **A prepare does not ask; its release does,** about the intents with lower versions. Whatever had committed when the transaction was sent is among those. Releases mostly arrive in that order, and no caller waits for them. A prepare asks only behind an intent of 500 ms, since an unavailable home would otherwise collect committed locks behind it.
- **A conflict does not ask.** It has no event.
- **A partition's waiters go in rounds:** queries, then one sorted batch. If each release waited for its predecessor's, a hot counter would get one release for each commit.
- **An expiry waits for the intents from before it.** No request exists that could ask, so an abandoned intent delays it until the sweeper aborts that, after 4 to 5 s. An earlier abort would also hit live transactions on slow links.
- **`CompleteBefore` stops at the shard's oldest intent.** A bound for each range would be tighter, but cohorts share one mark. The log does not say which intents were open at an index, so a replica remembers a mark each second for the watchers that lag. Responses without events follow log time as before.
- **Existing records wait for the intents from before the lease,** which writes may have passed.

## What it does not order

Two transactions whose calls overlap, and that share no key in the partition, come in the order of their prepares if both have committed
by the first release. If the one that prepared first then read the other's write in another partition, that is not their serial order.
Sorting by commit version would fix that case, but breaks real time unless every prepare asks too, and still misses a dependency
through a client. An exact order needs a step in each participant between the last lock and the commit, or locks on partitions.

While a home has no leader, writes wait in the watched partitions that hold its intents, and not only those of the locked keys.

## Checks

The simulation's watcher compares each partition's order, and each mark, with the calls' real times. A transaction counts as committed
from its answer, or from the first read of any of its writes. Without the fix, that fails 4 of 8 seeds of
`TestWatchOrdersTransactionsUnderRandomFaults`; with it, 120 of 120 pass. `TestSoleOwners` no longer scans after a transaction, which had hidden the bug, and checks every mark.

## Measured

`bench onsale --local-nodes 3 --freeze-automation --connections 16 --shard-size 16MiB --duration 8s`, in /dev/shm on reserved cores of a busy machine. The builds alternated. No run had a violation or a failed request.

| Further flags | Build | Write p50; p99 (ms) | Lag p99 (ms) | Servers' us a write |
|---|---|---|---|---|
| `--cores-per-node 2 --no-split --mix checkout --rate 6000 --watchers 1024` | before | 9.7, 9.3, 9.9; 17, 16, 30 | 8.5, 8.7, 10 | 288, 291, 328 |
| | after | 9.8, 9.7, 9.6; 25, 18, 20 | 11, 8.6, 11 | 318, 298, 328 |
| `--cores-per-node 2 --no-split --mix checkout-one-counter --rate 4000 --watchers 1` | before | 5.9, 5.9; 13, 12 | 4.3, 8.5 | 405, 426 |
| | after | 5.9, 3.5; 12, 11 | 7.7, 7.5 | 417, 531 |
