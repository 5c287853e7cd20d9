# How the client retries, routes and fails over

## The problem

Four goals pull against each other. A retry must never apply a write twice or misreport it. Writes must resume within
about a second of a leader's failure. Thousands of clients must not turn a cutover or an overload into a storm. And the
client's own work must stay near 1 us a request.

Every figure below comes from a 32-core machine shared with other builds and tests, at load averages of 50 to over
1,000. Counts are meaningful; times are upper bounds. Unless noted, the command was
`splitkv bench onsale --local-nodes 3 --rate 20000 --connections 64 --duration 10s --shard-size 16MiB --faults F`.

## What the caller hears

`internal/protocol/retry` is pure, and the simulation runs the same code. Two rules carry exactly-once:

- Once an attempt has no definite answer, the write is in doubt, and can end only as a logged result or as unknown.
- Only the current attempt's response counts. Hedging (keep both, take the first answer) was rejected on paper: the
  first attempt is not marked in doubt, so its conflict is not logged, and the second could apply after the caller had
  heard "conflict".

Requests are encoded when they are queued, under the client's lock, rather than by the sending goroutine. Otherwise a
canceled `Put` returns while its value is still to be read, and a caller that reuses its buffer gets a torn value applied.

## Routes without look-ups

The plan was a merged look-up for each cache miss. But any node forwards, and responses carry routes, so a miss can just
send a generation that matches no shard. There is then no look-up to merge. With 5,000 clients at 40,000 writes/s through
a split: 1.000 attempts per write in the worst second, 0 look-ups, 10,000 route updates and 6,381 dials, of which 5,000
were the first connections.

A new leader is dialed at a random moment within 2 s, or after 32 forwarded requests. A fixed delay suits only one of the
two cases: 5,000 quiet clients should spread out, and 64 busy ones should stop forwarding within milliseconds. This rule
was not measured apart.

## Telling a failed node from a busy one

A plain attempt timeout doubles the load on a shard whose latency passes it. A timeout limited by a budget cannot move a
second's worth of requests off a paused leader. So the client looks for evidence:

| Evidence | Action | Budget |
|---|---|---|
| The connection breaks, or a ping (sent after 500 ms of silence) is unanswered for 500 ms | Move everything | First retry is free |
| A request is unanswered for 1 s, and the route now names another leader | Move it | Free |
| A request is unanswered for 1 s, and nothing else | Repeat it elsewhere, or keep waiting | Needed |
| Rejected as overloaded | Retry after the delay, or return the rejection | Needed |
| Rejected as unavailable | Retry elsewhere | Only sets the pace |

The budget is 10% of recent requests, decaying over 10 s, plus 10. Against a mock that refuses or holds everything,
5,000 writes cost under 1.11 attempts each.

With 32 closed-loop writers whose only endpoint was the leader, the slowest write took 32 ms after SIGKILL, 22 ms after
SIGTERM, and 1.01 s after SIGSTOP or a partition (one run each). That test passed at once, and hid three faults that only
open-loop load showed:

| Change, each on top of the last | Measure | Before | After |
|---|---|---|---|
| Leave a deposed leader without budget; first failover retry is free | Slowest request, partition | 5.96, 6.46, 6.26 s | 2.03, 1.62, 6.88 s |
| | Failed requests, partition | 12,430, 16,458, 14,880 | 12,870, 11,154, 17,299 |
| A leader that hears no majority refuses as unavailable | Failed requests, partition | 15,439, 10,773, 11,701 | 0, 0, 0 |
| | Write pause, partition | 1.03, 1.04, 1.08 s | 0.78, 0.70, 0.75 s |
| Liveness belongs to the connection, not to its calls | Writes resume after SIGSTOP, 300 ms timeouts, 2,000/s | not in 5 s | 1.05, 1.06 s |

- The wrong guess was that the failures after a partition came from a spent budget. The first change did not move them.
  The timeline showed 8,373 requests failing in the second of the fault at 1.2 attempts per write: the cut-off leader's
  queue had filled, it said "overloaded", and the client rightly stayed and shed load. The fix belonged in the server.
- In the 6.88 s run the machine was starved before the fault (median latency 400 ms).
- At first only a call older than 500 ms checked its connection, so callers with shorter timeouts never left.

After SIGSTOP, writes resume in 1.06 to 1.16 s, and 0, 735 and 0 requests failed in three runs. A second of backlog
arrives within milliseconds, and the new leader may shed some of it.

## Asking another replica

The followers elect a successor after 0.6 s, and clients then waited until 1 s. A shorter `AttemptTimeout` would drop
connections to busy nodes. A route look-up, polled, would need a new request type and 100,000 polls a second from 5,000
clients. An ordinary read through another replica is already a long poll: the gateway holds it until there is a leader,
and its response has the route. So a connection that has served nothing for 250 ms sends one such *probe* for each shard.

`--rate 60000 --connections 5000 --shard-size 128MiB --faults pause,partition`, on a busy machine, with the faster elections:

| Build | Writes resumed after the pause / partition, ms | Failed or unknown | Attempts per write | p99 back under 25 ms |
|---|---|---|---|---|
| Before | 945 / missed the split | 1,856 | 1.69 | 27 s; the driver saturated |
| Probe | 608 / 610 | 0 | 1.25 | Never; the driver saturated after the partition |
| Probe, and event loops | 597 / 589 | 0 | 1.07 | 3.2 and 3.3 s |
| Final | 610 / 658 | 0 | 1.07 | Never; it was 53 to 61 ms before the faults too |

In the last two, p99 was at its earlier level within 2 s of each fault.

A build that printed every attempt of each slow write showed what the first version missed. In `TestCutoverPause`, 11 of
48 trials still took 1.0 to 1.1 s:

| Case | Fix |
|---|---|
| The client has no route. It tried three nodes for 1, 0.5 and 0.5 s: 2.0 s, on an idle shard | Probe through any node; wake quiescent followers (`elections.md`) |
| The leader is healthy, and the forwarder is cut off | Probe the leader, and move to it under the budget |
| The probe answered for one child of the stalled parent | Probe again when the route changes |
| The retry avoided the node whose forward had failed, although that node now led | A node elected since the attempt is not avoided |

With those, the worst of 48 trials took 0.92 s. Later runs at idle priority on a saturated machine had trials of up to
2.5 s. In the one that we traced, they fell in the same four seconds in independent clusters. At normal priority, the worst of 96 took 0.84 s.

Overload is not solved. With 5,000 clients offering 150,000 writes/s to 2-core nodes on a busy machine, attempts per write
were 1.14, 1.37, 1.39 and 1.40 with probes off, and 1.14 in one run and 1.37 to 1.41 in six with them. The high runs have
over 10,000 dials and about half the goodput; with probes, goodput was 33,000 to 46,000/s in them, and without, 52,000 to
59,000/s. We think that a socket goes unread for a second, and its client drops it and goes through the followers.
Whether the peer's kernel has acknowledged the ping would tell a busy node from a lost one; that is not built.

## A starved client took its own delay for a silent node

One run with 5,000 clients in a saturated process dialed 234,000 times after a pause, and applied no write for 25 s. With
three cores for the driver it happened in each of three runs. The command was `--local-nodes 3 --cores-per-node 4
--connections 5000 --mix mass-expiry --faults pause --shard-size 64MiB`, on a shared machine.

The driver's profile showed two feedback loops:

1. **Silence was measured in a process that could not listen.** A ping counted from when it was queued, and a response
   from when it was handled. Both waited for over a second in the run queue, so the client closed healthy connections, and
   the dials lengthened the run queue.
2. **Waiting cost CPU in proportion to the backlog.** Each call without a connection polled for one every 50 ms. With
   200,000 calls that is four million polls a second, and it was 58% of the profile.

| Build | Rate | Dials | Applied/s | Failed or unknown |
|---|---|---|---|---|
| Before | 60,000 | 260,000 | 13,100 | 815,000 |
| Only the first waiting call of a shard polls | 60,000 | 335,000 | 8,900 | 757,000 |
| And the client's own delay is not silence | 60,000 | 11,300 | 21,900 | 45,000 |
| Before | 35,000 | 348,000 | 640 | 735,000 |
| Both | 35,000 | 9,100 | 8,600 | 101,000 |
| Before | 40,000, quieter machine | 258,000 | 14,000; none from 3 s after the pause | 484,000 |
| Final, two runs | 40,000, quieter machine | 9,700, 9,700 | 37,600, 37,800 | 0, 0 |

In the third and fifth rows the machine was so busy that the driver could not offer the rate even before the fault. They
show only that a starved client keeps working. In the last row the backlog was gone 2 to 3 s after the pause began.

**Wrong guess:** that the largest item of the profile was the cause. Removing the polls alone gained nothing. The second
change was not measured without the first.

The evidence for "my delay" is the kernel's count of unread bytes, asked only of a connection that seems silent. A paused
node leaves none, so a real failover should not be delayed. With 64 connections at 20,000/s, in seven alternating pairs,
writes resumed after a pause in 590 to 653 ms before (mean 627) and 622 to 678 ms after (mean 654). We know no cause for
that difference, and did not show it to be noise. Two other designs were rejected on paper. The lateness of the client's
timers says little about its readers: one event loop competes with thousands of timer goroutines. And a longer timeout
after each redial would slow the second of two real failovers. Off Linux only the ping's half of the fix applies.

Two more costs grew with the backlog, and were removed on the evidence of profiles, without a timing of their own:
comparisons in the timer heap dereferenced each call (29% of one profile; afterwards 5%, and 6% for the swaps), and each check of a stalled
attempt looked up its route twice (11%).

## Known costs

- The fixed 10 retries add up: 5,000 clients hold 50,000. In one starved run at 40,000/s the worst second had 2.97
  attempts per write. They are kept because they let quiet clients ride out a short stall without a failed request.
- Bulk loads are exempt from the budget. Their sender has few requests in flight, so waiting slows it down, and a refusal
  of one shard's part made it repeat every part.
- `Config.NaiveRetries` turns off delay, jitter and budget, so that the benchmark can provoke a storm.

## CPU

`BenchmarkSubmit` (validate, route, encode 256 bytes, schedule, complete; no socket and no decoding) takes 0.74 to
0.85 us and one allocation. There is one timer for each client, which is not moved when a call finishes.

With 5,000 clients, a batch holds one request, and the profile was mostly the scheduler (35%) and system calls (23%). The
sender yielded before each batch to gather more, which there only wakes a thread. Yielding only with more than two calls
in flight changed the driver's CPU per request from 59.8, 59.7 and 98.1 us to 59.0, 52.8 and 55.2 us (alternating runs, 8
cores, 40,000/s; the 98.1 was the starved run above). The gain is small and near the noise. Writing from the caller's
goroutine would remove the wake-up altogether, but `Submit` could then block. It was built later, for small writes on an idle connection, which cannot block (`client/sender.go`).

The `seat-maps` mix over 5,000 connections (75,000 requests/s, a driver of 7 cores, shared machine) costs the driver 43 us
a request. System calls are 47% of it, mostly the one `write`, to which loopback charges the receiver's TCP work. The
workload and its checker are 12%, and decoding responses, scans included, 3%. Routing, encoding and scheduling are 10%, and
handling a response 5%, mostly cache misses on 5,000 cold clients. No item in the client is worth more than 3%, so nothing
was changed for it.
