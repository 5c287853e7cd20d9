# LOAD-25: one large put deposed its node's leaders (partly open)

**Found by** the model tester `links`: `links/large-put-deposes-leader.sh`.

**Symptom.** With every node limited to 20 Mbit/s and no fault, a put of 1 MB started elections in the shards that its node led, and small unary writes ended as unknown. No answer was wrong.

**Cause.** Entries and heartbeats of all shards share the control lane, and only a complete frame counted. Followers campaigned after 0.6 s of one frame, and the leader, which got no responses, would step down after 0.8 s.

**Fix.** The transport reports the progress of an incomplete frame. The receiver postpones its election timers and tells the sender, which postpones its step-down (`leadership/frame_progress.go`). The wait behind one such frame is not congestion. Progress does not count for a frame that needs over 1.2 s, for a shard that is splitting or within 2 s of its cutover, or if the link is slower than the traffic, so [a leader without bandwidth](bug-load-3-capped-bandwidth.md) is still replaced.

**Safety.** Only timeouts change. No vote, commit or read depends on a report. Both releases ignore the two new fields, and send no reports.

## What failed

| Version | Result |
|---|---|
| Only the receiver judges a frame, by the traffic before it | A leader whose large puts began after its cap stayed for 2.3 to 3.9 s in the simulation. Only the sender knows what queues behind a frame, so it now answers a report with `is_backlogged`, on the ping lane |
| Frames of up to 4 s, in every shard (542a416, undone by 1b9cf5b) | With only the leader capped at 6 Mbit/s, one put paused another shard at its cutover for 2.4 to 2.8 s, and for up to 4 s under a leader of 729ebc2. The model tester `flushes` found that |
| Frames of up to 1.8 s, except around a cutover | It kept leaders at 10 Mbit/s if the link dropped nothing. But followers do not know of a split whose begin entry is behind the frame, and one of 40 such trials had a write of 2.2 s |
| The sender reports a backlog once its average exceeds the link's rate plus one frame | Its replication window kept it below that. An overloaded leader at 20 Mbit/s stayed for over 2 s on 9 of 30 seeds. Its recent entries together must now fit in 1.2 s |

## Results

Three processes with `tbf` on every node, 200 small writes a second, and one put of 1 MB in each of ten trials. Four clusters shared three cores.

| Links, and their queue | Trials with a new leader before, after | Longest write before, after; s |
|---|---|---|
| 20 Mbit/s, 3 s | 10, 0 | 2.0, 0.9 |
| 16 Mbit/s, 3 s | 10, 0 | 2.4, 1.0 |
| 20 Mbit/s, 0.1 s | 10, **1** | 2.4, 0.8 |
| 16 Mbit/s, 0.1 s | 10, **5** | 4.4, 1.0 |

**Tests.** `TestLargePutOnSlowLinksKeepsLeader` fails without the fix. `TestReportsProgressOfIncompleteFrame` covers the transport. `TestSplitBehindLargeFrameOfCappedLeaderPausesBriefly` and `TestCutoverDoesNotWaitForLargeFrameOfCappedLeader` fail with the rules of 542a416. The other tests of `scenario_large_frame_test.go` require that a capped leader is replaced.

**Cost.** A leader whose link alone is slow, but carries its traffic, can stay through a frame. With only the leader capped at 6 to 14 Mbit/s, and a split that began behind the put, the longest write of 40 trials took 1.7 s instead of 1.2 s, and a typical trial's 0.9 s instead of 0.7 s. In the simulation, a leader at 16 or 20 Mbit/s with a queue of large puts is replaced after up to 1.6 s instead of 0.9 s. At 30 Mbit/s it still led after 6 s on 1 of 30 seeds, against none before; that was not traced. Each message with entries takes one more lock.

## What remains

- A frame that needs over 1.2 s, as 1 MB does below about 15 Mbit/s, is still silence: `TestKnownBugLargePutOnSlowLinksDeposesLeader`. A longer timeout cannot keep both the leader and the pause, because every write of the node's shards waits behind the frame, and only an election moves them to an idle link. That holds even if all links are equally slow. A full fix would interleave large entries with other shards' messages, which changes the peer protocol and was not tried.
- A frame that overflows a link's queue loses packets, so the leader can call itself slow and hand over. The simulation's links drop nothing, and do not show this. Discounting such losses would hide a bad link from a workload of large values, and was not tried.
- With only the leader capped at 14 Mbit/s behind a queue of 3 s, three consecutive puts of 1 MB at another shard's cutover can pause its writes for over 2 s: 2.2 and 2.6 s in 2 of 40 trials without the fix, and 3.5 s in 1 of 50 with it. The cause was not traced. Such a queue lengthens round trips, and so the timeouts, as in LIMIT-5.
