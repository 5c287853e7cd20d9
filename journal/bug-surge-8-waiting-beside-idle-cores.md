# SURGE-8: writes waited in gateways beside idle cores

**Found by** a model's runs of the fleet. A model wrote this fix.

**How it showed.** After a zone's loss, and most during its repair, writes spent 101 ms in the stage `gateway` on the median node and 708 ms on the worst. The leader's queue took 6 ms, and the time confirmation and replication 95 ms together.

**Cause.** On saturated cores, a round counts as 20 ms at most, because [credits would otherwise raise themselves](credits.md#each-changes-own-gain). So the target latency was 90 ms. A survivor counts as saturated from 75% of its cores if tasks wait, whoever uses them. Its writes were slow because the one remaining follower answered late, which less credit does not change. With a latency above the target, the node's credits converge to 512 / (1 - target / latency): about 930 requests at 200 ms, or 4,700 writes/s. The cap was meant to lapse once it left the cores idle, but gateway work, packets and copies kept them busy.

The target also left out the time confirmation and the fetch. With fetches of 150 ms, an idle leader had a backlog of 5,963 after 2.5 s of 4,000 writes/s in the simulation.

**Options.**

| Option | Why not |
|---|---|
| A floor of the recent minimum latency (on paper) | A shared core's latency has a low minimum and a high mean, and the mean decides what must be in flight |
| Deduct the node's own wait for a core from the round (on paper) | Tasks that have yielded, and unread sockets, are not in that signal |
| No cap | [Failed before](credits.md#each-changes-own-gain): 80,000 requests in flight, and elections |

**Fix.** The cap holds only once enough is in flight to cause such a delay: 5,000 small requests, or 80 ms of work, for each core that the process gets. The target includes the measured time confirmation, and the fetch up to 500 ms.

**Reproduction.** Three nodes of one core with 16 shards and 36,000 requests/s with TTLs. One node dies, and a process of high priority takes 40% of each survivor's core in slices of about 20 ms. One run each:

| Round trip | Build | Failed | p99, ms | `gateway`; `queue`; `time_confirmation`; `replication`, ms | Idle |
|---|---|---|---|---|---|
| 4 ms | Before | 0 | 593 | 162; 6; 60; 58 | 10% |
| | After | 0 | 464 | 65; 7; 75; 68 | 7% |
| 30 ms | Before | 195,000 | 3,090 | 1,373; 8; 77; 91 | 7% |
| | After | 0 | 458 | 75; 6; 71; 80 | 12% |

**Tests.** `TestBusyLeaderWithSlowFollowersLeavesNoBacklogInGateways`, `TestSlowFetchesLeaveNoBacklogInGateways`, `TestSaturatedNodeWithSlowFollowersGrantsWhatItsCoresCanServe`. `TestSlowCommitsRaiseCreditsOnlyWhileCoresAreIdle` moved to the credits, where it now runs the feedback loop.

**A true overload** got no worse. One shard on half a core, 140,000 writes/s from 1,000 clients, alternating, before and after. The drivers fell behind at times, which causes unknown writes in both builds.

| Timeout | Applied, thousands a second | Unknown | A quiet shard's p99, ms |
|---|---|---|---|
| 200 ms | 74, 74, 84; 90, 94, 87 | 11,059, 5,530, 16,075; 7,267, 17,321, 4,239 | 80, 94, 92; 68, 71, 97 |
| 10 s, one run | 83; 135 | 0; 0 | 293; 244 |
