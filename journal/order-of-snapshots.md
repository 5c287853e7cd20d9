# What a move waits for, and what it costs

Written by a model. Figures are from a busy 32-core virtual machine, on shared cores unless noted.

## Where a relief's moves spend their time

Six nodes of one exclusive core each, and a sale of 512 or 768 MiB that splits into six or nine. Each cell is the median and the longest of the first wave, in seconds, from one run.

| Voters | Plan to learner | Copy | Catch-up | Hand-over | Last end |
|---|---|---|---|---|---|
| One dead and one with a third of its core; dfe8f7e1 | 0.24, 0.24 | 4.3, 4.5 | 1.8, 2.1 | 0.16, 0.62 | 7.1 |
| Three saturated, at 170,000 writes/s; before the changes below | 0.02, 0.17 | 1.1, 1.6 | 0.26, 0.54 | 0.21, 0.61 | 2.1 |
| Three saturated, at 150,000; without the ticks, under a profiler | 0.04, 0.17 | 0.8, 1.2 | 0.40, 0.47 | 0.53, 0.65 | 2.1 |

In the last run, snapshots took about an eighth of the sources' CPU. Their gateways' backlog took more. Catch-up and hand-over are about ten round trips through a saturated leader's queue, so the next change shows no gain there.

## Ticks

The source began at its next tick, and the leader took each step at one. A new learner also drops Raft's messages until its leader has confirmed itself, and then waited for a heartbeat. Each now follows its event.

That exposed a race of concurrent learners. If the leader's replacement is promoted first, it has no log before its own snapshot, and a learner with an earlier one needs a second. It now waits up to a second for the learners that were added before it. One that takes longer still gets a second snapshot.

| The leader of a shard of 1 MiB or less moves; medians of seven, ms, in alternation | Before | After |
|---|---|---|
| Idle | 267, 256, 234 | 93, 122, 131 |
| 2,000 writes/s | 248, 251, 204 | 124, 103, 75 |

## Snapshots that share a disk ended together

With a shard of 14 GiB on the fleet, four snapshots shared each source's disk, and the first ended after 12 s, where one alone needs 4.5. The queue of steps was meant to serve the oldest first. But a stream submitted its next read only after the queue had chosen another, so two always alternated. A stream now chooses its next step by itself, and so keeps its turn. **The simulation hid this**, because it runs tasks in the order of their creation, and Go runs the last first. So its test shows only the order, and the table shows the fix.

Two children that moved to one node likewise shared its disk. A receiver that waits for its disk for 75% of the time now holds those behind it to 1 MiB/s, until it is half a second from its end.

| Four moves at once; the end of each, s | Before | After |
|---|---|---|
| 96 MiB each; reads slowed to 64 MiB/s by a patch; with [races](source-races.md) | 4.1, 4.4, 5.7, 6.5 | 2.1, 3.1, 4.0, 5.2 |
| 160 MiB each, to two nodes with `--disk-throttle 64MB` | 5.6, 5.8, 5.9, 6.2 | 3.8, 4.0, 6.1, 6.1 |
| The same again | 5.7, 5.7, 5.8, 5.8 | 3.7, 4.0, 6.2, 6.2 |

So the last may end up to 7% later. The order is that of the times at which each would end alone, urgent ones first. By age alone, a small repair would wait for all of a move of 25 GB. A stream that has waited 2 s gets a step anyway, or its leader would give it up.

**The first fix made the queue wait until the stream's transfer had submitted again** (63b73d74). In the next run on the fleet, a sole healthy voter sent 160 MB/s, where one had sent 320 before. That wait for a saturated core is the suspect, but the runs differ in much else. On one exclusive core and tmpfs, the two versions do not differ: 211, 204 and 150 MB/s with the wait, and 162, 172, 212 and 204 without.

A later run on the fleet had a warm source at 320 MB/s again.

In the local runs, 110,000 writes/s were offered to a voter whose partners were dead and starved. It served 8,000 to 28,000/s while it sent, and four of eight runs failed requests: 285, 667, 39,000 and 209,000. **Nothing bounds the share of a core that urgent snapshots take**, and SURGE-1 remains there.

## CPU (SIZE-5)

A third profile, of 498 MiB without TLS, was as flat as [the first two](file-snapshots.md#one-cluster-at-a-time): checksums 16%, writing the files 18%, sockets 14%, context switches and wake-ups 16%, the receiver's two readings 10% with their checksums, and populating the heap 4%.

With TLS, each record of 16 KiB was a write of its own, and so a packet. A frame of more than two records is now sent under `TCP_CORK`. Gathering the records in memory would also save their system calls, but `tls.Conn.Close` could then not interrupt the write.

| TLS; eight exclusive cores; in alternation | Before | After |
|---|---|---|
| Thousands of packets | 39, 39, 44, 43, 40, 40 | 13 in all six |
| Core-seconds a GiB | 4.8, 5.9, 4.8, 4.7, 5.0, 5.3 | 4.7, 4.4, 4.5, 4.8, 4.5, 5.1 |

That is 8% of the mean on loopback, and within the noise of single runs. The fleet's tunnel pays for each packet, but was not measured.

**The target of 2 core-seconds a GiB is still missed.** Sockets and files alone take 1.4, one checksum at each end 0.2, and AES-GCM 10% of the total, or about 0.5. Each further step would remove a check against damage, for 2 to 6%, and none was tried again.
