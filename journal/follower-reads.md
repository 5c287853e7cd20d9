# Follower reads

## Problem

Every page view of a sale scans the hot leader, while two followers with the same rows are idle.

## Design

A follower batches its reads into rounds, with the leader's own code (`shard/reads`). For each round it asks the leader, which treats the query as a read of its own: a round of heartbeats, the settled index, and the check of clocks. The reply has the index and the read time. Raft's forwarded ReadIndex would skip the last two.

A follower serves only the simple case, and reroutes the rest to the leader:

| Case | Why the leader |
|---|---|
| A record is due to expire | only the leader can advance log time |
| The response ends inside a partition | the next request must find the pinned snapshot |
| The read meets a lock | see below |
| A round takes over 200 ms | the follower lags or is cut off, and takes no reads for 2 s |

## Wrong guesses

- The reply at first raised the follower's commit index as soon as the term of its entry matched. A restored disk can hold another entry with the same term and index. The leader now holds the reply until the follower has acknowledged that index, as Raft does for a heartbeat. Some such step is needed, because a leader can withhold its commit index for 200 ms.
- A read that met a lock waited on the follower's node. There it cannot hold back later prepares, and one starved for 500 ms among continuous reservations.

## Spreading

| Signal | Result |
|---|---|
| Always spread | Rejected, not measured. A follower's read takes one more round trip, and every client would dial every voter |
| A client's own count of unanswered reads | Not built. Thousands of clients with one scan each never see a backlog |
| A flag in the replica's responses | Chosen. It is per class, so scans do not move gets. It is set once *concurrent* reads take an estimated eighth of a core, so one export stays on the leader. Followers set it too, which keeps reads spread |

A scan of 1,500 rows took about 0.75 ms of CPU in a profile, hence the estimate of 30 us and 3 ns a byte. The 1 us of a get is a guess. The sender takes the voter with the fewest unanswered requests, and marks the request `to_follower`. Without that mark, a client with a stale route would be served by a former leader, and never learn the new one. A read that comes back goes to the leader.

`Config.SpreadsAllReads` (`--eager-follower-reads`) sets the flag under any load. It is on in 3 of 7 seeds of the simulation's random faults, in `TestRandomFaultsWithFollowerReads`, with transactions and range deletes, and in `TestFaultsWithFollowerReads` on real processes.

## Measured

`bench onsale --local-nodes 3 --cores-per-node 1 --freeze-automation --no-split --connections 16 --shard-size 64MiB --duration 6s --rate 2000 --scanners 32 --scan-timeout 2s`, in /dev/shm on a shared machine. Runs alternated.

| Build | Scans/s | Write p50 (ms) | Write p99 (ms) |
|---|---|---|---|
| 7502f6a | 849, 1,078, 1,134 | 5.2, 4.7, 4.5 | 17, 15, 13 |
| Spread | 2,341, 2,777, 2,920 | 8.3, 7.3, 7.2 | 30, 18, 16 |

That is 2.6 times, and writes pay for it, because their followers are busy too. Earlier single runs, with profiling on: 1,000 for 7502f6a and 1,250 before spreading; 2,250 with spreading and only three cores for the driver; 3,170 against 915 with eleven, once the client allocated a page's records in slabs. The slabs were not measured alone. The server's scan is unchanged: 23% is system calls, and its largest own parts are the copy of records (15%) and the memory tables' cursor (14%).

## Large nodes

An eighth of a core suited nodes of one core. With 4,000 callers in a closed loop and 12 cores for all processes, spreading was far slower than 7502f6a, whose leader had cores to spare.
Each client's batches were divided among three connections, and each follower's round took another round trip. Two alternating pairs of 2 s, and one of 6 s:

| Mix | Thousands a second: 7502f6a | Spread |
|---|---|---|
| `reads-only`, reads | 825, 647, 871 | 541, 368, 576 |
| `seat-maps`, writes | 135, 109, 119 | 85, 71, 79 |

The threshold now adds a quarter of a core for each further core. Gets reach that at about 60% of a node's capacity.

## Remaining

1. The rate through gateways, and spreading on saturated large nodes, are not measured.
2. A gateway that has a replica uses only that one, and then the leader. Plain gRPC callers that all dial the leader's node gain nothing.
3. Reads on followers are missing from the shard's load, so placement and the choice of split keys see only the leader's share.
4. The timeout of a round should follow the round trip.

## The resulting rule

Once concurrent gets or scans take about an eighth of a core, and a quarter of each further core of its node, a replica says so in its responses. For the next 5 s, clients and gateways send that class of reads to the voter with the fewest unanswered requests, and a gateway with a follower uses that. The follower gets a confirmed index and time from the leader for each round, so its reads are linearizable too. It leaves locks, due expiries and pinned snapshots to the leader, and all reads once it lags by 200 ms. Since [LOAD-52](bug-load-52-slow-gets.md), a leader asks that for gets only while its node has no idle core.
