# What broke on separate machines

The simulation has no bandwidth, and loopback has too much. Every fault below passed both. None lost or repeated a write.

The machines were virtual, with a round trip of 2 ms or more. Their traffic went through a user-space tunnel on their own cores, which carried about 110,000 writes/s over 64 connections, and their processors differed by up to a factor of two. So the network was slower than a real one, which is what exposed most of this. Figures are single runs unless a count is given.

## Method

A link split lasts under a second, so a timer cannot hit its steps. A test build stopped the process (SIGSTOP) at a named crash point, and the machine then lost power, which dropped its unsynced writes. Twelve points, from `begin.apply.after` to `staging.remove.before`, ran against the leader, a follower and all three, with the witness file deleted and kept. Nine clusters ran side by side, with one checked benchmark at 60,000 writes/s for each fault.

## A follower that missed 3 s never caught up

The checker passed and clients saw nothing. It showed only because the script, which moved leadership back to the same node before each round, failed with "did not catch up". That node stayed behind for five minutes, while the shard ran on two replicas.

The first guesses were wrong: a log truncated past the follower, and a refused snapshot. Logging Raft's progress showed `StateProbe`, with a match index that gained 36 entries in 2 s while the log gained 470. Two loops fed each other:

- Raft answers every heartbeat response of a probed follower with up to 1 MiB of entries. Linearizable reads send hundreds of heartbeats a second, so copies of one message filled the connection's 64 MiB queue.
- A full queue was reported as `ReportUnreachable`, which starts a probe. The acknowledgement of an old copy ended it, Raft sent a whole 8 MiB window, and the queue was full again.

Now a probed follower's heartbeat responses reach Raft once in 200 ms, a full queue is not reported, and a recovery query restarts a probe only if Raft would otherwise send nothing. The three changes were measured together.

| After a 3 s pause of the leader | Before | After |
|---|---|---|
| The node was still behind 16 s later | 4 of 9 | 0 of 18 |
| Probes for 100 reads, in simulation | 103 | at most 4 |

Sending probes without entries was rejected on paper: Raft would still read 1 MiB from the log for each, and every election would take another round trip.

The same logs showed missing replicas receiving their snapshot twice, 180 to 290 MB each. Raft had not asked for the first, so it ignored its success and asked for its own. The leader now acknowledges the snapshot's index for the follower.

## Clients missed a restarted cluster for 6 s

After all three machines lost power for about 4.5 s, writes paused for 11.1 to 11.7 s in 4 of 4 runs at the first crash point, although the logs showed leaders within a second of the restart. Clients had redialed, the kernel had acknowledged their Hello, and then the machine was gone. With nothing to retransmit, they waited out the 10 s dial timeout.

A shorter timeout would make 5,000 clients redial a node that is only busy. TCP keep-alive probes, each second and only during the handshake, tell the two apart. The pause is now 4.1 to 6.4 s over 24 runs.

## A failover spent the budget that its end needed

A leader cut off from its peers, but not from clients, failed 23,685 and 19,215 requests in two partitions. Retries against it emptied the retry budget. The new leader then refused part of the backlog, and the clients had nothing left to retry with. With a budget for each cause, the same two partitions failed 7,979 and 0, and after the catch-up fix 0 and 0.

A leader's failure can still fail requests as `OVERLOADED`: none in 14 of 24 power losses, and at most 6,836 of 840,000; up to 92,499 after a pause. A second of backlog arrives at once, and these machines had little headroom.

## The directory's leader drowned in its own pages

1,020 nodes on 102 machines lost the zone of the system leader, and with it a replica of each of 10,000 shards. When the repair began, replies slowed. A node that waits reports every tick, and each report was answered with all that the node lacked, up to 512 KiB. Nodes abandoned their relays, so the leader did this for 680 of them. Now it remembers what it has sent, and repeats a page only after 2 s without progress.

| | Before | After |
|---|---|---|
| Sent by the busiest leader during the repair | 1,280 MB, up to 53 MB/s | 111 MB, up to 11 MB/s |
| Every shard has three replicas, 30 s timeout included | 141 s | 86 s |
| Failed or unknown requests | 29,939 of 39 million | 23 of 21 million |
| Longest write pause of any shard | 13.9 s | 5.3 s |

The runs are not equal. Only 24 of the 34 drivers left a result in the second, so its load may have been 30% lower, and its shards held less data. An idle cluster was repaired in 45 s.

In both loaded runs the system shard still changed its leader once during the repair, and the new leader waited another 30 s. Moves were paced only for each node, so a machine with ten nodes ran 80 at once, and over 4,000 began within 6 s. [placement.md](placement.md) has the pacing by machine that followed, and two causes of such a change.

## Smaller faults

- With `--verify` and a paused replica, `GetSplit` took 2 s, and the benchmark's 500 ms polls never saw a completed split. Verification now gets half of the caller's deadline.
- The benchmark gave up when leadership changed as its split began.

## The second series

After the event loops, the appointment, the disk scheduler and snapshots in rounds, the runs were repeated on twelve clusters side by side: 224 faults at 60,000 writes/s, with stops from 0 to 30 ms after an appointment. None lost or repeated a write. They found four faults, and each now has a test that failed before its fix.

### `shard verify` stopped a healthy replica

After a power loss, one replica reported a table with a bad magic number. A missing fsync was the first guess, and wrong: the verification listed the store's directory, and so read the output of a running compaction, which has no footer yet. The simulation turns off Pebble's background work, so it never has such a file. The replica stopped as corrupt and was rebuilt. Replicas compact at about the same time, so one command could have stopped several. It now reads Pebble's live tables. With `shard verify` in a loop under load, the old code stopped five replicas in 4 clusters of 6, two of them in one shard. The new code stopped none in 123 verifications on 6 clusters.

### One fast clock delayed expiry

With one clock 4 s ahead, 2 runs of 8 had holds that outlived their TTL by over 1 s. Both had a congested link. A sample widened by that congestion was the first guess, but in one run no follower lagged enough. The cause was the guard against frozen leaders: when two clocks disagreed, it discarded the third's sample after 200 ms, and TTLs counted from the later of the two.

| Option | Result |
|---|---|
| Wait 2.5 s for the third clock | A frozen leader with a silent follower then held a write for 2.5 s, and its test failed |
| Wait while the third node sends anything, 600 ms if it is silent, and 2.5 s at most | Kept |
| Send the monotonic clock in pings, to tell a step from a freeze; move pings off the connection that carries entries | Not built |

| Runs with a late expiry | Before | After |
|---|---|---|
| One wrong clock | 2 of 8 | 0 of 8 |
| A fast clock, and another replica delayed by 400 ms, 6,000 writes/s | 4 of 4 | 3 of 8 |
| The same at 60,000/s | 8 of 8 | 8 of 8 |

So the fix is partial. At 60,000/s the delayed replica was up to 12 s behind, and its pings queue behind its entries, so it probably counts as down; that was not traced. The waiting also costs latency under this double fault: the worst second's p99 rose from 0.5 s or less to as much as 7 s. Ten of those violations were labelled stale reads or phantom writes. With the limit on lateness lifted, eight more runs had no violation of any kind. Since traced and fixed: see [log-time.md](log-time.md#a-wrong-clock-and-a-congested-voter).

### A leader with a full disk kept its leadership

A transfer waits until control entries are applied. The leader's disk filled as the split began, so it could not write the begin entry, and refused writes for 3.5 s, until space was freed. A stalled leader no longer waits for control entries. The longest pause in 12 more runs was 0.97 s.

### `cluster status --wait` let a second node stop

A follower counted as current for 0.5 s after its last answer, even with its connection closed. One rolling restart of eleven therefore stopped two nodes, which were slow to start on capped disks, and paused writes for 20 s. The status now also requires a live node. Eleven more restarts, on uncapped disks, failed no request.

### Still open

- One rolling restart at 60,000/s, with each node down for 20 s, refused 279,972 requests after the second node stopped. Its peer had just caught up. The cause was not isolated; [repair.md](repair.md) closes two that fit.
- After one-way partitions between all three nodes, writes resumed 3 to 4 s after the heal. In the one run examined, the connections were back within 1 s; the election backoff is the suspect. It was TCP's backoff: see [transport.md](transport.md#resuming-after-a-one-way-partition).
- In a zone loss on 30 machines, the system shard again changed its leader during the repair. No transfer was logged, so it was probably an election on a saturated machine. Pauses reached 5.9 s during the repair, against 1.4 s at the loss. See [repair.md](repair.md).

## The third series

130 more faults at 60,000 writes/s (8 of them at 6,000), with no violation. [docs/performance.md](figures-at-7744f2b.md#on-separate-machines) has the tables.

### Reaching the replay

The second series never stopped a node in the replay, because there was nothing to replay. A run is a flush of the parent, and at 60,000 writes/s the parent flushes every 6.8 s, while those copies took a second or two. A copy paced to 18 s leaves two runs. The test build now tags each ingestion with the replica's stage, and writes a marker before it stops. All 24 runs reached their point: before the first ingestion, between the two children of either run, or between the runs.

### An overloaded shard did not cut over

With 5,000 clients, two link splits of three took 33 and 18 s. In the first, the progress showed "3 of 3 replicas ready" for over 25 s, while 300,000 requests failed. A run with a slow leader had shown the same for 9 s.

A member counted only if it was also current: its reported applied index had to be from the last 50 ms, or within 2 MiB of the log's end. A report is one round of replication old, and the log's end is another round ahead. At 20 MB/s, no follower can therefore be current once replication takes over 50 ms, however fast it applies. The shard that most needed its split got it only when the queues happened to drain. Learners and leader transfers use the same test.

| Option | Result |
|---|---|
| Slow admission while a majority is ready but not current | Not built: it refuses writes, and does nothing for a link that is merely long |
| Drop the 2 MiB limit, and keep only that of 450 ms | Not built: on a fast network, a follower that applies 450 ms late could lead a child |
| Compare with the commit index of the newest tick whose entries have all committed | Kept. While replication takes under a tick, it is the old rule |

| | Before | After |
|---|---|---|
| Simulation, 150 and 300 ms of delay, about 25 MB/s: cutover within 1.5 s | 0 of 2 | 16 of 16 |
| Link split with 5,000 clients, on different machines each time | 33, 3.9, 18 s | 3.8, 2.7 s |

Replication slower than 450 ms still postpones a cutover. Two such rounds are already near half of the promised pause.

### The open items of the second series

| Item | Now |
|---|---|
| Late expiry with a fast clock and a delayed replica | 0 of 18 runs, against 11 of 16 |
| Writes after a one-way partition heals | 0.3 to 1.1 s in 8 runs, against 3 to 4 s |
| A second change of the system leader during a zone's repair | None, in one run on 30 machines. The longest pause fell from 5.9 to 2.5 s, and the repair took 195 s instead of 124 s. Its last 1% took about 35 s |
| Refusals in a rolling restart | **Still there**, in 1 run of 6: 112,642 |

In that restart, storage pressure was 0 on every node, and the first two stops refused nothing. The third made a node leader that needed 2.3 to 2.9 cores where its peers had needed about 2, on a host that took 8% of its time in one sample. As followers, it had used 8% of its cores and the other candidate 11%, so CPU use did not predict that. Refusals went on for over 15 s after the stopped node was back. Automation was frozen, so nothing moved the leadership. The leader was not profiled.

### Still open after the third series

- **Disk-bound relief at 20 MiB/s did not come in 140 s**, in six runs. The cap was chosen to keep the rates far below the tunnel's limit. It also makes the target unreachable by moves: a child of 1 GiB needs 51 s at the cap, and the children had grown to 1.5 GB. Each child needs two moves before no old node holds both, and those run one after the other. Goodput during the moves was 14,000 to 42,000/s. An unsplit shard offered 35,000/s applied 30,000/s, so within the run the moves gained nothing. These machines also cannot show 25 ms: without a cap, p99 was 35 ms.
- **5,000 clients fared worse than in the second series**: four link runs of five failed requests, against one of three. The machines differed, and the commits were not alternated, so a regression is neither shown nor excluded.
- **A leader whose packets are delayed by 400 ms** keeps its leadership. With a follower's clock fast as well, it served about half of 6,000 writes/s and a tenth of 60,000/s. The two faults were not separated.
- **34 simultaneous scatters on 1,020 nodes timed out**, with 2-core machines that were 70 to 95% busy without load. The system leader's machine had no idle time, and the leader got a tenth of a core. Each poll of a scatter plans over all 10,000 shards, which is the suspect; it was not profiled. The smaller machines were chosen to save cost, and a rehearsal on nine of them had not shown the problem. Of 34 splits there, 11 drivers were still in their final checks when they were ended.
- **A catch-up stays paced after the load ends.** A follower that had missed 10 s at 60,000 writes/s needed 11.6 s on one machine, although the load ended a second after its restart. The pacing lasts 10 s after a delayed write, at 8 MiB/s when the log does not grow. `shard verify` waits for it.
- **The benchmark can split twice.** If the leader dies before it answers `SplitShard`, the benchmark asks again about 10 s later, and splits a child. Its final scan also gives up if other drivers keep the shard overloaded.

## Not fixed after the first series

- **All three clocks set back by 60 s.** The promises assume a majority of right clocks. Holds expired late, and early when the clocks returned: 318 violations. Writes were refused as `DEADLINE_PASSED` until then, because clients take deadlines from the nodes' clocks, and log time cannot go back. One clock that was wrong by 4 s or an hour, either way, had no effect.
- **A saturated network collapses.** With 5,000 connections a packet carries one request, and the leader's tunnel used a whole core at 40,000 writes/s. At 60,000/s, clients timed out and tried other nodes, attempts rose to 3.7 and 9.1 a write in the worst second, and goodput halved (two runs). Admission control sees only the queue behind the socket. In the second series the tunnel was as saturated, but 60,000/s were served through a link split, with 0, 1,711 and 0 failures.
- **Latency alone triggers no relief.** A 2 GiB shard on disks capped at 60 MiB/s held 60,000 writes/s at a p99 of 100 to 260 ms. Nothing was refused, and in 65 s it neither split nor moved. Since fixed: see [disk-scheduling.md](disk-scheduling.md) and [relief.md](relief.md), also for the next item.
- **A slow disk makes relief slow.** At 40 MiB/s and 90,000 writes/s the shard split by itself and began two moves. One had not ended after 75 s of surge, and goodput had fallen from about 75,000/s to 45,000/s, probably because snapshots and the children's compactions share the disk. At 40,000/s, `time_to_relief_seconds` reported 5.7 s although the last 35 s had a p99 above 400 ms: it takes the first 3 good seconds, not the last bad one.
- **34 simultaneous splits at 30,000 writes/s each**, with `--verify` and several hot shards on some 4-core machines, failed a tenth of their requests, and one shard was nearly stalled for 9 s. The cause was not isolated. At 10,000/s each, none failed.
- **Founding 1,020 nodes** takes 16 s, so the early nodes win the elections: 0 to 22 leaders a node. Balance made that 8 to 11 within 10 s.

## Was the 5,000-client run a regression?

The second series failed more requests than the first, on other machines. So we alternated `3db0fe2` and `fc5aa47`,
nodes and drivers alike, three times on each of two clusters: TLS, 5,000 clients, 60,000 writes/s, 256 MiB, no disk cap.

| Build | Failed or unknown | p99 of the worst driver, s | Split, s |
|---|---|---|---|
| `3db0fe2` | 242,000, 0, unknown; 0, 0, 0 | 5.2, 1.2, 0.5; 1.1, 0.9, 1.2 | 19, 3.3, unknown; 1.1, 0.7, 3.0 |
| `fc5aa47` | 165,000, 0, 0; 0, 0, 0 | 3.3, 1.2, 1.2; 1.1, 1.1, 0.8 | 7.0, 1.3, 1.5; 2.0, 1.8, 1.0 |

No difference shows. Both builds failed in the first three minutes of one cluster, and not afterwards. In the run marked
unknown, one driver's scan was refused as overloaded, so it gave no result; the other three failed nothing.
