# LOSS-11: one wrong clock became a client's cluster time

**Found by** the model tester `clients` (`clients/settled-write-applies-later.sh`). [The import's part](bug-loss-11-import-expiry.md) has its own file.

**How it showed.** A node without replicas was 60 s ahead. A write through it ended unknown, a read after `SettledAt` missed it, and then it applied.

**Cause.** The write's deadline came from the time of whichever node answered last, and `SettledAt` assumed that this time was true. A node's time was its own clock until it had two live peers: for ever without a replica, at each start, and with one voter down. The median over all peers had a second flaw, which no script showed: many peers on one machine outvoted the rest.

**Fix.** No wall clock of a single machine reaches a deadline.

- A node counts clocks by shard, as the clock assumption does, and keeps bounds that widen by 1% of their age. Its time is *confirmed* while they are at most 2 s wide, and each response says so.
- A node whose shards tell it no time pings a node that sends it directory messages, every 5 s, and copies the bounds. That opens no connection, and also serves plain gRPC callers and older clients.
- A client without a confirmed time sends its write with a deadline that has passed everywhere. That attempt cannot apply, so its loss puts nothing in doubt, and its rejection carries the shard's log time.
- `SettledAt` is computed from the deadline that was sent, and the client's latest confirmed reading.

While the leader runs an earlier release, which sends no log time, the client uses the node's time for the deadline, and the earlier of that and its own clock for `SettledAt`. A node of an earlier release still reports its own clock as if confirmed, so the fix needs the nodes upgraded.

**Rejected.** The median of the client's clock and several nodes': a client often knows one node, and may share its machine. Sending time 0 while unconfirmed: clients of 729ebc2 would have every write rejected. Pinging the system shard's voters: every new node of a large cluster would dial the same three.

**What failed.** The rejection first carried the log time itself, which stays ahead after a majority of one shard's clocks has been. The model tester `transfers` showed that the client took it to a healthy shard, whose write then applied after `SettledAt`. The leader now sends its log time only if its clocks allow it, and else their early bound (`TestPassedDeadlineTellsNoTimeThatTheClocksDeny` in `internal/shard/kv`).

**Cost.** One more round trip for a client's first writes through an unconfirmed node; one ping every 5 s from a node without replicas; `SettledAt` is later by 1% of the time since the last reading. The new protobuf fields are ignored by earlier releases.

**Tests.** `TestWrongClockDoesNotMoveClusterTime` (simulation); `TestManyPeersOnOneWrongClockDoNotMoveClusterTime` and `TestOneClockConfirmsNoClusterTime` in `internal/shard/peers`; `TestWrongClockOfOneNodeDoesNotSettleWriteEarly` and `TestUnansweredWriteWithoutConfirmedTimeCannotApply` in `client`.
