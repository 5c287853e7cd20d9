# LOAD-11: a rolling restart refused requests (no defect found)

**Found by** one benchmark run of six at 60,000 writes/s, in [separate-machines.md](separate-machines.md). Its third stop made a node
leader that needed 2.3 to 2.9 cores where its peers had needed 2, and automation was frozen. That fits refusals above that node's
capacity. It was not profiled, so the cause is not proven.

Nodes that share cores have no capacity of their own, so these runs limit each node's disk instead. Each node was down for 20 s.
The processes had `--disk-throttle 5MiB`, under which a closed loop applied 12,900 writes/s for 13 s.

| Nodes | Load | Before the next stop | Failed or unknown | Catch-up |
|---|---|---|---|---|
| Simulated | 50, 70 and 85% of the log's bandwidth | the replica is current | 0, 0, 0 | 21, 50 and 124 s |
| Processes | 5,000/s | `cluster status --wait` | 0; the longest pause was 177 ms | under 40 s |
| Processes | 8,000/s | `cluster status --wait` | 0 | not in 170 s of load; then within 15 s |
| Processes | 8,000/s | 2 s, as `--faults stop-leader,stop-leader,stop-leader` does | 150,510, with pauses of 10.7 and 6.5 s | |

No run that followed the documented procedure failed a request. In the last row, the majority needed a replica that was 20 s
behind. Its failures ended by themselves, and no write was lost or repeated. In the third, `--wait` rightly held back the second stop.
We did not measure whether that node's disk had any bandwidth to spare.

An earlier run without a throttle, at 20,000/s on three shared cores, failed no request either.

**Tests.** `TestRollingRestartOnBusyDisksFailsNoWrite` is the simulated case at 70%, with 5 s of downtime.
Retries also outlast a kill, so it requires that another node leads before each process exits.
`TestMildOverloadFailsOnlyItsExcessAndEnds` offers a frozen cluster 1.2 times its capacity: it serves over 90% of that capacity, and
no write fails or is slow from 3 s after the overload. The simulated client has no limit on requests in flight, so some of its writes can end unknown.

**An attempt at a failing test** stopped the leader of a simulated cluster at 85% of a leader's CPU capacity, with 100 writes/s, and charged its successor 40% more. The successor still led after 60 s, and writes still took over 300 ms, but none had failed. Without the extra cost, none was slow. The test was not kept.

## On separate machines

A model repeated it at 6233b488, with TLS, disks capped at 125 MiB/s and every answer checked. Each node got SIGTERM as soon as the previous one's `/readyz` passed, as the manual says.

| Cluster and load | Down for | From SIGTERM: exited; ready, s | Failed or unknown | The sale's worst second |
|---|---|---|---|---|
| 3 nodes of 4 cores, frozen; one shard at 60,000/s | 0 s | up to 0.5; 1.5 to 3.4 | 0 | 569 ms |
| The same, twice | 20 s | up to 3.0; 27 to 38 | 0, 0 | 393, 422 ms |
| 15 of the fleet's 24 nodes; that sale and 256,000 other writes/s | 0 s | 0.3 to 0.7; 6 to 19 | 0 | under 1 s; other shards' 3.9 s |

So the failures did not recur in 24 restarts. Their cause stays unproven.

**Why a node of the fleet takes 9 to 12 s to return.** Its start reads the part of the log that has no index files, 1.1 GB in the traced node, at the disk's 125 MiB/s. The log is written past the page cache, so none of it is cached. It is that long because the stores flush only after a third of the memory tables' budget. A crash costs the same.

Flushing the stores before a stop would move those seconds to a time when the node still votes. That was not built: no request fails, and the rolling restart would take as long.
