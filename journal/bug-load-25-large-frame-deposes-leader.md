# LOAD-25: one large put deposed its node's leaders

**Fixed for an isolated put, by [fragments](#the-third-attempt-fragments).** The first fix, 542a416, was undone because it broke the 2 s pause. With only the leader capped at 6 Mbit/s, one put of 1 MB paused another shard's writes at its cutover for 2.4 to 2.8 s, and for up to 4 s under a leader of 729ebc2, against 0.6 to 0.9 s without it. The model tester `flushes` found that with `capped-leader-large-put-at-cutover.sh`. A next attempt must tell a leader that alone is slow from links that all are. The next sections describe 542a416.

**Found by** the model tester `links`: `links/large-put-deposes-leader.sh`.

**Symptom.** With every node limited to 20 Mbit/s and no fault, a put of 1 MB started elections in the shards that its node led, and small unary writes ended as unknown. No answer was wrong.

**Cause.** Entries and heartbeats of all shards share the control lane, and only a complete frame counted. Followers campaigned after 0.6 s of one frame, and the leader, which got no responses, would step down after 0.8 s.

**Fix.** The transport reports the progress of an incomplete frame. The receiver postpones its election timers and tells the sender, which postpones its step-down (`leadership/frame_progress.go`). The wait behind one such frame is not congestion. Progress does not count if the link is slower than the traffic, so [a leader without bandwidth](bug-load-3-capped-bandwidth.md) is still replaced.

**Safety.** Only timeouts change. No vote, commit or read depends on a report. Both releases ignore the two new fields, and send no reports.

## What failed

At first only the receiver judged a frame, by the traffic before it. A leader whose large puts began after its cap then stayed for 2.3 to 3.9 s in the simulation. Only the sender knows what queues behind a frame, so it now answers a report with `is_backlogged`, on the ping lane.

## Results

The script, on four cores of a machine with a load average of 75 to 325. Each pair is one run's rise of the terms and failed unary writes, of 1,021.

| `LINK_RATE` | Before | After |
|---|---|---|
| 20 Mbit/s | 13 and 65; 9 and 53 | 0 and 0 in three runs |
| 14 Mbit/s | not run | 0 and 0 |
| 10 Mbit/s | 13 and 12 | **2 and 28; 4 and 21** |
| The same with `QUEUE_LATENCY=3s`, which drops nothing | not run | 0 and 0 |
| 6 Mbit/s | 17 and 304 | 0 and 0 in one run, but **all five runs failed** before `is_backlogged`, which does not help here |
| The same with `QUEUE_LATENCY=3s` | not run | **4 and 81** |

`pause/lossy-node-at-cutover.sh` with `FAULTS=limit300kbit:L` still passes: the longest write of six trials took 1,015 ms.

**Tests.** `TestLargePutOnSlowLinksKeepsLeader` fails without the fix. `TestReportsProgressOfIncompleteFrame` covers the transport. `TestLargePutsDoNotKeepLeaderWithCappedBandwidth`, `TestQueueOfLargePutsDeposesLeaderThatWasCappedEarlier` and `TestLeaderThatHearsNoFrameProgressIsReplaced` guard the other side.

**Cost.** In the simulation, a leader that is capped at 6 to 20 Mbit/s and then gets 1 MB every 0.3 s is replaced after 1.2 to 1.6 s instead of 0.8 s. A leader whose link alone is slow, but carries its traffic, can now stay through a large frame, and its writes wait for that frame, up to 4 s. Each message with entries takes one more lock.

## What that fix left open

- At 10 Mbit/s or less, the frame fills the link for long enough that the leader can call itself slow, by its round trips or by the packets that a full queue drops (18% in one run). Its followers can call it impaired, and TCP can starve one of them. The simulation's links drop nothing, and do not show this. A lead is to discount these samples during a frame, but that must not hide a bad link from a workload of large values. It was not tried.
- A frame that needs over 4 s is still silence (`TestKnownBugFrameOfOverFourSecondsDeposesLeader`).

## The second attempt, also undone

bcc60c2 restored that fix for frames of up to 1.2 s, except in a shard that was splitting. A limit of 1.8 s broke the pause. At 16 to 20 Mbit/s, leaders changed in 6 of 40 trials instead of all. But a model tester capped only the leader, and measured another shard's writes through a split:

| Case | Trials over 2 s with bcc60c2 | Without it |
|---|---|---|
| A leader of 729ebc2 at 5 or 6 Mbit/s, and eight puts of 300 KB | 11 of 38, up to 4.5 s | 0 of 18 |
| One release at 14 or 15 Mbit/s, and two puts of 1 MB | 6 of 92, up to 2.3 s | 0 of 92 |

No timeout keeps both the leader and the pause: every write of the node's shards waits behind the frame, and only an election moves them to an idle link. A fix would interleave large entries with other shards' messages. That changes the peer protocol, and was not tried.

**Without either fix**, large puts at a cutover still exceed 2 s now and then: three of 1 MB at 14 Mbit/s behind a queue of 3 s, in 2 of 40 trials, and several of 200 to 400 KB at 3 to 5 Mbit/s beside a node of 729ebc2, in four trials, for up to 2.9 s. The cause was not traced.

The simulation did not show that case in 24 runs: two seeds, a leader capped at 3, 5 or 8 Mbit/s, with and without queued pings, and five puts of 200 or 300 KB to the splitting shard, 0.5 s apart from the cutover on. The longest write took 666 ms. Those runs had no node of 729ebc2, and their links drop nothing.

`TestKnownBugLargePutsOnCappedLeaderPauseCutover` shows such a pause with eight puts of 300 KB, 0.3 s apart, on a leader capped at 8 Mbit/s. A small write took 2.8 to 3.5 s with 4 of 16 seeds, at most 0.9 s with the others, and at most 56 ms with puts of 300 bytes. Whether the real runs had the same cause is not known.

## The third attempt: fragments

`protocol/fragments` sends an isolated append of 128 KiB or more in acknowledged fragments, with a window that follows the queueing delay. Heartbeats and other shards' entries pass between them, and no timeout changes. A stream of large appends, and those of a shard around its cutover, go whole as before. So a leader without bandwidth is still replaced, and a hot shard is not held to a window that saturated cores would close.

Three processes with six shards, each behind `tbf` with a queue of 100 ms, small puts on all shards, and three puts of 1 MB at each rate. One run of each build, at the same time:

| | Before: new terms; the put's seconds | With fragments |
|---|---|---|
| 20 Mbit/s | 0, 15, 7; 1.1, 2.7, 1.2 | 0, 0, 0; 1.3, 1.3, 1.3 |
| 10 Mbit/s | 26, 18, 9; 8.2, 3.6, 6.4 | 0, 0, 0; 2.6, 1.7, 2.5 |

**What failed.** With fragments of 16 KiB and 25 ms of queueing, the term still rose in 7 of 8 simulations at 6 and 10 Mbit/s; with 4 KiB and 10 ms, in 1 of 12, at 6 Mbit/s. The build in the table queued up to 2 MiB, with which `TestReliefOfMildOverloadFailsNoWrite` refused 34 writes. Now 128 KiB behind the first append make a stream.

**Cost.** The shard's own writes wait for the put, where an election could free them if only the leader's link is slow. On a fast link, an isolated put of 1 MB takes six more round trips. Overlapping puts, and those at a cutover, are as before.

## What is left is the link's rate

The known-bug scenario was run with other sizes, 16 seeds each. It offers each follower eight puts in 2.1 s, over a link of 500 KB/s.

| Put, KB | Offered, as a share of the link | Least time to carry them, s | Last put answered after, s | Longest small write, ms |
|---|---|---|---|---|
| 100 | 0.67 | 2.3 | 2.3 | 202 to 231 |
| 150 | 1.0 | 2.4 | 2.4 to 2.5 | 558 to 1,172 |
| 200 | 1.3 | 3.2 | 2.5 to 3.3 | 793 to 1,304 |
| 300 | 2.0 | 4.8 | 2.8 to 4.9 | 590 to 1,765, and 2,730 once |

A put is answered before the least time only where the leadership has left the slow link. A small write follows at least one large entry in its shard's log, which takes 0.6 s in the last row, and a cutover needs several commits in a row. Fragments cannot help, because a log is ordered. So the pause holds up to the link's rate and beyond, and fails rarely at twice that rate. Closing that needs large values outside the log's order, or an election whenever a leader's link is slower than its traffic, which is the other half of this issue.

## A second put behind the first

A transfer whose window has met the link's queue has shown that the link is slow. It now holds up to 2 MiB behind it, and the next large append travels in fragments too. Before that evidence, 128 KiB still make a stream, so a hot shard on a fast link waits for nothing, and a third put still costs a capped leader its term.

Two puts of 1 MB, 0.2 s apart, on links of 14 and 20 Mbit/s: 40 of 40 simulations failed before, and none does now (`TestOverlappingLargePutsOnSlowLinksKeepLeader`). The other scenarios of large puts fail with as many of 20 seeds as before: three at 6 Mbit/s, and one election that is late at 1 Mbit/s. Two puts that start within the first few round trips are still sent whole. Real links were not run.
