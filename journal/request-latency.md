# Latency by stage, slow requests and the dashboard's history

**Problem.** Nothing explained a slow request, the one latency histogram had no labels, and the dashboard could not show whether a split helped. A clock reading or a shared counter for each request would be visible in the write path.

**Stages.** The replica that serves a request already has most of the times, once for each batch or entry: arrival, confirmation, evaluation and commit. The submission and each fetch or read step add one or two readings. A call carries copies, and consecutive calls with equal ones are counted together. The queue is the remainder, so the stages add up to the total.

| Requests in an entry | Of those, with equal times | ns for each request (`BenchmarkRecordServed`, one run on a busy machine) |
|---|---|---|
| 1 | 1 | 208 |
| 256 | 1 | 123 |
| 256 | 8 | 16 |
| 256 | 128 | 3.5 |

In the three nodes' CPU profiles, one run each, the recording functions took 0.31% at 285,000 writes/s from 16 clients, 0.21% at 60,000 writes/s from 1,000 clients, and 0.41% at 200,000 reads/s. That omits the copies in `newSubmittedCalls`, whose whole cost was 1.1%, 0.3% and 1.3%.

The commit and its parent ran alternately, with one core for each node and data in tmpfs, on reserved cores of a busy machine (`bench onsale --no-split --callers 4096 --connections 16`, 5 or 6 s). The noise exceeds the difference of the means, 3%, so these runs neither show nor exclude a cost of that size.

| Applied writes/s, in thousands | | | | | | | | | Mean |
|---|---|---|---|---|---|---|---|---|---|
| Before | 144 | 122 | 138 | 103 | 149 | 174 | 159 | 215 | 150 |
| After | 108 | 134 | 134 | 143 | 117 | 170 | 148 | 208 | 145 |

Five later runs each, with the stages and without them, took 17.1 us of CPU a write in both cases. So their cost is not measurable.

Not built: sampling a few calls of each entry, which miscounts mixed operations; and returning the stages to the gateway, which changes the forward's format and its plain responses. A gateway lists a slow forward as a row of its own instead.

**The slow log** keeps the slowest of each 10 s. A ring of the latest would lose the start of an overload within a second, and a threshold would need tuning.

**The history** is kept by key range, on each node, and summed on request. So a range's line needs no record of splits or merges, and nothing is added to the reports to the system shard. The price: a node's part is lost with it, which the page says, and each open page asks every node. It takes at most 16 MB, outside the memory budget.

**Wrong guesses.**

- One slow log for a node seemed enough. After one `bench onsale`, the 12 slowest rows were all its preload and its final scans. Each operation now has its own.
- The stages seemed to cover a client's latency. At 30,000 writes/s, the benchmark saw a p99 of about 9 ms and the nodes 2 to 3 ms. The rest passes outside the stages: in the client, and in the socket until a round reads it. `request_transit_seconds` now has the sockets' part. It is not a stage, because a merged batch has a different one for each connection.
- The first test of right-to-left keys compared left edges, and passed without the fix, because the opening quote stays on the left.
- A refresh of 10,000 cells took 0.5 to 0.7 s. With a shared number format, and no text or grid in dense cells, it takes 0.2 s.
