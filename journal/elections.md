# Elections and idle groups

## Problem

etcd's Raft draws election timeouts from a global random source, so a simulation
cannot replay. A timeout is also too slow for a cutover or a killed process, and
heartbeats for 100 idle groups would use the idle budget of 5% of a core.

## Followers are never ticked

Replacing `crypto/rand.Reader` would control the draw, but for the whole process,
and so for every simulation running in it. Instead only leaders are ticked, which
draws nothing. A follower keeps its own timer, calls `ForgetLeader` after 500 ms of
silence, and `Campaign` after 600 to 900 ms. Owning the timer gave three shortcuts:

| Event | Action | Measured |
|---|---|---|
| A connection to the leader breaks | Followers campaign after 10 and 40 ms, in an order that differs by shard | Writes resumed 51 ms after SIGKILL at 60,000/s (one run) |
| A cutover | The named leader skips the pre-vote; the others follow after 30 and 60 ms, only if they have seen no new term | Leaders 15 to 17 ms after the commit entry (one run) |
| A tie | Candidates retry in rank order | Added after a crash point gave a pause of 2.03 s |

A false alarm is harmless, because the other follower still ignores pre-votes.
Timeouts count ticks, not time, so a paused process does not find them all expired.

## Quiescence

A leader that has been idle for a second, with every live follower current, sends a
last heartbeat and the group stops its timers. Pings between node pairs, one a
second, wake it when a member falls silent or restarts. A node with 100 idle
replicas uses 2% of a core (`directory.md`).

The weakness is any failure that leaves the node alive. A quiescent leader whose
store turned out corrupt left its shard leaderless until damaged replicas learned
to say so.

## A silent leader

The shortcut for a cutover above was later replaced by appointed leaders (`cutover.md`).

A fault test had once paused for 1.94 s of an allowed 2 s. `TestSuccessorOfSilentLeaderIsElectedInTime`
found two ways in which the election alone takes that long, and `client-retries.md` has a third. We cannot
tell which of them that run met. Simulated milliseconds until a successor leads, over 150 seeds:

| Fault | Change | Median, maximum before | After |
|---|---|---|---|
| The leader is isolated | Followers campaign in rank order, at 600 and 700 ms | 650, 1,221 | 574, 640 |
| And the first pre-votes are lost | A failed pre-vote is repeated after 150 to 250 ms, not a full timeout | 856, 1,828 | 826, 1,293 |
| The leader sends, but receives nothing | It steps down after 0.8 s of silence. Raft's own check takes 1 to 2 s | 2,071, 2,686 | 1,340, 1,414 |

The three changes were in one build, and each fault exercises mainly one. The last row broke the 2 s promise.

The 500 ms that a voter waits before it grants a vote did not change, so a spurious election still needs that
much silence on two followers. Traces of 13 overloaded runs (2-core nodes with 5,000 clients, and 690,000 writes/s
on 8 cores) and of two on capped disks show no election after the first.

A quiescent group noticed a silent leader only after 2.5 s without a ping. A follower that forwards a request now
expects a heartbeat within 200 ms, and its pre-vote wakes the other. Letting a quiescent follower grant that
pre-vote at once would save 0.5 s more, but one broken link would then move the leader back and forth.

## One fault at a cutover

A leader that stopped receiving just before its commit entry paused writes for 2.02 to 2.35 s on real processes, and
one with a full disk refused them for 5 s. `TestAnyOneFaultPausesCutoverBriefly` now crosses nine faults, three
roles and eight steps. It found three causes:

| Fault | Simulated pause | Cause | Change |
|---|---|---|---|
| A leader or appointee receives nothing | up to 1.69 s | It steps down after 0.8 s, but its followers heard it until then, and waited 0.6 s more | It tells them, and they campaign at once |
| A full disk | over 3.2 s | A leader handed over only 5 s after its start, so that full nodes would not pass leadership around, and a child's leader is new | Pings say whose disk is full. A leader hands over at once, only to a voter with space, and its refusals meanwhile are retried |
| A stalled disk | over 3.4 s | Only unapplied entries counted as a stall, and a leader whose fetches hang proposes none | A running fetch counts too, after 0.8 s |

The longest of 864 simulated cutovers then paused for 1.37 s, and of 60 on real processes, on a shared machine, for 1.15 s.

**Wrong guess:** that the simulation's ordinary clients could measure this. They send to a random node, and wait out
their timeouts on a paused one, so 75 of 216 cases "failed" for reasons that the Go client does not share.

In one run on real processes, with the leader's file system shrunk to 400 MiB free as it proposed the cutover, no request
failed, and writes paused for 51 ms. A stalled disk was tested only in the simulation.

## The resulting rules

Liveness is tracked between nodes, not for each shard or connection. Only a round trip proves life, and any message can carry one, so only idle pairs of nodes exchange pings, one a second.

A leader whose followers keep up sends them only entries and the rounds of reads, which also carry the commit index. 200 ms after the last, one heartbeat tells them to rely on the liveness of its node. Followers that lag, or have not applied a control entry, get heartbeats every 100 ms.

| Event | Result |
|---|---|
| The control connection to a node breaks, or it completes no round trip for 2.5 s | it is suspected, and its followers campaign |
| A shard had a request in the last second, and its leader's node is silent for 0.25 s | one ping for all such shards. At 0.6 s, the followers campaign |
| A follower forwards a request, and hears nothing from its leader | it campaigns after 0.6 s |
| A leader's task queue is stuck | its node wakes the followers, which campaign after 0.6 s |
| A leader hears no majority for 0.8 s | it steps down, and tells its followers |
| A leader is [slow or stalled](../docs/cluster.md#slow-and-stalled-leaders), or its disk is full | it hands over |
| A peer's kernel acknowledges nothing for 2 s (Linux only), or its process for 10 s | the connection is replaced, so that TCP's backoff does not outlast a partition |

Slowness must not cause more packets. Once round trips to a node, or to most nodes, queue for over 50 ms, the timeouts of suspicion and elections grow by four times the excess, by at most 3.8 s. A node makes at most 20 extra pings of suspects, 30 redials and 50 repeated campaigns a second. A first dial may take 15 s, and messages wait for it.

An isolated append of 128 KiB or more travels in acknowledged fragments, between which heartbeats and other shards' entries pass. A stream of them, and those of a splitting shard, are sent whole, so a leader whose link cannot carry them is replaced ([LOAD-25](../README.md#known-issues)).
