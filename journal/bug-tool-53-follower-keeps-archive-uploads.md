# TOOL-53: after an outage of the archive, a follower uploaded an idle shard for good

Found by a model tester of the operator's tools. Fixed by a model.

**How it showed.** The archive's volume was full for 10 s, during a `shard prepare`. Afterwards the status stayed at the outage, without an error. An idle child got no base, so the retention deleted no log of any shard. Without a split, the leader never checked that shard's files again, and a lost base went unnoticed.

**Cause.** Each step of a leader logs a position, and on an idle shard that is the only new entry. A follower that had taken over uploaded it within the 2 s before the leader's next step. The leader only adopted that segment. Bases, checks and the polling of a parent's span all wait for a segment of the leader's own.

**Fix.** A leader whose step succeeds without such a segment takes its next one after 1 s. A follower uploads every 2 s, so one of the leader's next two steps finds an entry. From then on it uploads regardless of the follower, which sees that progress and stops.

| Option | Result |
|---|---|
| The follower waits again once the leader has adopted its segment | Not built. A follower of v0.5.0 would not, and beside a leader that can only read the store, the archive would lag 6 s more |
| The leader takes the adopted segment as its own | Not built. A former leader may replace that file, which would count as a loss, and the follower would still upload |

**Test.** `TestLeaderOfIdleShardTakesUploadsBackFromFollower` failed without it. Both of the tester's scripts passed twice.
