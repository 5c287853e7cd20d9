# Leadership that follows measured health

## The problem

Raft replaces a leader that is silent, and keeps one that answers late. With 150 ms added to what the leader's machine sends, release 7744f2b failed hundreds of thousands of requests of an on-sale, split the shard in vain, and left that machine leading. With 5% loss, the p99 stayed at 200 to 600 ms.

## The design

Each node estimates the commit latency that every voter of its shards would give, and calls itself slow if it is clearly the worst.

- **The node judges itself, not the placement controller.** That works while automation is frozen or the system shard is down, and takes no report interval. The verdict is for the node, because all four causes are.
- **Only differences count.** A fixed limit would call a cluster that spans regions slow.
- **Loss comes from TCP_INFO.** A busy connection repairs a loss in one round trip, so round trips hardly show it, while each quiet client connection pays a timeout of 200 ms.
- **The wait for a core is the lateness of a timer with a random delay.** A fixed 50 ms tick can stay in step with a CPU quota's 100 ms period.
- **Overload must not look like slowness**, or leadership would circle. A candidate without twice the cores in use inherits the leader's wait. A node that is already slow counts in no other node's faster majority. The recovery period doubles with each relapse. In a model in which whoever leads is slow, that leaves one transfer in five minutes at most.

## What failed

**Even loss looked like the leader's.** Followers exchange one packet a second, so their link showed no loss, and the simulation moved leadership when all three nodes lost 5%. That case and a leader with a bad cable give the same readings. Now a node that sees loss on one link sends empty messages on the others, never more than the lossy link carries.

**Idle links are stale.** The first version waited 1.2 s plus two round trips, so that followers would have measured each other again. It passed every local test, and failed on separate machines: with 150 ms of delay, the p99 stayed above 1 s for nine seconds and two requests failed. TCP's window still fitted the old round trip, so the throughput halved. The leader queued up to 12 MiB of entries in its sockets, the round trips behind them grew, and with them the wait. The verdict took 2.6 s, the transfer had to drain that queue, and then the leader forwarded its backlog through the same link.

The injected delay now cuts the throughput too, which reproduced this on one machine. There, at 60,000 writes/s, one run each on a busy host:

| | Seconds with a p99 above 100 ms | Worst second, ms | Failed |
|---|---|---|---|
| First version | 8 | 7,110 | 5,394 |
| All three changes | 2 | 1,531 | 0 |
| All but the limit of 2 MiB uncommitted while suspect | 8 | 5,275 | 0 |
| All but returning the backlog to the clients | 3 | 1,744 | 0 |

The third change is the confirmation: 0.8 s, by round trips that began after the suspicion, which the followers make at once when they hear of it. It was not measured alone. The limit matters most.

**One burst before an idle period read as lasting slowness**, because an idle node renews its samples once a second or never. The confirming samples must now come from the end of the period. The first attempt at that used a reply's arrival, but a reply waits for a message to carry it, so a new arrival can hold an old round trip.

**Every follower seems to lag behind a slow leader**, so at 300 ms none was eligible. A slow leader now accepts the follower that has applied the most.

## Measured

Separate virtual machines with a round trip of 3 ms: three replicas of 8 cores, six spare nodes of 4, and 5,000 clients with TLS on eight more, at 60,000 writes/s. The p99 was 30 to 85 ms before the fault. Hosts took a median of 0.12 cores from a machine, and at most 1.7. A request counts in the second for which it was scheduled, and a fault begins inside a second.

| Fault on the leader, for 12 s | Seconds with a p99 above twice the earlier one | Worst second, ms | Failed |
|---|---|---|---|
| 150 ms of delay | 4, 4 | 2,523, 2,441 | 0 |
| 5% loss | 3, 1, 2 | 340, 528, 295 | 0 |
| 20 disk operations a second | 2, 2, 2 | 881, 938, 942 | 0 |
| Stopped for 90 of every 100 ms | 5, 5, 3 | 3,752, 4,293, 2,327 | 0 |

A third run with delay is void, because the node did not lead. With three nodes and 64 clients, one run each:

| Fault | 7744f2b: failed; slow seconds | Now: failed; slow seconds |
|---|---|---|
| Delay | 274,706; all 12, and it was slow before the fault | void, as above |
| Loss | 0; all 12 | 0; 2, then a p99 of 38-81 ms against 20-29 before |
| Disk | 313,352; 10 | 0; 2 |
| CPU | 342,829; 11 | 0; all 12. The successor's host took 1.7 of its cores |

Ten graceful restarts of three nodes, 4 s apart, at 60,000 writes/s over 64 connections, failed no request in one run; the worst second had a p99 of 213 ms.

## The backlog

The goal is 3 s. The logs of those runs put the verdict at 1.0 to 1.6 s and the successor's first request 0.6 to 0.9 s later, yet the oldest requests were answered only after 2.3 to 4.3 s. They were in the slow node, which had to read and return each one, and named its successor only behind them.

That reproduces on one machine: `bench onsale --local-nodes 7 --connections 2500 --rate 50000 --packet-rate 30000 --no-split --faults slow-cpu`, on tmpfs and 12 cores of a very busy host. The worst second's p99 of every run, in seconds; each row includes those above, and the rest of the code changed meanwhile too:

| | Tenth of the CPU | 150 ms of delay |
|---|---|---|
| Before | 2.7, 2.8, 3.0 | 1.4, 1.5, 1.8 |
| Relays report a late forward to a deposed node as unknown; a falling limit on the suspect's entries (below) | 1.6, 3.0 | 2.0, 2.5 |
| They repeat its writes themselves | 4.1, 2.7 | 2.2, 2.3 |
| No pacing of the replay | 2.0, 3.7, 1.1, 2.3, 2.4 | 2.1, 2.0 |
| They ask another member who leads | 1.4, 1.7 | 2.0, 1.8 |
| The final limit, pings and deposal | 2.7 | 1.9 |

These runs are too noisy to rank single steps; the traces and counters decided.

- **Unknown outcomes** sent the backlog through the clients, at two more packets for each request where packets were the limit: 1.9 attempts a write, and over 1,200 dials. A relay that repeats a write with an ID, marked as in doubt, and turns a later rejection into "unknown", follows exactly the client's rules. That left 1.2 attempts and under 150 dials with delay.
- **Asking another member** moved the relays' reaction from 0.2-0.7 s after the election to 0.03-0.17 s.
- **Removing the pacing was wrong**, and was undone after a run on separate machines. A new leader then serves one relay's whole backlog before another's oldest request.
- **Delay became no faster here.** The injected link holds less than a real one does, and the limit of the next section adds about 0.3 s of backlog.

## A leader's own queue

On separate machines, every bulk preload made the leader call itself slow, with round trips of 150 to 400 ms, and then its successor. At 120,000 writes/s the same verdict put both children of a split on one node. The queue was the leader's own traffic.

No passive reading tells that from a delay, so the suspect tries it: it limits its uncommitted entries to 128 KiB, and round trips count against it only if the suspicion survives that without a break.

| Tried in the simulation, with links of 20 MiB/s | False verdicts |
|---|---|
| The least round trip of the last 0.8 s, under a falling limit | in the one seed run: one entry of 512 KiB is itself 25 ms |
| And pings in messages of their own | 4 of 8 seeds |
| Instead of the pings, the limit also bounds an entry's size | 1 of 10: it lifted when a round trip was just under the threshold |
| An unbroken suspicion instead of the least round trip | 0 of 12 |

The limit first fell from the start of the suspicion, which starved a leader that really was slow. It now applies from 0.4 s to 1.2 s. With fewer entries to carry pings, the verdict came 0.15 s later, a cutover in between appointed the slow node, and its child paused twice, for 2.1 s in all. A node that is halfway to its verdict is no longer appointed, and pings its voters.

A limit of bytes misses a queue of tiny entries on a machine that is short of packets: 3 of 240 seeds of `TestPacketLimitCausesNoCollapse` transferred leadership. With one entry in flight during the trial, none did.

## Separate machines again

One run of 95b2111, as above, with the four faults 20 s apart in one cluster, and no failed request. The worst second was 2.2 s for delay, which had four slow seconds on the clock, the first of them 0.2 s long; 0.2 s for loss; 4.6 s for the disk; and 4.2 s for the CPU.

- The disk got no verdict, because the victim of the previous fault still counted as slow, so no faster majority seemed to exist. Such a follower now only adds 100 ms to an estimate.
- The throttled leader needed 1.2 s from its verdict to the transfer. Its followers now hold an election after 0.5 s, not 3.

**Slow disks hid other causes.** The real-process test of a throttled leader once got no verdict on a saturated machine, and kept no logs. Busy loops on the same cores did not reproduce that in 64 runs; the earlier code missed 1 of 40. Adding 90 ms to every node's syncs did, in 6 of 6, because a common term dilutes a ratio. The comparison is now also made without sync times, which found the leader in 6 of 6. Whether that was the test's cause is unknown.

A leader pinned to one core was not found slow in one run of the first version: its p99 rose to 260 ms, and a split then relieved it.

## The resulting rules

Nodes that share a shard tell each other their round trips, packet loss (Linux only), log sync time and wait for a core. From these, each node estimates the commit latency that each voter would give as the leader. Loss is measured over about a second, or over about ten on a link that carries under 140 segments a second and keeps losing 2.5% of them.

| A node | When |
|---|---|
| becomes *slow* | for at least half of its sets of fellow voters, another would be three times and 20 ms faster for 0.8 s, and its peers have measured each other again meanwhile. In case every node is slow, three times and 40 ms also counts without the log syncs, or by packet loss alone |
| is healthy again | no other has been twice and 10 ms faster for 10 s. That period doubles with each relapse, up to 5 minutes |

A node does not count as slow if a transfer would not help:

- All voters are equally slow, or equally far apart.
- No faster majority exists. Another slow node counts as 100 ms slower than it measures.
- Its own entries fill its links. To find out, it holds them back for about a second, and sees whether its round trips shorten.
- It waits for cores that its own load uses, and no voter has twice as many.

Under heavy packet loss a leader cannot hand over, so its peers judge it (Linux only). A node calls a peer *lossy* 0.3 s after 12% of its latest segments to it were lost, unless that rate has fallen below 4%, and only if half of its links to fellow voters lose nothing. It treats a lossy peer as slow, campaigns against it at once, and ignores its pre-votes for 2 s. An election still needs a majority.

Peers also judge a leader whose bandwidth is far below its traffic. Each message between replicas echoes the receiver's clock, which gives its delay, and the silence after a late message adds to that. A *congested* peer is treated like a lossy one, and becomes slow when a majority tells it so.

| Rule | Value |
|---|---|
| A peer is congested | Its messages have been over 0.1 s late for 0.3 s, and reach a majority 0.35 s late on average, and each of its members at least half as late |
| On a link that delivers 512 KiB/s of entries, or if the judges are slow themselves | 0.75 s instead of 0.35 s |
| On a slow network | Each delay counts less four round trips between the judges |
| After a verdict | No other peer is congested until none has been late for 5 s, because an overload follows the leadership |

A slow node, like one with a full disk or a [failing store](../docs/recovery.md#disk-problems), gets no leadership from a transfer or from placement. A slow one is also never the first leader of a child, and it sends its backlog back to the Go clients instead of forwarding it. It can still win an election, and then hands over. If it still leads after 0.5 s, its followers hold an ordinary election, which needs a majority. `cluster status` gives the reason.

A new leader that is still applying earlier entries after a second hands over to a voter that has applied them.

## What a stalled leader does

| Cause | Meaning | The leader |
|---|---|---|
| `apply`, `fetch` | its own log or store finishes no write, or no read | hands over at once, and steps down after 4 s if that fails |
| `quorum` | no majority acknowledges its entries | steps down after 4 s, unless the other voters are down, full or unable to sync, or one is receiving its snapshot |
| `storage`, `clock` | flushes, compactions or a split are too far behind; no majority confirms the time | stays |
| `disk_full` | it refuses writes for lack of space | hands over at once, if a voter has space |
