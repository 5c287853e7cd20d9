# Replaying other systems' failures

## The problem

Random faults find what nobody thought of, but they give no assurance about a
given interleaving: a window of one message may never be hit. Before writing
any code we collected 25 public bug reports about splits, moves and etcd's
raft library. Each is now a script in `test/simulation/scenario_*_test.go`.

A script holds messages and suspends tasks until the cluster is in the reported
state, asserts that it is, and only then lets go. It waits for events (a packet,
a crash point), not for a lucky seed, so a change to the code does not silently
turn it into a test of something else. `-scenario-seeds N` runs it under N
schedules. Each ends with the full check of a random run.

## The 25 reports

| # | Report | Failure there | Test |
|---|---|---|---|
| 1 | yugabyte-db 14005 | A retry at the child ran as a new write | `TestRetryAtChildReturnsParentResult` |
| 2 | yugabyte-db 32697 | A restarted child took the parent's retry state | `TestRestartedChildKeepsItsOwnRetryResults` |
| 3 | yugabyte-db 14265 | Children replayed old log to rebuild retry state | `TestFullRetryTableDoesNotDelayCutover` |
| 4 | vitess 9481 | A write admitted before the fence committed after it | `TestWriteAdmittedBeforeFenceRunsInChild` |
| 5 | valkey 2724 | A failover raced the handover | `TestLeaderKilledAtEachHandoverStepLeavesOneOwner` |
| 6 | dgraph 4496 | Reads skipped the ownership check | `TestReadsFindEveryKeyDuringCutoverAndCleanUp` |
| 7 | tikv 1682 | A read confirmed before a split was served after it | `TestReadSuspendedOverCutoverGoesToChild` |
| 8 | tikv 8034 | Followers acted on a commit before the leader | `TestParentThatHasNotAppliedCutoverServesNoStaleRead` |
| 9 | cockroach 16749 | The split overwrote a child's vote | `TestEarlyVoteRequestIsParkedAndVoteSurvivesRestart` |
| 10 | cockroach 20939 | A child's Raft state was not atomic with the split | `TestPowerLossOfAllMachinesAtEachCutoverStep`, `TestCrashAtEachStepOfSplit` |
| 11 | cockroach 2944 | A child's snapshot met the unsplit parent | `TestChildSnapshotsReplaceStaleParent`, `TestCutoverDoesNotRecreateChildThatCameBySnapshot` |
| 12 | yugabyte-db 10301 | A parent's snapshot skipped the split | `TestLaggingReplicaCrossesSplitAfterParentSnapshot` |
| 13 | yugabyte-db 20904 | Replay used a half-deleted child | `TestCrashWhileHalfBuiltChildrenAreDeleted` |
| 14 | yugabyte-db 8148 | A new coordinator chose another key | `TestNewLeaderContinuesSplitAtSameKey` |
| 15 | yugabyte-db 27056 | A move around a split left orphans | `TestMoveIsRefusedUntilCutoverAndThenAppliesToOneChild`, `TestOnlyFirstOfConcurrentSplitAndMoveTakesEffect`, `TestRemovedReplicaThatMissedSplitLeavesNoOrphan` |
| 16 | cockroach 31330 | Followers were far behind, so a child had no quorum | `TestCutoverWaitsForFollowersThatApplyFarBehind` |
| 17 | tikv 8456 | A child's first votes were lost | `TestChildElectionSurvivesLostFirstVotes`, and the test of 9 for early ones |
| 18 | tikv 12410 | Leadership moved, and nobody campaigned | `TestChildrenElectLeadersIfParentLeaderChangesBeforeApply` |
| 19 | vitess 15707 | A request began to wait after its wake-up | `TestRepeatedCutoversHoldNoRequestUntilTimeout` |
| 20 | cockroach 105294 | An old redirect evicted a newer route | `TestStaleRouteDoesNotReplaceNewerOne`; `TestOldRedirectAfterNewOneIsIgnored` in `client` |
| 21 | etcd 20418 | Old heartbeat replies confirmed a deposed leader | `TestOldHeartbeatRepliesDoNotConfirmDeposedLeader` |
| 22 | etcd 7331 | A new leader read before its first commit | `TestNewLeaderServesNoReadBeforeItsFirstCommit` |
| 23 | etcd-io/raft 197 | A follower without its log panicked | `TestWipedNodeDoesNotVoteAndRejoinsUnderNewID`, `TestStaleMatchIndexDoesNotCrashRestoredFollower` |
| 24 | etcd 7280 | A campaign under an old membership | `TestReplicaWithUnappliedMembershipChangesDoesNotCampaign` |
| 25 | etcd 10217 | The applied index outran the stored commit index | `TestRestartWithStoreAheadOfCommitIndex` |

Parts that cannot arise here, or that the simulation cannot show:

- 3: the retry table is part of the applied state, so there is no log to replay.
  Copying it at the cutover costs CPU, which simulated time does not count.
- 9: a child cannot vote before the local cutover, because a node has no
  placeholder replicas. The test covers what remains: a restart that replays it.
- 12: a snapshot cannot lie beyond the cutover, because a frozen parent never
  flushes. One that is taken after the cutover holds an earlier index.
- 18: a graceful transfer waits for pending control entries, so the test kills
  or isolates the leader.

Three of our own hazards need an injected message, because no replica sends one
that causes them: a forwarded proposal from an earlier term, a proposal that
Raft drops, and a second vote request in one term.

## What the scripts found

Five bugs, none of which lost data. A random run cannot see the first four: it
checks neither pauses nor timely expiry while its faults last.

| Test | Symptom | Cause | Fix |
|---|---|---|---|
| 16 | The leader cut over while both followers' apply had been stalled for a second, in 12 of 12 schedules, so the children had no majority | "Current" meant a lag under 2 MiB, which at a low write rate is minutes | The lag must also be under 500 ms |
| `TestLoneSlowFollowerDropsStagingAndHoldsNobodyBack`, now `TestPacingDelayEndsWithStoragePressure` | All writes paused for 1.0 s with no fault on the leader, in 2 of 12 schedules | One entry proposed at a storage pressure near 1 set the maximum delay, which outlived the pressure | The delay is rescaled when the pressure falls |
| `TestExpiredRecordIsNotServedWhileClocksAreUnknown` | A hold was read 59 s after its expiry | With no valid reading of a majority's clocks, no record counted as due | The local clock then decides whether to wait for an entry |
| `TestRequestForwardedToPausedLeaderEndsOnceAnotherLeads` | A forward waited 4 s, in 1 of 30 schedules | A reply in flight at the pause counted as a sign of life for good | Silence counts from the last reply |
| The final check, in 11 of 30 schedules of one test | A checksum reported replicas as different | Its command was retried after an election, and logged twice under one ID | It is not retried once in doubt |

The first and third came from reading the code; the tests were written to
confirm them. The others were found by running each script under 12 to 40
schedules.

## Wrong guesses

- A script with 40 expiring keys in one partition never finished. The
  linearizability model tries every subset of the records that may have expired.
  Scripts give each expiring key a partition of its own.
- The first script for a forgotten vote missed its interleaving in 11 of 12
  schedules, as its own assertion showed. The restored follower had also lost an
  acknowledged entry, so the leader started a new term, and the second request
  was simply stale. The follower now gets no entry before its disk is restored.
- We expected a full buffer to slow the scripted writers visibly. At its highest
  pressure a split still admits 4 MiB/s, far more than a script writes. One test
  therefore checks the reported pressure and the abort, and another checks that
  such a pressure paces 1 MiB values.
