# LIMIT-3: a leader that was restored with its memory diverged

**Found by** a model, by reading. Another showed it in the simulation: a second run of the same seed supplies the leader's
process as it was at the snapshot. A model tester then restored a real virtual machine with the fix: 12 restores kept every write, and the two cases below did not.

**How it showed.** The leader acknowledged a write, returned to the snapshot, and proposed other writes. Its replica later led, and
read the old value. That needed no other fault, and one proposal was enough, even if a peer noticed the restore.

**Cause.** The resumed process leads its term again, so its new entries have the terms and indexes of forgotten ones. Raft takes them for the same.

## First fix: rounds

| Gap | Fix |
|---|---|
| It logs past the position that its peers hold, so none notices | Messages carry a *round* for each peer, which rises only when that peer echoes it. An echo of a round that the process has not sent proves the restore |
| It recovers, but keeps the new entries | A replica that restarts its recovery stops, deletes the uncommitted entries that this process proposed, and returns as a damaged one does. From cluster version 3 on, the checksums below replace this |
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

## Second fix: compare the entries

Rounds left five cases that lost a write in the simulation, one of which a tester had shown on a real virtual machine in 3 of 3 runs. Rounds
are evidence about a process, and are lost with a process or its peers' memory. The divergent entries are themselves evidence, and are as durable as the harm.

| Option | Verdict |
|---|---|
| Keep the boot ID, rounds and first proposals beside the rollback detector | Misses a reboot after the restore, which is the first thing that an operator would try |
| Delete a leader's uncommitted entries at every restart | The commit index is not durable, so an acknowledged write could be left on one disk |
| Chain a hash through the entries | Exact, but changes the entry's format, and needs the hash of the truncation point in the log, stores and snapshots |
| Send the checksum of one entry | Built. The log already holds a CRC-32C of each entry in memory, so it needs no I/O and no new format |

Raft infers that two logs match from an append's previous entry and from a vote; recovery does so from its floor.
So an append carries the checksum of its previous entry, and votes, recovery messages and their replies that of the sender's last. The longer log
compares. `recovery.LogMatcher` decides:

| The receiver's entry has the same term and index, other data, and is | It |
|---|---|
| uncommitted, and of the last term that it led | has proof of its own restore. It deletes that term's uncommitted entries, and its whole node recovers |
| uncommitted, and the sender leads a later term | deletes them too, and recovers |
| anything else | drops the message, and returns its own checksum, to which the sender applies this table |

The catalog holds the last term that a replica led, so the check needs no memory of a process, and a crash before the deletion only repeats it.

A log keeps the checksum of its last truncated entry in memory. After a restart it may know only the ID. A proposer that knows of no commit then deletes the entry only if
a later one has committed without it, which costs an intact replica a snapshot, but no write a copy that it needs.

**What failed.** At first a proposer deleted every entry that the sender had truncated, which seemed rare. It hit intact replicas in 7 of 100 random seeds: a killed leader loses
its last commit index, and a follower of an idle shard truncates through its last entry.

An entry holds its log time in microseconds, its last version and its writers' IDs. Two histories that agree on a whole entry after differing in an earlier one go unnoticed, as does one pair of checksums in 2^32.

A peer that has rounds but not the entries still matters, because it may be the only one that is up. Three gaps in the rounds were closed:

| Gap | Fix |
|---|---|
| The resumed process restarts, and its successor began at round 1 | The detector holds the node's own rounds, and the next process continues them |
| The follower has not seen the old connection fail | A new control connection counts as the end of the last. TCP does not let a resumed sender continue one that has carried data since |
| Messages passed one way only | The low 16 bits of a round count messages. 7502f6a only compares and echoes rounds, so it needs no change |

**Tests.** `TestResumedLeaderDiscardsItsUncommittedEntries` has 18 cases, which pass on 25 seeds. Each of the four changes, removed alone, fails at least one.

**Wrong guess.** The cases for the last two gaps at first passed without their fixes. The follower did accept the divergent entries, but the voter with the
forgotten ones had the longer log, won, and made it delete them. Those cases now forget one write, so that the divergent log is the longer.

**Cost.** About 16 bytes on each append and vote, and one catalog record for each term that a replica leads. An entry that is not yet synced is checksummed once more for each append that follows it.

## Third fix: the entries that no checksum covered

A model that had not written the second fix reproduced its two remainders in the simulation, and found two more by reading.

| Gap | Shown | Fix |
|---|---|---|
| 7502f6a sends no checksums, and the second fix had removed the deletion that followed a proof by rounds. During an upgrade, that was worse than 7502f6a | a stale value in 8 of 8 runs | Below cluster version 3, the proof deletes the uncommitted entries of the last term that the replica led. The catalog has that term, so this also covers a restart, which 7502f6a did not |
| Both peers had truncated the forgotten entries and restarted, so they knew only an ID, and elected the longer log | a stale value in 6 of 6 seeds | The applied state holds its entry's checksum, and gives it to the log at a start and with a snapshot. A log is never truncated past its store, so the checksum is known, or a later entry has committed |
| Raft commits its own log instead of a snapshot whose term and index that log holds | by reading `raft.restore` | The snapshot's checksum is compared first |
| A commit hint can follow a pre-vote that passed only because the other log was shorter | by reading | The hint carries a checksum. A proposer drops one that has only an ID |

**Rejected.** The catalog could hold the truncated entry's checksum without a gate, but a snapshot would need a second field. Treating an append of 7502f6a like one
after a truncation would cover some reboots, but every leader that is killed during an upgrade would then verify or replace all its stores.

**Cost.** One more CRC-32C of each applied entry, which was not measured, and 6 bytes in each stored state.

## Fourth fix: ask a leader of 7502f6a for the entries

This file used to argue that no change to the upgraded node could help beside voters of 7502f6a, because they say nothing about their entries' data. A model that checked the argument
found it wrong for a *leader* of that release: it sends the entries themselves to a follower that rejects its append. Both cases of the expected-failure test had such a leader.

A replica whose log ends with its own uncommitted proposals now rejects an append without a checksum that would confirm them, with its commit index as the hint. The existing
comparison of overlapping entries then proves the restore, or confirms the proposals. No copy is deleted without proof, unless the answer is a snapshot at one of those entries.
After 16 rejections it accepts, because Raft ignores a rejection below what an earlier process has acknowledged. A commit hint of 7502f6a is still accepted unchecked, since an election may need it.

**Tests.** The cases "released peers, reboot" and "released peer has only the forgotten entries" of `TestResumedLeaderDiscardsItsUncommittedEntries`, which passed on 30 seeds, and
`TestProposalsAreRequestedFromLeaderThatSendsNoChecksum`.

**Cost.** Only under a leader of 7502f6a: a deposed leader with uncommitted entries takes one more round trip to follow, or a snapshot if that leader has truncated them. Neither was measured.

## What remains

A resumed leader and a follower without evidence form a majority, and commit. [No node can detect that](bug-limit-3-undetected-old-disks.md#what-no-node-can-detect).
A voter that returns later with other committed entries refuses their appends where the checksums differ, but cannot undo the loss.

Beside voters of 7502f6a, a resumed leader keeps divergent entries if no peer has proof of the restore, and its longer log wins the election, as after a power loss of both peers.
Followers of that release say nothing about their entries' data. The node cannot stand aside either: with the same IDs in every message, its log may hold the only
copy of an acknowledged write, because one peer's disk may be old. Finishing the upgrade ends this. `TestKnownBugResumedLeaderBesideReleasedPeersWithoutProof` shows it, by removing the checksums from messages.
