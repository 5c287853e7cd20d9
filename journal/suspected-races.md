# Two suspected losses that did not show

A model that read the code suspected two interleavings that random faults rarely reach. Each got a scripted and a randomized scenario.
Neither lost a write or gave a wrong answer, so no code changed. A pass means little unless the scenario reaches the code and can fail, so both were checked.

## A commit index without a leader, beside an old disk

**Suspicion.** `LearnCommit` and `inferCommit` raise a commit index with no leader. After a power loss during consecutive moves, a member might apply a change
that never committed, or form a majority of replaced voters with an old disk.

**Reasoning.** Both conclude only what was true of a log's prefix: a hint names a committed entry, and a leader proposes a change only after it has applied the last.
An old disk holds an older log, of which that is still true, and it does not vote until it has recovered. Both rely on a term and an index identifying
one entry, which [only a resumed leader breaks](bug-limit-3-resumed-leader.md).

| Scenario | Runs | Commits inferred | Commits learned | Failures |
|---|---|---|---|---|
| `TestPowerLossAtEachChangeOfSecondMoveBesideOldDisk` | 60 | 56 | 0 | 0 |
| `TestRandomPowerLossesDuringConsecutiveMovesBesideOldDisk` | 700 | 456 | 180 | 0 |

| Seeded bug | Of 60 random seeds |
|---|---|
| `inferCommit` takes the last change | 5 report two committed entries at one index, and 7 do not end within 15 s |
| `LearnCommit` takes the log's last entry of the hint's term | 5, and 1 |
| A reboot starts no recovery | 1, and 0 |

**What failed.**

- The first scenario passed 1,500 seeds, but also passed 60 with each of the first two seeded bugs. It now partitions the leader as it sends a change, so that changes get overwritten.
  The monitor, which believed only leaders' commit indexes, now also counts what a candidate has applied as committed, in every scenario.
- Zeroing the commit index of every append made 10 of 400 seeds campaign with two or more unapplied changes, all before any power loss. No leader sends such an append. The
  same log results only from a lost store, so the scenario now restarts a machine that gets one.

## A parent's reinstatement beside a snapshot of its child

**Suspicion.** A child that is damaged before its first flush is rebuilt by its frozen parent, which restarts and replays the cutover. Its leader sends a snapshot at the same time.
One might start a second replica, or delete the other's files.

**Reasoning.** The two use different directories. Each changes the child's record under the replica set's mutex, only if the other has not, and a cut that has lost deletes only its own directory.

| Scenario | Runs | Rebuilds begun | Snapshots installed while the parent was stopped | During the cut | Failures |
|---|---|---|---|---|---|
| `TestSnapshotOfChildAtEachStepOfItsRebuild`: 7 steps, with and without a reboot | 140 | 40 | 40 | 40 | 0 |
| `TestRandomRebuildsAndSnapshotsOfPendingChildren`: under load, with delays and crashes | 400 | 704 | 188 | 150 | 0 |

Without the check in `StartChild`, 20 of the 140 scripted runs fail, and 1 of 10 random ones.

## What remains

The simulation switches tasks only at failpoints and between tasks, so it cannot show a race between two critical sections with neither between them.
`go test` runs one seed of each scenario; use `-scenario-seeds 200` after a change to this code.
