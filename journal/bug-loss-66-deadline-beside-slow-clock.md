# LOSS-66: a write applied after SettledAt, beside a slow clock and a silent voter

**Found by** the model tester `clocks`, with `slow-clock-beside-down-voter-unsettles-write.sh`.

**How it showed.** One voter was down, and another's clock 60 s behind. A delayed hold applied after a read that had missed it, 2 s after `SettledAt`.

**Cause.** Deadlines were tested against log time, which follows the early end of the bounds, and so stood still.

**Fix.** They are tested against the highest time that is [known to have been reached](stale-time.md), up to the late end. A refusal needs no entry: a stored result is found first, and a write in doubt ends as *unknown*.

The same mistake had a second form, found by reading: a node that was suspended while it did not lead, and was elected within a second of resuming, still had unexpired bounds. Followers now put their clocks on
their responses to a term's first entry, and the leader's first write waits if one disagrees.

**Tests.** `TestSlowClockBesideSilentVoterUnsettlesNoWrite` (a slow follower, a slow leader, a restart of both, a resumed leader) and `TestReelectedLeaderAppliesNoWriteThatSettledDuringItsFreeze`. All five fail without the fix. The script passes.

**Cost.** No round trip while the clocks agree. Once a lower bound first exposes a slow clock, the leader waits for one new round.

## What remains

Both voters that answer have restarted, no other shard tells either a time, and the shard's last entry is older than the slow clock's error. Their clocks read T and T - 60 s, and a write arrives with the deadline T - 55 s.

- In one run T is true. The write was delayed, and a read after `SettledAt` has missed it.
- In the other T - 60 s is true. The write is new, with a timeout of 5 s, and an unrelated read has just found its key absent.

Disks, clocks and messages are the same; a writer's own clock may be wrong by any amount. Each run has one wrong clock and a majority, so the second must serve, and then the first applies the write.
The archive's times lag in the same state, for the same reason.

| Attempt | Why it fails |
|---|---|
| Refuse by the late end | Stops every write in the second run |
| Give clients the late end for their deadlines | Released clients take a refusal's time for a lower bound, so their `SettledAt` would be early. Callers that use their own clocks would be refused |
| Let a read wait until log time has passed the late end | Stops reads for the clock's error |
| Let the read carry its caller's time | Helps only if the reader has a confirmed time, which no node here can give it |
| Store the cluster time on disk | Only replaces the age of the last entry by the downtime |

The leader can know that it is in this state, and logs a warning with the difference. Responses set `cluster_time_unconfirmed`. `TestKnownBugSlowClockAfterRestartBesideSilentVoterUnsettlesWrite` shows the rest.
