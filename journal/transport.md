# Transport: gRPC streams or plain frames

Every figure here is from a 32-vCPU AMD EPYC virtual machine over loopback, **shared with other heavy work** (load average 35 to 130). CPU times are usable as ratios within one table. Latencies mostly show the machine's run queue. Ranges are the least and greatest of three runs, alternated, unless marked.

## The problem

A leader has 8 cores. At 120,000 writes/s that is 67 us of CPU for each write, all work included. With 5,000 connections each one carries a request every 40 ms, so a batch holds one request and batching amortizes nothing. An earlier probe with no handler had put a gRPC stream at 32-35 us a request and plain TCP frames at 16 us. Between nodes, every write waits for one round trip, and a leader sends about 200 MB/s to each follower.

## Decision

One port speaks both. After the optional TLS handshake, the first 8 bytes say whether the connection is gRPC or frames (`internal/protocol/rpc`). A frame is a length, a CRC-32C and one protobuf message. The Go client and the peer transport use frames. `KV.Stream` stays for other languages, and both follow the same rules in `internal/frontend/server/stream.go`.

What frames give up: gRPC's keepalive and flow control had to be replaced by heartbeats and a window of our own, and an HTTP/2 proxy cannot carry them. A TCP proxy can.

## Between nodes

`go test -bench Append ./internal/protocol/rpc`, `GOMAXPROCS=4 GOGC=off GOMEMLIMIT=96MiB`: one entry and its acknowledgement, both ends in one process.

| Entry | TLS | Frames, CPU us | gRPC, CPU us | Frames, round trip us | gRPC, round trip us |
|---|---|---|---|---|---|
| 1 KiB | no | 24-25 | 83-127 | 24-25 | 76-100 |
| 1 KiB | yes | 26-27 | 83-121 | 26-27 | 74-97 |
| 64 KiB | no | 55-63 | 251-413 | 54-61 | 214-327 |
| 64 KiB | yes | 132-165 | 421-492 | 128-164 | 342-391 |
| 1 MiB | no | 923-993 | 1,945-2,201 | 862-950 | 1,165-1,514 |
| 1 MiB | yes | 2,117-2,385 | 3,512-4,070 | 2,010-2,315 | 2,205-3,129 |

Frames win every row. One process flatters them in the first rows, because both ends can share a thread, whereas gRPC passes each message through a writer and a reader goroutine of its own. At about 1 ns a byte for both ends, two followers at 200 MB/s cost 0.4 of a core over the cluster, and about 0.9 with TLS.

The design around the frames was reasoned, not measured:

- **Three connections for each peer** (pings later got a fourth: see [log-time.md](log-time.md#a-wrong-clock-and-a-congested-voter)), not one with priorities. A priority queue cannot overtake the megabytes of snapshot that are already in the socket buffers.
- **At most once.** A broken connection discards its queue. Resending would be harmless for Raft, but would repeat a forwarded write that has no write ID.
- **The receiver sends heartbeats**, and the sender gives up after 4 s without one. The kernel of a stopped process still acknowledges, and after a partition TCP backs off for far longer than the partition lasted. Acknowledging frames instead would let idle lanes be silent, but a large frame on a slow link would then time out for ever.
- **"Down" belongs to a lane.** With one flag for the peer, a bulk lane that cannot dial (an expired certificate, no descriptors) would silence a Raft connection that still works.
- **An inbound handshake clears "down" at once**, since a restarted node's first messages are questions.

## From clients

`go test -bench Streams -benchtime 2000x ./internal/frontend/server`, `GOMAXPROCS=3 GOGC=400`: 300-byte writes at a fixed rate into a server process whose stand-in node answers each millisecond.

| Connections, rate | TLS | Frames, CPU us a request | gRPC, CPU us a request | Frames, mean ms | gRPC, mean ms |
|---|---|---|---|---|---|
| 5,000, 60,000/s | no | 27-30 | 32-35 | 3-11 | 151-270 |
| 5,000, 60,000/s | yes | 31-36 | 31-46 | 2-53 | 131-373 |
| 64, 300,000/s | no | 4.5-8.7 | 4.9-9.8 | 3.1-3.6 | 3.9-5.1 |
| 64, 300,000/s | yes | 4.3-9.1 | 5.5-9.6 | 2.8-3.5 | 3.2-6.0 |

The CPU columns understate the gap at 5,000 connections: the gRPC pair fell behind, as its latency shows, and a backlog batches requests. In one run with 8 threads a side, where both kept up, it was 42 against 58 us without TLS and 39 against 63 us with it. At 120,000/s in that run, frames had a mean latency of 2-8 ms and gRPC 68-295 ms.

**Wrong guess:** that frames would cost the probe's 16 us. That was a closed loop with no protobuf, in which no thread ever slept.

### What is left is the kernel

About 20 of the 28 us are system time. In a `perf` profile of the server, `write` is 39% and `read` 11%; the scheduler is 16% and decoding 7%. Over half of `write` is the receiving side's TCP processing, which loopback charges to the sender. A real leader at 40,000 writes/s over about 3,000 active connections looked the same: of 58 us a request, 18 went to sending the response and 11 to reading and decoding the request. One read and one write for each request are the floor for sockets, so about a third remains to be won, and only by an event loop of our own that would also have to drive TLS.

## Tried and dropped

| Change | Commit | Its own gain | Why dropped |
|---|---|---|---|
| A few shared goroutines write all responses with non-blocking writes, in place of one goroutine for each connection | c25c031 | 27.3-28.5 us became 26.3-28.2 us at 5,000 connections; 4.6-5.7 became 4.8-6.1 us at 64 (with a writer for each thread; the commit has half as many) | No gain above the noise, for raw socket writes below TLS |
| Coalesce the TLS records of a large frame into writes of 256 KiB | dbdfca5 | five runs: 142-151 us became 121-141 us at 64 KiB; 2,021-2,131 became 1,542-2,223 us at 1 MiB (load average about 750) | About 0.1 of a core at full rate, and `Close` could wait behind the flush |

Both rested on wrong guesses: that waking a goroutine for each response was a large cost, and that system calls were most of TLS's cost per byte. The first has a second motive that this machine could not test. A commit wakes hundreds of writers at once, Raft's goroutines queue behind them, and shared writers would bound that. In whole-cluster runs the noise in p99 (44 to 391 ms) hid any effect. It is worth one comparison on idle machines if p99 at 5,000 connections misses its target.

## What TLS costs the main job

`splitkv bench onsale --local-nodes 3 --shard-size 64MiB --duration 8s --surge-at 2s --split-at 5s --freeze-automation`, with and without `--tls`, `GOMAXPROCS=4`, at commit e5d98e3. No run had a failed request or a violation.

| Connections, rate | TLS | CPU us a write, three nodes | p50 ms | Peak RSS, MiB | Applied a second |
|---|---|---|---|---|---|
| 64, 60,000/s | no | 59-72 | 5.7-8.4 | 457-489 | 58,600-58,700 |
| 64, 60,000/s | yes | 56-65 | 9.1-12.2 | 444-538 | 56,800-58,700 |
| 5,000, 30,000/s | no | 105-122 | 9-15 | 465-477 | 29,300-29,400 |
| 5,000, 30,000/s | yes | 127-138 | 22-120 | 567-626 | 25,300-29,400 |

At 64 connections the CPU cost is below the noise; a slower pipeline forms larger batches, which hides it. At 5,000 it is about a fifth more CPU and 100 to 150 MiB. A run this short probably overstates that, because clients that dial a new leader after the split make their handshakes inside it. An earlier set of runs at 64 connections is left out of the table: the load average passed 1,000, and one run of each kind failed over 100,000 requests.

## Event loops

Commit 99a7d2b. These figures are from a quiet machine: three nodes and the driver on 8 cores each, a 1 GiB shard, 124,000 writes/s over 5,000 connections, through a split.

With two goroutines for each connection, the worst second was 80 to 160 ms, and one slow second came about 4 s after the cutover in every run. **It had nothing to do with the cutover.** The driver had by then allocated its 2 GiB of headroom, and `gctrace` showed its first collection: 77 ms, with 193 ms of CPU in assists, during which it allocated 6 MB instead of 15. A goroutine that allocates while the collector marks must first scan at least 64 KiB. Ten thousand goroutines owe more than the whole heap, so the "concurrent" phase stops them all. Nodes had the same pauses, and their Raft goroutines also waited in the run queue behind a commit's hundreds of writers.

Now a few goroutines serve all client sockets through epoll (`internal/platform/eventloop`). TLS needed no code of its own: `crypto/tls` resumes after a temporary read error, and a socket below it that never blocks on writes keeps a backlog instead. The same commit makes the client write on its caller's goroutine when the connection is idle, and makes the driver touch its memory before the run. Those two were not measured apart from the node's loops.

| Node's loops | Driver's clients | p99, ms | Worst second, ms | CPU a write, us |
|---|---|---|---|---|
| none (32f9acf) | goroutines | 96*, 34 | 162*, 79 | 89*, 84 |
| 4 | goroutines | 25, 19 | 53, 68 | 84, 83 |
| 4 | 4 shared loops | 19*, 17 | 24*, 36 | 84*, 83 |
| **6** | 4 shared loops | 12, 12 | 18, 16 | 85, 84 |
| 4, sleeping 150 us after a small round | 4, the same | 27*, 18 | 36*, 28 | 80*, 81 |
| 3, the same | 2, the same | 28, 23 | 35, 35 | 80, 80 |

Two runs each, in rotation; * marks a run from which the host's other tenants took over 5 s. A node has loops for three quarters of its cores. The sleep imitates a network card's interrupt coalescing; it saves 5% of the CPU and costs more in latency, and was never on main.

**Wrong guess:** that loops would save a third of the CPU, as the section above says. They save none. What looked like the scheduler's cost was mostly cache misses on 5,000 cold connections, which any design pays, and the kernel's 10 to 14 us for each write is unchanged. The whole gain is in the tail.

`Config.ShareEventLoops` is off by default, because an ordinary client has few connections, and one slow callback would delay every client in the process. The benchmark sets it from 500 clients on: independent clients do not share a collector, so theirs should not decide the result.

## Resuming after a one-way partition

On separate machines, writes resumed 3 to 4 s after one-way partitions of all three nodes healed.

**Wrong guess:** the election backoff. In 60 simulated runs a write succeeded within 0.6 s of the heal.
A proxy cannot show the cause either, because it acknowledges what it drops. Three processes in a private
network namespace, with a packet filter between them, did, but only for partitions of 3.4 to 3.8 s.

TCP retransmits after about 0.2, 0.4, 0.8, 1.6, 3.3 and 6.6 s. The receiver's heartbeats still crossed the
open direction for a while, so the sender's 4 s timeout did not fire before the heal. The connection then
waited for the retransmission at 6.6 s. The log had shown connections "back within 1 s" because only those
that break are logged.

| Option | Verdict |
|---|---|
| A shorter heartbeat timeout, or heartbeats that acknowledge frames | Not built: both depend on the peer's process, so an overloaded node would lose its connections and start elections |
| `TCP_RTO_MAX_MS` | Not built: it needs a very recent kernel |
| `TCP_USER_TIMEOUT` of 2 s, and no backoff after a dial that timed out | Built. A busy node's kernel still acknowledges |
| Ping a suspected node every 100 ms, and repeat a failed pre-vote when it returns | Built. A leader also needs a reply before it can write |

| Thirty partitions of 3.4 to 3.8 s, ten clusters at once on a shared machine | Pause after the heal |
|---|---|
| Before | over 3.2 s in at least 8, at most 5.0 s |
| With the user timeout | 0.6 to 1.7 s |
| And the pings and pre-votes | 0.4 to 1.6 s, median 0.8 s |

In simulation, 40 runs had 16 pauses over 300 ms (at most 930), 11 with the faster pings (573), and none with
the pre-vote as well. On real processes, 32 more partitions of 1 to 9 s, one-way and both-way, paused writes
for 0.15 to 0.83 s after the heal. What remains is the kernel's second between two SYNs.

The cost is that a link which loses every retransmission for 2 s, or a process that reads nothing for 2 s
with a full socket, now loses its connection, where it had 4 s. Four runs with one core a node and
200,000 writes/s offered had no broken connection and no election.

## Bugs that tests found

- A client whose certificate was refused saw "broken pipe". In TLS 1.3 the client's handshake ends before the server has judged the certificate, so the refusal arrives during the first write. The dialer now ignores that write's error and reports the read's.
- `/readyz` stayed green on a node that had lost both peers. An idle leader runs no timers and never steps down, so "knows a leader" was true. The check now asks whether a majority is live.
