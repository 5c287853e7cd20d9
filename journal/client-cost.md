# The cost between clients and nodes

*The small cluster* is six nodes of one core with 21 shards at 1,000 writes/s each, and 16 clients in a driver of two cores.
Its cores were reserved on a busy machine, where the same build varies by 30% in CPU; counts of packets repeat within 2%.
*The quiet machine* ran nothing else. All data was on **tmpfs**, and runs lasted 3 to 8 s. No request failed.

## Roofline

On loopback a socket write takes 7 to 15 us, with the receiver's half of TCP, and a read 3 to 4. One connection of the small
cluster carries 245 requests a second, which is four in a [round](rounds.md) of 16 ms.

| For a write | Floor: one frame each way a round | Before rounds | Now |
|---|---|---|---|
| Frames from the client | 0.3 | 0.98 | 0.77 |
| The node's event loop, with decoding and dispatch, us | about 6 | 34 | about 16 |
| The client and the driver, us | about 14 | 59 | 33-36 |

A client of 12 writes/s shares no frame, so its floor is two packets and about 20 us on each side.

## What each change gained

| Change | Alone | Verdict |
|---|---|---|
| One driver goroutine for each core, not for each generator (4a50b2c0) | Small cluster, driver's us: 43.5, 42.5 to 38.1, 38.9. Nothing before rounds, or on one shard | kept |
| Raw system calls on all sockets (868038f3) | At 200 writes/s a shard, driver: 151, 141 to 100, 99. Nothing at 1,000/s, and **nothing on nodes** | kept |
| Shared send timers, and writes that never block (c4a61a5c) | Small cluster, driver: 43.2, 42.0 to 36.9, 39.0, with the prefetching below. But frames rose from 0.87 to 0.97 | kept, with the next row |
| A batch's wait counts from its start, not from the last send | Frames 0.97 to 0.77, and all packets 1.84 to 1.63, for about 1 ms on the median | kept |
| The driver prefetches its operations (e626f39e) | One client at 150,000/s, one pair: 7.5 to 6.5 us; but the first build also took 6.4 | kept; within the noise |
| Forwarded requests are decoded into slabs (f30dcced) | Microbenchmark: 8 allocations to 0.7, and a median of 0.64 to 0.52 us a request | kept |
| A timer slack of 400 us for the node, to slow Go's monitor thread | One pair each, on an early form of rounds: 125 to 114 us, and 592 to 434 at 200/s, for 0.8 ms on the median | dropped: it delays every thread's timers, and the handoff of a blocked core |
| Clients send just before the node's round | By calculation, 0.3 frames | not built: the node takes arrivals in one phase for blocking callers, and stops pacing |

**Missed: 5 us a request in the client and the driver.** On the quiet machine, at 290,000 writes/s from 64 clients, all changes together
left them where they were: 10.7, 8.9, 9.3 us a write before, and 10.4, 9.8, 9.2 after. The p99 was 86, 27, 25 ms before, and 56, 41, 42 after.
On the busy machine at 126,000/s, it was 50, 49 before and 74, 36, 131 after. **So it may be worse near the driver's limit; that is not traced.**
One shared client takes 6.5 to 9.4. Of that, the client has two fifths, generating and checking another two, and Go's scheduler
most of the rest. No function has over 7%, and the largest are those that first touch an object.

Raw system calls hide from the race detector that a write precedes its read, and it then reported races between a test and its mock.
Builds with `-race` use the standard calls.

## Periodic work

**Wrong guess:** that ticks, reports and sampling explain the cost at 200 writes/s a shard. With the collector they take about 3% there,
and about 5% at 1,000/s, so they were left alone. Go's monitor thread takes 18% and 11%. Any ordinary system call wakes it, and it
then polls every 20 us while the process is busy. Sockets no longer do so, but the log's writes and syncs remain.

## Gateways and the bound on direct clients

The quiet machine, 12 nodes of one core, three runs each, with rounds.

| Load and path | Nodes, us a write | Packets | p50, ms | p99, ms |
|---|---|---|---|---|
| 5,000 clients at 12 writes/s on 16 shards, through gateways | 122-135 | 4.2 | 14-15 | 27 |
| The same with TLS; the host took two cores in the worst run | 129-147 | 4.2-4.3 | 15-18 | 27-45 |
| One shard at 40,000/s, 256 clients, direct | 35-38 | 2.4-2.5 | 5.8-8.6 | 20-23 |
| Through gateways | 72-89 | 2.7-2.9 | 5.8-5.9 | 14 |
| 1,024 clients, direct | 36 | 2.4-2.7 | 15-20 | 31-44 |
| Through gateways | 81-86 | 3.1 | 5.8 | 13-18 |

TLS adds 5 to 14 us on the nodes, and 16 to 22 in the driver.

The bound stayed at 256, where the medians still cross; [fleet-cost](fleet-cost.md) later doubled it. A gateway never saves CPU: it moves packets off a hot leader. On an evenly
loaded cluster it is pure cost. With 1,700 clients, the small cluster took 178 us through gateways and 131 directly, in one pair.
A second, higher bound for leaders that are not hot would recover that. It was not built, because those clients would dial
after each split and change their path in a surge, which [home gateways](home-gateways.md) exist to prevent.
