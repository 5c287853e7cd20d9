# Admission by deadline, and one memory budget

## Problem

Release 7744f2b called any queue of 10 ms that lasted 200 ms an overload, counted requests instead of their cost, and kept its limits for each connection. So:

- A network that slowed for a few seconds failed 88,000 requests that had 8 s left.
- 4,096 scans passed admission whatever they cost, and ran after their callers had gone. After a 2 s stall, 490 readers kept a shard at zero.
- Writes waited in sockets, where no queue saw them, and committed after their callers had heard "unknown".
- 160 clients that did not read, or the default sizes in a 1 GiB container, killed a node.

[docs/overload.md](../docs/overload.md) has the resulting rules. Every figure here is one run of `bench onsale --local-nodes 3 --no-split --freeze-automation --shard-size 64MiB --surge-at 1s --neighbor-rate 2000`, unless stated. "Quiet" is a 32-core machine that ran nothing else. "Shared" had a load average near 90, so compare only neighbors there. No run had a violation.

## What counts as overload

| Option | Why not |
|---|---|
| Queue every request until its deadline (on paper) | At twice the capacity and 10 s, that is gigabytes, and 10 s of backlog after the overload has ended |
| Refuse early, and let clients retry until the deadline (on paper) | About seven attempts for each excess request |
| Serve the newest first (on paper) | The requests from the start of a stall expire, though the backlog would drain in time |

We kept the old rule, and replaced its 200 ms by the request's own timeout: a backlog that has stood that long would fail the request anyway. A queue that shrinks by a quarter starts again. Admission compares the *expected* wait, from the service rate, because the oldest request's wait lags, and a rule on it empties the queue.

**Wrong guess:** that every queue needs the rule. The simulation refused a read that only waited for one slow round trip. Waits for a round trip no longer count.

The wait in sockets is measured by echoing the node's clock. A minimum of one-way offsets was rejected on paper: a short window absorbs a standing queue into its baseline, and a long one refuses for good after a clock's jump.

## Scans

Quiet, nodes of 4 cores, 10,000 writes/s, scans of 1,500 rows with 200 ms, 7 s:

| Scans offered | Served/s | Writes' p99, ms | Quiet shard's p99, ms |
|---|---|---|---|
| 32 callers | 2,877 | 17 | 7 |
| 2,000 callers | 3,147 | 20 | 9 |
| 16,000/s | 3,089 | 25 | 9 |

With 10 s timeouts and relays in use (shared, 2 cores), two faults appeared. Writes took 3 s, because a forward was answered only once its scans were; finished responses now leave after 10 ms. And scans fell from 1,600/s to 150-700/s: a client's probe, a cheap get, overtook the backlog, so the client blamed its relay and sent everything again. With both fixed, writes' p99 was 79 ms and scans held 1,240/s. They were not measured apart.

## A refusal is still not free

Quiet, nodes of 4 cores, 800,000 writes/s with 200 ms, 7 s. A closed loop applied 299,000/s. The new admission applied **134,000/s, worse than the 215,000/s of 7744f2b**, though unknown outcomes fell from 45,700 to 3,400. The event loops took 57% of the leader's CPU, about 2 us for each request.

So the client refuses most of the excess itself. On 2 cores at 450,000/s it then sent 0.48 attempts a write, and applied 157,000 and 164,000/s against a closed loop's 210,000 to 236,000/s. That was with eight local refusals for each remote one. A model of a shard with stalls, in which a refusal costs a quarter of a write, gave these shares of capacity:

| Local refusals for each remote one | 0 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| 1.2 times the capacity | 0.91 | 0.95 | 0.92 | 0.88 | 0.78 |
| Twice | 0.65 | 0.90 | 0.93 | 0.93 | 0.92 |

Hence four. Spreading them over 1 s instead of 200 ms (bb88c78) gained nothing in that model, and was reverted. [A window](#a-window-replaces-the-throttle) has since replaced this throttle.

## The backlog belongs in the client

On separate machines of one core, ten times the capacity with 10 s timeouts took goodput to zero for good: receiving left no CPU for Raft. A client now keeps in flight only about a second's worth of a shard's answers. We could not reproduce that collapse on one machine, and have not repeated the run on separate ones.

It did help after a stall. Shared, 4 cores, 100,000/s over 4 connections, followers paused for 3 s, no failure in either:

| | Attempts a write | Applied in each second after the stall, thousands |
|---|---|---|
| Without the limit | 1.55 | 19, 83, 70, 110, 125, 204 |
| With it | 1.06 | 114, 136, 238, 179, 93, 93 |

It has two costs. The node no longer sees the backlog grow, so the client applies the overload rule to its own queue. Nor does the node see it drain: by our estimate, a 3 s stall above 70% of capacity can still end in refusals if the clients are few.

## Writes with the throttle

Quiet, nodes of 2 cores, 45396bc. Two clusters ran side by side on one disk. A closed loop (`--callers 8000`, 25 s) applied 165,000/s, with a quiet shard's p99 of 23 ms.

| Offered | Timeout | Applied/s | Unknown | Quiet shard's p99, ms |
|---|---|---|---|---|
| 360,000/s for 100 s | 10 s | 152,000 (92%) | 0 | 69 |
| 360,000/s for 100 s | 200 ms | 126,000 (76%) | 985,000 | 57 |
| 180,000/s for 24 s | 200 ms | 123,000 (75%) | 281,000 | 17 |

The quiet shard had no failure, and p99 was 5 to 7 ms in the second second after the overload. Scans at 2.4 times their capacity with 10 s timeouts (3 cores, 25 s) kept 1,485/s of 1,635/s, with writes at a p99 of 15 ms and the quiet shard at 9 ms.

**Missed:** 90% at 200 ms, and 25 ms for the quiet shard. Throughput varied twofold from second to second even in the closed loop. We suspect flushes on two saturated cores and the shared disk, during which proposed writes outlast 200 ms, but did not trace it. Five minutes, and nodes of 8 cores, were not run.

## A window replaces the throttle

Those runs hid the fault, because the driver's own delay was 86 ms at p99. With nodes of one core it has room, and the result was far worse. Shared, tmpfs, `--mix single-key`, 240,000 to 280,000/s with 200 ms, 8 s; a closed loop applied 110,000 to 120,000/s:

| | Applied/s | Unknown | Quiet shard's p99, ms |
|---|---|---|---|
| 9ca7879 | 37,000 | 918,000 | 103 |
| Yielding only (next section) | 38,000 | 15,000 | 29 |
| The window only | 79,000 | 238,000 | 89 |
| Both | 111,000 | 7,300 | 32 |

A node refuses in bursts, and the throttle multiplied each burst by five. With yielding alone, the event loop took half of the core, mostly in system calls. A closed loop has neither fault, so the client now becomes one: a refusal lowers its in-flight limit, an answer releases the next attempt, and its own queue refuses the rest. That deleted a controller, because the limit existed already.

The node then cannot see a backlog drain. After a stall of 3 s at 125,000/s, it refused 5,390 requests for good. The client knows that it is served faster than it is offered, and now retries in that state.

## Yielding to the network

With every core busy, Go polls the network only from its monitor thread, every 10 to 20 ms, and puts those goroutines last. The quiet shard's p99 was 67 to 139 ms on one core even beside a closed loop. [Sleeping](background-cpu.md) had failed before, because it leaves the core idle. A `Yielder` parks on a pipe that it has made readable, so it resumes exactly when a core has nothing else to do. In that closed loop, the quiet shard went from 113 to 20 ms, at 138,000 and 141,000 writes/s.

In those runs another node may have led the quiet shard. With both leaders on one node, and a driver of its own, it waits longer. A trace on one core showed a cycle of 11 ms, of which the event loop took 4, and a write needs about three cycles. Shared, `--mix default`, twice the capacity, one run each:

| | Quiet p50 / p99 on one core, ms | On two |
|---|---|---|
| Every fetch yields after 1 ms | 34 / 250 (`single-key`) | 21 / 71 |
| A shard's first fetch does not yield | 28 / 434 | 19 / 59 |
| And the others yield after 0.3 ms (kept) | 22 / 75 | 13 / 53 |
| After 0.1 ms | 26 / 136 | 14 / 91 |

**Failed:** limiting a round of the event loop to 1 ms, with light sockets first, as fq_codel does. The cycle fell to 2.8 ms, but the backlog moved into the sockets, where admission does not see it: 466,000 unknown against 86,000, and no gain for the quiet shard. A client that uses one connection for both shards would also wait there.

## Open: the backlog of a stall

Shared, nodes of two cores and 2 GiB, followers paused for 3 s, timeouts of 10 s. A closed loop over 64 connections applied 233,000/s.

| Offered/s | Connections | Failed or unknown |
|---|---|---|
| 116,000 | 4 | 0 |
| 110,000 to 125,000 | 64 | 0, 5,390, 43,000, 59,000; 165,000 at 9ca7879 |
| 116,000 | 1,000 | 358,000 to 699,000; 509,000 at 9ca7879 |
| 70,000 | 1,000 | 298,000 |

With 64 connections, a write takes 30 to 44 us of CPU in those runs, against 15, so the backlog hardly drains. Part of that may be the workload, whose keys spread as more are in flight. With 1,000, no client's limit binds: the other nodes' wait queues fill their pool, the new leader refuses 300,000 attempts a second, and clients get almost nothing for 3 s more.

Three changes did not end the failures: no relays, no refusals in a draining client, and retrying every refusal of a request that has waited. A leader's running writes did move out of the pool that the backlog fills.

## Retry storms

Quiet, 2 cores, 450,000/s, `--naive-clients --request-timeout 1s`, thousands applied a second in three rounds:

| Controllers | |
|---|---|
| The penalty for exceeding a budget, and late refusals | 40, 26, 27 |
| Late refusals only | 30, 24, 27 |
| Neither | 28, 27, 23 |

The penalty gained nothing, and is deleted. The sockets' backlog probably hid the storm from the detector, so a backlogged socket now advises twice its own wait. After that, on the shared machine, naive clients got 62,000/s against 39,000/s with 7744f2b, and on the quiet one 123,000/s.

Late refusals stay. On 4 cores at 800,000/s, where the storm was detected, they gave 105,000/s against 24,000/s. With 5,000 connections they made no difference (115,000 and 121,000/s).

With the window and yielding, each remaining controller was switched off again. All three stay. Shared, one run each:

| Controller | Load | With it | Without |
|---|---|---|---|
| Late refusals | one core, 320,000/s from naive clients, 1 s | 111,000/s | 28,000/s |
| Refusing writes from a backlogged socket | the same | 111,000/s | 65,000/s |
| Refusing writes that would commit too late | disks of 30 MB/s, 150,000/s, 200 ms | 414 unknown | 43,000 unknown |

## Memory

Fixed limits for each connection would have to assume the number of connections. In a pool, each may hold a multiple of what is free, as ports do in a switch's shared buffer. `test/stress` then found what the shares had missed, on nodes of 1 GiB:

| Peak RSS, MiB | Cause | Fix |
|---|---|---|
| 1,166 | Batches of 10,000 one-byte keys decode to ten times their size | Charge the decoded size, and decode 64 KiB at a time |
| 1,076 | We guessed: pages populated ahead, which the runtime counts as released | Stop populating near the limit. RSS still crept up |
| 1,042, after 12 minutes | A plain `go build` gives Pebble the C heap, of which glibc kept 380 MiB. Without cgo, RSS stayed at 857 | Deduct foreign memory from the Go limit, and fix glibc's mmap threshold |

With 128 busy shards in 2 GiB, followers that were behind on flushes held 250 MiB of received entries, because that bound was for each shard. It is a pool now.

Ten-minute runs on the shared machine, with `--memory-limit`, `GOMAXPROCS=4` and a leader restarted at 300 s:

| Memory | Load | Peak RSS, MiB | Result |
|---|---|---|---|
| 1 GiB | 20,000/s, a split | 855 | No failure in 570 s; the machine itself stalled at 590 s |
| 2 GiB | 60,000/s, a split | 1,621 | **Missed:** 1.3 million refusals from 260 to 300 s, with idle CPU. We suspect the first compaction of level 0 |
| 2 GiB | 128 shards, 250/s each | **2,980** | **Missed:** goodput fell to near zero in the last minutes. Not traced |

### The collapse of 128 shards

One node alone stayed at 1,300 MiB for six minutes, so nothing leaked. The collapse needs flushes that fall behind. `--disk-throttle 14MB` in real cgroups of 1 GiB reproduced it, with an OOM kill after 95 s. The last heap profile had 969 MB:

| MB | Held by | Fix |
|---|---|---|
| 228 | The copy of the retry table in each sealed memory table. A short node sealed up to eight small tables for each shard, and one stalled write held back its client's watermark on all shards | No small seal while a flush waits |
| 181 | Frames from peers. One cached entry kept the entries that other shards had discarded | Copy small entries out of their frame |
| About 70 | The unused ends of memory tables, whose chunks doubled | Grow by an eighth |

**Wrong guess:** from reading, we first bounded the log's index, a leader's unapplied entries, and unsent replies. Each could take hundreds of MB, but with only those and the smaller chunks, two nodes of three were still killed.

Charges stay estimates, because a waiting request keeps its neighbors' allocations alive. So two pools now also shrink with the measured live heap. With that and the first two fixes, which were not measured apart, the same run stayed near 820 MiB for its 120 s.

### Garbage against the page cache

In a cgroup the page cache gets what the process leaves. At 60,000/s in 2 GiB, with a quota of two cores on a slow machine, no request failed until a node was killed after 320 s. The survivor led both children, its backlog let the heap grow from 1,060 to 1,570 MiB, and its page cache fell from 870 to 360 MiB. Fetches then took half of its CPU, with 12,000 disk reads a second on the machine, and it applied only 42,000/s. Four cores did not end that within 12 s. Garbage is now limited to a fifth of the heap's limit. The next run failed no request in ten minutes, at 950 MiB. It also had `GOMAXPROCS=4` in place of the quota, and a fix of the disk's estimator, so the limit's own gain is unknown.

### Retry tables

The retry table is a list of generations that are dropped whole, so nothing on the Raft queue passes over all clients. At 20,000 new client IDs a second, through a split into 64, another client's p99 was 17 ms (shared).

## The resulting rules

| Situation | The request | `transient` |
|---|---|---|
| A stall, a failover or a short surge | waits | |
| It has waited 5 s for credit or 3 s in another queue, half of its timeout in a gateway, or three quarters in a leader; behind a backlog, half in all, if that leaves under 200 ms | is refused | yes |
| It is a write that would commit too late, or memory is full | is refused | yes |
| A backlog has reached a quarter of its timeout, and has not drained for that timeout: an *overload* | is refused, unless it gets credit within 200 ms and an eighth of its timeout; so is a write that took a fifth of its timeout to arrive | no |

| Caller | What to expect |
|---|---|
| The Go client | It retries a transient refusal with backoff, and in an overload up to 10% of its recent requests. It keeps in flight about what the shard answers in a second; the others wait in the client, by the same rule |
| A gRPC stream | Wait `retry_delay_ms` before a retry. A stream that retries sooner gets its refusals up to 2 s late |
| Unary gRPC | Spread the channels over all nodes, and bound the calls in flight. A call costs a node about five times as much as a batched request, and a refused one about as much as that request |

A shard's requests form four classes, which wait and are refused separately: writes below 16 KiB, larger writes, gets of up to 128 keys, and scans or larger batches. So a bulk load delays no seat hold, and a flood of scans no get. A `SetTTL`, a transaction's get or a conflict that logs a large stored value counts as a large write.

Small and large writes get equal bytes of the shard's log. Scans get at most half of the cores, and a node's shards get equal time for their reads. A scan's page ends at the next partition after 20,000 deleted or expired rows, and inside one after 200,000.

A leader leaves writes in its queue while the disks or links cannot take them.

| Evidence | Limit | Holds for |
|---|---|---|
| Its flushes or compactions are behind | falls with that storage pressure, to nothing at 1 | the shard |
| A follower that the majority needs is behind with those, or with applying | down to half of what that follower applies | the shard |
| Commits take over 0.4 s, and six times the fastest | what commits in half of that time may be uncommitted | the node's leaders that have the same voters |
| The node's log takes [the whole disk](../docs/storage.md#disk-bandwidth) | 90% of the bandwidth | all of the node's leaders |

Leaders that share a limit get equal bytes, so a split multiplies none. One slow follower of two slows no write, except [before a cutover](../docs/split.md#5-cut-over). Its log grows until the load falls, its disk fills or its replica moves.

In a pool, one connection, shard or peer may hold three times what is free, so others still find room, and 8 KiB are always granted. Connections that hold little may exceed `responses` by a quarter, so slow readers block no other client's scans. Beside dozens of them, a node of 512 MiB can still refuse a response of about 1 MB. One stream also holds at most 16,384 requests or 32 MiB.

The collector keeps the process within 80% of the budget, and uses up to a fifth of that, and at most 1 GiB, for garbage. `GOGC` replaces its pacing, and a lower `GOMEMLIMIT` its limit. Near that limit, `queues` and `unapplied_entries` shrink, and requests for large records wait for a collection.

Share one Go client in a process. A shard keeps results for at most 262,144 client IDs, within its part of the pool `retries`.

| Use of either limit | The shard refuses |
|---|---|
| Half | writes from new IDs, and from clients that do not raise their watermark, the longest deadlines first |
| Three quarters | also those clients' first attempts that conflict, unless they have an idempotency key |
| The pool is exceeded by a quarter, or one client has 65,536 results above its watermark | clients with over 4 KiB of such results |
| The pool is exceeded by half | any write that can add more than it acknowledges |

An ID is not new if another with the same `client_high` has raised its watermark on the shard or its parent. The children of a split share inherited results in memory; on disk, each has a copy until they expire.

A node accepts one connection for each 128 KiB of its budget, and at most 11/16 of its limit on open files, less 64, less 10 for each replica, but not less than 1/16 of that limit.

| The node closes a client's connection | When |
|---|---|
| The least recently used, first those that never sent a request | it is at that limit |
| One that does not finish a request, or does not read its responses | after 30 s, or after 1 s while such connections hold over a quarter of that pool |

It logs `closed a connection` with the reason. On gRPC, each 64 KiB received count as a finished request, and each 64 KiB that the socket accepts as a response read.

The HTTP port holds one connection for each 4 MiB of the budget, at most 16 more than 1/32 of the limit on open files, and at most 1,024. A further one closes the least recently used. Both ports follow a limit on open files that changes while the node runs, and an open of a file waits up to 30 s for a descriptor.

When the pool `requests` is full, loads of over about 14,000 records are refused. When `responses` is full, so is a unary read that holds a partial result, and a write on a stream, or a forwarded one, that conflicts with a large record.
