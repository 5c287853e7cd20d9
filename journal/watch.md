# Watch

## Problem

Seat maps polled the hot leader, and nothing told a service that a hold had expired. A watch must have no gap through splits and moves, which relief causes exactly when a sale is watched most.

## Decisions

**A position is only a log index.** A child's log starts at its parent's cutover, so indexes rise along a lineage, and exactly one shard has the entry after a given index for a given key. A cursor needs no shard IDs, and a split needs no handover. Other stores lost events in that handover: a position off by one, a restart from the first position, a parent deleted before its consumers knew the children.

**Nodes poll; replicas do not push.** A reply names a range and an interval of indexes, and applies to any subscription that it covers. A push would have needed registration, flow control and a separate path for catching up. Here a slow watcher is unsubscribed, and reads the log later. The price is that polls are 1 to 10 ms apart on a busy shard. The log itself is thus the one subscription to applied entries, and the applier has no hook.

**The log stays behind when a replica goes.** Three ways to keep a cursor valid after a split or a move:

| Option | Result |
|---|---|
| Keep the frozen parent running | Not built. It keeps the parent's files, and does nothing for moves |
| Copy the log to the new replica | Not built. It adds gigabytes of traffic to a relief |
| The tombstone keeps its applied entries, and the cursor lists the nodes that had the shard | Chosen. It costs one field. A cursor is lost if all those nodes are removed or rebuilt. The entries later moved to [a log group of their own](bug-watch-1-returning-replicas.md) |

**Expiries are logged under a replicated lease.** Its ranges only grow, so one index, its start, tells whether a cursor has missed an expiry.

- A write to a watched range fetches the record that it replaces, and logs its expiry first. An index of all TTLs with their values would avoid that lookup, but a new leader could not write until it had built that, which would lengthen every cutover.
- Timeliness comes from an index of keys in buckets of 100 ms, which the leader fills by a scan. At 60,000 holds/s of 8 minutes it would have 29 million keys, so it forgets the latest when it is full, and scans again.

**Marks are entries.** A watched shard that is idle logs an empty entry every 400 ms. A follower that is cut off applies none.

**Polls are hedged.** A source that is dead, cut off or removed looks like an idle shard, so events stalled for 1.2 to 2.4 s after each move or failover. A poll that is unanswered for four times the usual duration, 10 to 100 ms, also goes to the other replicas, and the first to serve it becomes the source. The price is that an idle watched shard, or one whose replies take that long, is polled on every replica. Routes would have been a cheaper signal, but they may be stale. A probe without events would always beat a large reply on a slow link. Neither was built.

**Cursors last 15 minutes, not an hour.** A start replays the whole log ([log-retention.md](log-retention.md)), and an hour of a sale would be tens of GiB.

## What failed

- The flag of an expiry raised the limit of an effect's flags, from which the marker of compressed entries was derived. So the compressed entries of 7502f6a no longer decoded, nor could it read new ones. The simulation runs one binary, and did not notice. The marker is now a constant of its own.
- Events on a follower lagged by up to 200 ms on a quiet shard, because a leader withholds its commit index. It now sends that at once to followers that serve watches. The same lag remained after a split: the child's first renewal was dropped, because no leader was known yet.
- With one candidate node gone for good, a lost cursor is given up only after a timeout. The simulated client reconnected every 5 s of silence, which restarted that timeout for ever (2 of 120 random seeds). A client's silence timeout now doubles.
- Watchers shared the answer to a start whose range ended inside a partition. That divided the partition for the others, and their first mark was that of its later part, ahead of changes to the earlier one (1 of 400 further seeds). A shared start now ends between partitions, and a partition of several pages has no mark until it has caught up.

The simulation compares each watcher's events with the committed logs that it rebuilds from the network. Of 400 seeds with eight watchers each, none had a gap or a repeat. In 12, which all had a full or a lost disk, cursors were refused as too old. 150 seeds passed after the last fix.

## Measured

`go test ./test/data -run '^$' -bench Watchers -benchtime 1x -watched-rate R -watchers N`, which `bench onsale` has since replaced: 20 s of holds through a split. Three nodes, the writer and all watchers shared **three cores** of a busy machine, so these show that it works, not what it can do. Latency counts from a write's scheduled time. Each is one run, and no event was missed.

| Writes/s | Watchers | Write p50, p99 (ms) | Event p50, p99 (ms) | Nodes' cores |
|---|---|---|---|---|
| 10,000 | 0 | 3.0, 11 | | 1.78 |
| 10,000 | 1,000 | 4.0, 19 | 8.1, 24 | 1.82 |
| 60,000 | 0 | 4.4, 28 | | 1.71 |
| 60,000 | 1, of the whole sale | 4.4, 41 | 8.1, 48 | 1.74 |
| 2,000 | 10,000 | 12, 79 | 21, 111 | 2.00 |

10,000 watchers were established in 2.5 s. `watch --include-existing` printed 512,000 rows of 128 shards in 3.1 s.

### With the on-sale benchmark

`bench onsale --watchers` uses only the Go client. Every watcher must get every acknowledged put of its section, in version order, with a deletion or expiry before each put-if-absent, and must end equal to a final scan. A lost deletion that an unconditional put overwrites would escape it. Its first version reported 67 false gaps in the `checkout` mix: overlapping increments across partitions get a higher version than their response's, so those are not matched with acknowledgements.

Nodes, driver and watchers again shared three cores of a busy machine, with `--watchers 1024 --connections 16 --shard-size 16MiB --rate 10000 --duration 12s` and a split, unless noted. Lag counts from the acknowledgement. No run had a gap, a repeat or a wrong order. Ranges cover three runs, which alternated with those of the adjacent row.

| Run | Write p99 (ms) | Lag p50 (ms) | Lag p99 (ms) | Expiry lag p99 (ms) |
|---|---|---|---|---|
| No watchers (write p50 5.1-6.5) | 17-19 | | | |
| Watchers (write p50 10-12) | 36-47 | 4.7-5.0 | 20-26 | 203-209 |
| Leader killed, without hedging | 72-241 | 5.8-6.6 | 2,146-2,310 | 1,679-1,794 |
| Leader killed, with hedging | 43-185 | 4.3-4.6 | 19-46 | 193-330 |
| A child's replicas all move twice (3,000/s, 16 s, 9 nodes), without hedging | 47-97 | 4.5-5.9 | 1,409-1,810 | 1,327-1,884 |
| The same, with hedging | 57-170 | 3.7-4.3 | 66-78 | 232-301 |
| 10,000 watchers at 2,000/s | 218 | 11 | 111 | 326 |
| Leader killed, then paused for 3 s; splits into 4 | 373 | 4.1 | 2,605 | 2,916 |
| `mass-expiry`, copy cut into 8, without hedging | 168 | 4.5 | 86 | 729 |
| `checkout` at 1,500/s for 7 s, copy cut, leader killed | 161 | 14 | 59 | |
| 6 nodes, 64 MiB, 25 s: 6 automatic splits by size, 2 moves | 78 | 5.2 | 42 | 299 |
| 6 nodes, 20,000/s on disks of 6 MiB/s, 25 s: 2 automatic splits, 6 moves; 2,239 failed requests | 7,602 | 18 | 258 | 3,457 |
| 7 nodes, 60,000/s offered and 41,700 applied, 25 s, no split, without hedging; 1,787 failed requests | 10,224 | 52 | 1,036 | 1,352 |

### Many watchers

10,000 watchers at 60,000 writes/s get 900,000 events a second. With a gRPC call for each watch, receiving took 8.4 s of the driver's 23 s of CPU, and the calls' handlers and writer 3.2 s of a node's 7.8 s.

- `WatchMany` carries a client's watches of one node in one call. Each watch has its own window, which the call's flow control gave it before. Sharing one stream among a client's watches of equal ranges was not built: it would help this benchmark more than users.
- A feed keeps its subscriptions in key order, so those of one range share their selection. Its polls are 10 ms apart from 1,000 subscriptions on. Responses and cursors take fewer allocations. These were not measured apart.

`bench onsale --connections 16 --shard-size 16MiB --duration 8s --watchers 10000`, in /dev/shm on a busy machine. Nodes and driver share the cores. No run had a violation.

| Cores | Run | Write p50; p99 (ms) | Lag p50; p99 (ms) |
|---|---|---|---|
| 8 | No watchers | 6.1; 10 | |
| 8 | A call for each watch | 69; 1,028 | 79; 594 |
| 8 | `WatchMany` alone | 56; 438 | 78; 457 |
| 14 | No watchers | 5.9; 11 | |
| 14 | All changes | 9.9; 41 | 14; 50 |
| 18 | 4 nodes, each child moves once, no watchers (3 runs) | 4.9-5.1; 9.5-10.3 | |
| 18 | The same with watchers | 7.8-8.7; 29-38 | 11-12; 72-96 |
| 18 | `--watchers 1`, the whole sale, no moves | 5.0; 10 | 3.2; 7.0 |

`WatchMany` alone gained less than expected: the driver's CPU fell from 61 to 47 us a request, and the servers' from 88 to 82. The watchers share the writers' process, whose p99 send delay rose from 1.4 to 11-16 ms, so part of the write latency is the driver's.

### Watchers in a process of their own

`bench onsale --freeze-automation --connections 16 --shard-size 16MiB --duration 10s --watchers 10000`, in /dev/shm on 18 cores of a busy machine, with CPU profiles on. No run had a violation. Figures in parentheses are without watchers. The layouts differ, so the rows do not compare directly.

| Delivery | Nodes x cores; watchers' cores; `--moves` | Write p99 (ms) | Lag p99 (ms) | Servers' us a write |
|---|---|---|---|---|
| As above | 4 x 3; 3; 3 | 26, 23 (11, 10) | 182, 141 | 108, 110 (53, 48) |
| Prototype 1 | 4 x 2; 5; 3 | 96, 48 (20) | 73, 54 | 63, 65 (36) |
| Prototype 2 | 3 x 3; 5; 0 | 12.5, 19.7 (11.5) | 41, 52 | 61, 65 (46) |

So the write p99 doubles even without watchers in the writers' process. The nodes' cost is that of visits to watchers, probably cache misses: prototype 1 still spent 1.7 us on each of 350,000 responses a second, and the watchers' process 9 us, a quarter of it in the checker.

- Prototype 1: subscriptions at one index share it, events are encoded once, a client's watches share a node, and a busy feed hedges after 10 ms.
- Prototype 2: watchers of equal requests also share one encoded response, which is appended to their calls without a visit to them.

`go run . --watchers 1000 --etcd-rate 2000 --splitkv-rate 2000 --repeats 1 --duration 3s --preload-bytes 4000000 --connections 16` in `bench/peers`, once on shared cores in /dev/shm, gave etcd a lag of 0.09 ms at p50 and 0.9 ms at p99, and splitkv 3.3 and 6.3 ms, which matches its interval between polls of 5 ms.

### One response for all watchers of a range

Both prototypes are now the implementation. The simulation's watchers had each had a call of their own, so none had used a cohort's allowance or a batch; half of those in the random tests now share one call to each node. 32 further seeds passed. The TypeScript client would have read a batch's omitted response as an empty one, and lost its events and its cursor. A review found that before the merge, and it has a test.

The runs below are in /dev/shm on reserved cores, and none had a violation. [docs/performance.md](../docs/performance.md#seat-maps) has the first layout's command.

| Nodes x cores; watchers' cores | Watchers | Write p50; p99 (ms) | Lag p50; p99 (ms) | Servers' us a write |
|---|---|---|---|---|
| 4 x 3; 8, six moves | 0 | 5.4, 7.2, 5.6; 23, 25, 13 | | 39, 47, 35 |
| | 10,000 | 6.1, 5.9, 6.2; 13, 14, 13 | 7.3, 7.0, 7.3; 22, 21, 21 | 56, 61, 57 |
| 3 x 2; 3, no move | 0 | 5.5; 11 | | 26 |
| | 10,000 | 5.9, 5.6; 14, 14 | 11, 10; 65, 72 | 40, 37 |
| | The same, ten minutes later | 7.3, 6.2; 20, 21 | 20, 14; 135, 99 | 47, 42 |

**The write latency is at its target's edge.** The medians of p50 differ by 10%, and the runs without watchers differ more than that among themselves. Watchers add 11 to 22 us of CPU to a write. In the second layout's profile, the hub has 7% of the nodes' time, gRPC's writer 5%, the lookups of replaced records 4%, and the calls' handlers 3%.

**With three cores, the receiver is the limit.** The watchers' process takes 2.8 us for each of 900,000 events a second: 30% to decode, 22% in the checker, and most of the rest to wake a goroutine for each response. It allocates about 550 MB/s, and each collection, every 1 to 1.5 s, took 50 to 80 ms. In a trace by tenths of a second, the highest lags, of 140 to 250 ms, came at those collections. The earlier 141 to 182 ms were also measured with three cores, so they compare with 65 to 135 ms, not with 21.

**etcd's median lag is lower,** 0.06 to 0.2 ms against 0.5 to 1.0. Its watchers are on its leader, whose apply both answers the write and sends the event. Here two thirds of the watchers are on followers, which learn of the commit one message later, and polls of a local replica are at least 1 ms apart, which is half a millisecond on average. Lowering that interval from 5 ms took the small run from 3.3; 6.3 ms to 0.5; 2.0 ms, against etcd's 0.06; 1.0. With 10,000 watchers at 6,000 writes/s, the p99 is 30, 38, 40 ms against 49, 37, 44, probably both that of a watchers' process with two cores. etcd was not run at 60,000 writes/s.

### Merges

A merge's child starts above both parents' indexes, and a poll at a parent's last index continues there. `TestWatchersOfEachParentFollowMergesAndSplits` has the subscribers of an absorbed range and the span that a split and a merge leave over, and fails without that step. `TestWatchReportsTransactionWhoseLocksAMergeInherits` has inherited locks, and fails if the child lacks them.

### Transactions

See [the order of transactions](watch-commit-order.md).

### Expiries under overload

`bench onsale --local-nodes 3 --freeze-automation --connections 16 --shard-size 16MiB --watchers 1024 --mix mass-expiry --rate 20000 --disk-throttle 3MiB --duration 12s --request-timeout 2s` shows WATCH-2: expiries 3.6 and 3.8 s late at p99, with puts 19 and 116 ms behind their acknowledgements. The guess was that one fetch of due keys at a time loses against the writes. Eight at a time gave 2.9 and 3.5 s, and were not kept. Nor was evaluating due keys ahead of all fetched writes, which gave 2.9 and 3.1 s against 3.2 and 3.3 s. Writes paused for 1.4 to 2.7 s in these runs, so the queue before the disk must shrink first. An overload of two cores gave 0.85 s. At 1f18ef0a the command gave 3.6 and 3.9 s, with pauses of 1.3 s.

## Remaining

1. The Go client takes about 2 us and 600 bytes for an event. A process with 10,000 busy watches needs more than three cores for a lag of 25 ms.
2. An idle watched shard never quiesces. Its marks could come from a round of reads in place of an entry.
3. A shard serves one start at a time for each node. A new leader scans all its watched rows before their expiries are timely: with one watcher of the whole sale and six moves, they came up to 729 ms late.
4. A drained node takes its retained log with it. A longer retention needs the faster start first.
5. A client leaves a silent node only after 5 s, which probably explains the lag under a pause. On an overloaded disk, expiries come later than the promised second.
