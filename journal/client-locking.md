# Locks in the Go client

## Problem

With 1,950 nodes and 10,000 shards, one of 25 clients at 8,000 writes/s fell behind, and failed 13,866 requests ([control-plane.md](control-plane.md)). One mutex guarded the client and all its connections. A request took it three to five times, and it was held for encoding, the route's look-up, timer resets, `ioctl` and `epoll_ctl`. A contended Go mutex serves its waiters in turn, so four event loops, which read for nearly all connections, got four turns in several hundred. A second mutex that admitted one sender at a time had only made that rarer.

## Options

| Design | Verdict |
|---|---|
| A lock for each shard or connection, and none for the client | Not built. The watermark, the retry budget and the choice of nodes are properties of the whole client |
| A combining queue, whose current owner runs everyone's decisions | Not built. A caller of `Submit` would run other calls' callbacks, for an unbounded time |
| One mutex for decisions only | Built |

Under the mutex, the client picks a node, fills in the write ID and records what must follow. Its holder does that after releasing it: encoding, writes, dials, timer resets and callbacks. Each connection batches under its own lock, and has its own table of attempts, so a lost connection no longer walks all of them. A receiver never waits for the mutex. If it is taken, the batch goes into an inbox that one goroutine drains, so the further behind the client is, the more responses each acquisition handles. One timer replaces three.

Encoding outside the lock has one hazard: a call can end, by cancellation or a lost connection, while its request is still being read. A reference count delays the callback and the next attempt until the encoding is done.

## Measured

`go test ./client -run '^$' -bench LargeCluster -benchtime 100000x -cpu 8`: 500 callers on one client, with mock nodes of five shards each in the same process. Three alternating runs on 12 cores of a shared machine, in microseconds of wall time a write:

| Nodes | Before | Decisions only | And the route looked up before the lock |
|---|---|---|---|
| 3 | 7.2, 7.8, 7.1 | 5.5, 6.0, 5.3 | 7.1, 6.6, 5.7 |
| 198 | 16.8, 15.8, 15.4 | 11.2, 11.0, 10.3 | 8.5, 7.9, 7.1 |
| 1,998 | 40.5, 38.6, 37.5 | 17.7, 15.2, 13.8 | 9.7, 9.8, 9.5 |

The middle column is from an earlier series, in which the old client was 10 to 15% faster too. At 1,998 nodes, the CPU time of both ends fell from 122-131 us a write to 70-71, and the eight cores are now the limit.

**Wrong guess:** that the look-up was a small part of the decision. In a B-tree of 10,000 shards it misses the cache at each level, and was 60% of it.

**The price** is in a client that fills large batches: `BenchmarkSubmit` rose from 756-832 ns to 929-988, for the second lock and a write ID in each call.

With 5,000 TLS clients at 60,000 writes/s on a quiet machine, the driver's CPU time a request was 63.5, 63.6 and 59.3 us, against 68.8, 67.4 and 62.6 at 7744f2b. System calls and the scheduler's wake-ups are 46% of it. Three changes aim at that case, and were not measured apart: encoding buffers are shared, so they are in the CPU's cache; the timer is postponed instead of firing four times a second in each client; and a connection whose requests are over 8 ms apart no longer holds one back for a batch that will not come.
