# A follower on a slow link counted as current only by chance

**Problem.** `TestBusyShardCutsOverDespiteSlowReplication`, with 300 ms between all nodes, failed for seed 1 once an unrelated timer had shifted the simulation's random numbers. The cutover was proposed 1.26 s after both followers were ready. A model traced and fixed this.

**Cause.** A follower was current if its report had the commit index of exactly one replication latency ago. Its report is also late by the time to apply an entry, and to send the next report. In the trace, both followers missed that index by 1 to 20 entries at nearly every tick, and the cutover needs both at one tick.

**Fix.** The index is that of a third more than the latency ago. Below three ticks (150 ms) of latency nothing changes.

| Commit | Seeds | No cutover in time | A write took 2.0 to 2.3 s |
|---|---|---|---|
| f81485f6 | 160 | 0 | 5 |
| c67c6c59 | 80 | 2 | 0 |
| With the fix | 120 | 0 | 3 |

The last column is older, and is not fixed: a forwarded write alone takes up to 1.2 s on those links.
