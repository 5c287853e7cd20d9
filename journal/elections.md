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
