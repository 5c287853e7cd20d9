# Follower reads

The gate `FeatureFollowerReads` is closed.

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

## Tested

Scenarios for a lagging, deposed, frozen and splitting shard, and `TestRandomFaultsWithFollowerReads`, all in the simulation. No throughput has been measured.

## Remaining, before the gate opens

1. Spreading. A node serves a read from its own follower, but nothing sends reads there. A gateway without a replica should forward scans to the voter with the most credit, and accept forwarded reads on followers. A client with a direct connection should send scans to other voters once the leader is busy.
2. Reads on followers are missing from the shard's load, so placement and the choice of split keys do not see them. `Counters.FollowerReads` has no metric.
3. The timeout of a round should follow the round trip.
4. Measure scans of one shard against 7502f6a; the target is 2.5 times. Check that cheap gets gain too, or leave them to the leader.
5. Update the read path in docs/architecture.md, and docs/limits.md.
