# LIMIT-3: a leader that was restored with its memory diverged (partly fixed)

**Found by** a model, by reading. Another showed it in the simulation: a second run of the same seed supplies the leader's
process as it was at the snapshot. A model tester then restored a real virtual machine with the fix: 12 restores kept every write, and the two cases below did not.

**How it showed.** The leader acknowledged a write, returned to the snapshot, and proposed other writes. Its replica later led, and
read the old value. That needed no other fault, and one proposal was enough, even if a peer noticed the restore.

**Cause.** The resumed process leads its term again, so its new entries have the terms and indexes of forgotten ones. Raft takes them for the same.

| Gap | Fix |
|---|---|
| It logs past the position that its peers hold, so none notices | Messages carry a *round* for each peer, which rises only when that peer echoes it. An echo of a round that the process has not sent proves the restore |
| It recovers, but keeps the new entries | A replica that restarts its recovery stops, deletes the uncommitted entries that this process proposed, and returns as a damaged one does |
| A follower that is still in the term accepts them before the leader hears its echo | Once a connection has ended, or the follower has restarted, it drops replica messages below the round that it held then |

**Safety.**

- A round never falls within a process, and an echo names the process. So no delay accuses an intact node.
- The deletion is safe on an intact node too. In its own term only the leader counts its copy, and it has not committed these entries. A later
  leader counts that copy only together with an entry of a later term, and then nothing is deleted. If the forgotten history committed
  an entry, another voter holds it, and the recovery's floor covers it.
- Raft tolerates the dropped messages. They were sent before a connection failed, and every later one has a high enough round.

**Tests.** `TestResumedLeaderDiscardsItsUncommittedEntries`, and `TestDiscardedProposalsOfIntactNodesLoseNoWrite` for false accusations under load.

**Cost.** About 20 bytes on each replica message and ping. A replica that deletes entries is reported as corrupt until its files have verified, or a snapshot replaces it.

## Both peers reboot: fixed

The peers rebooted 15 s after the leader's last write, and the resumed leader diverged in 3 of 4 runs. They saved a position only once it had
advanced by 16 records. The end of a connection now makes the next save include the last position and round, which costs one write of the identity.
`TestDisconnectionSavesLastPositionOnce` fails without that. The tester's script passed 3 of 3 runs, and a fourth failed in its set-up.
The simulation's case "both peers have rebooted" passes with and without it.

## What remains

`TestKnownBugResumedLeaderWithoutRoundTripLosesWrite`: the follower has completed no round trip with the leader since the snapshot, so
it holds no higher round. If it has heard nothing at all, [no fix is possible](bug-limit-3-undetected-old-disks.md#what-remains).
If messages passed one way only, as in the test, the rounds fail to use that evidence.

`TestKnownBugResumedLeaderThatRestartsLosesWrite`: the resumed process ends before it has deleted the new entries, which the tester showed in 3 of 3 runs.
Keeping its boot ID, rounds and first proposals beside the rollback detector should let the next process finish the check. That was not tried.

`TestKnownBugResumedLeaderThatIsToldLateLosesWrite` shows three more cases in the simulation. No fix was tried:

- Both peers lose power before that save.
- It accepts entries or a commit index from a peer without evidence before it hears from one with evidence.
- It reconnects to a follower in its term that has not seen the old connection fail.
