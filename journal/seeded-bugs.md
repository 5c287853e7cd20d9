# Showing that the tests can fail

## The problem

Most scripted scenarios passed on their first run. That is what a correct system
looks like, and also what a test that checks nothing looks like. So we remove
one safeguard at a time, and require a named test to fail.

## Design

Each bug is a patch in `test/mutations`, which names its test.
`test/mutations/run.sh` first requires those tests to pass unpatched. It then
applies each patch to a temporary copy. A patch that no longer applies, or does
not compile, is an error and not a catch.

We did not put the bugs behind switches in the product. That would be faster,
but it would ship code that loses data. The price is a rebuild for each patch
(21 patches took 4 minutes on 4 cores of a shared machine), so `go test` does not run
them, and a patch must be refreshed when its lines change.

## Results

All are caught at the default seed. The first six were chosen before any
code existed.

| Patch | Bug | Caught by |
|---|---|---|
| `no-leader-fence` | The leader evaluates writes after it has proposed the commit entry | `TestWriteAdmittedBeforeFenceRunsInChild` |
| `retry-table-not-inherited` | A child starts with an empty retry table | `TestRetryAtChildReturnsParentResult` |
| `acknowledgement-before-fsync` | A replica acknowledges entries before they are durable | `TestWriteWaitsForFsyncOnMajority` |
| `no-ownership-check-after-read-wait` | A read is served from a parent that froze while the read waited | `TestParentThatHasNotAppliedCutoverServesNoStaleRead` |
| `dropped-buffer-run` | Replay skips the rows of one buffered run, and only advances the index | `TestChildrenReceiveEveryBufferedRun` |
| `restored-disk-votes-at-once` | The node trusts its disk whatever the witness says | `TestRestoredDiskDoesNotVoteAwayAcknowledgedWrite` |
| `child-created-twice` | A replayed cutover resets a pending child's log | `TestRestartedChildKeepsItsOwnRetryResults` |
| `child-vote-overwritten` | A replayed cutover resets a pending child's log, term and vote | `TestEarlyVoteRequestIsParkedAndVoteSurvivesRestart` |
| `children-do-not-inherit-recovery` | A restored disk creates children that vote at once | `TestChildrenOfRestoredDiskInheritRecovery` |
| `commit-index-behind-store` | A restart takes the commit index from the log alone | `TestRestartWithStoreAheadOfCommitIndex` |
| `conflict-of-retry-not-logged` | A retry's conflict leaves no result | `TestDelayedAttemptCannotApplyAfterRetryConflicted` |
| `copy-cut-starts-over` | A copy cut ignores its manifest after a restart | `TestCopyCutResumesFromLastFinishedFile` |
| `due-read-not-logged` | A read reports an expiry that the log does not hold | `TestDueReadLogsExpiryBeforeItAnswers` |
| `evaluation-term-ignored` | An entry applies in a term other than that of its evaluation | `TestEntryEvaluatedInAnotherTermHasNoEffect` |
| `leader-clock-trusted` | Log time follows the leader's own clock | `TestWrongClockDoesNotMoveExpiry` |
| `move-during-split` | A membership change applies inside a split | `TestOnlyFirstOfConcurrentSplitAndMoveTakesEffect` |
| `no-ownership-check-of-read-snapshot` | A read task opens a snapshot that includes the cutover | `TestReadSuspendedOverCutoverGoesToChild` |
| `old-confirmation-reused` | The confirmation of one read also confirms later ones | `TestOldHeartbeatRepliesDoNotConfirmDeposedLeader` |
| `overlay-released-before-fetch` | The overlay forgets a write that a running fetch has not seen | `TestSlowFetchSeesWriteThatAppliedMeanwhile` |
| `overlay-survives-dropped-proposal` | The leader keeps evaluating on top of a proposal that Raft dropped | `TestOverlayDiesWithDroppedProposal` |
| `parent-retires-before-children-are-durable` | A parent is deleted while a local child still needs it | `TestParentStaysUntilLocalChildrenAreDurable` |
| `parent-retires-without-majority` | A frozen parent retires on its timeout alone | `TestParentRetiresOnlyOnceMajorityHasChildren` |
| `restored-disk-votes-twice` | A recovered replica votes in the term that it learned | `TestRestoredDiskDoesNotVoteTwiceInOneTerm` |
| `stale-commit-index-trusted` | A recovering replica takes the commit index of a heartbeat | `TestStaleMatchIndexDoesNotCrashRestoredFollower` |
| `appointment-accepted-twice` | A replayed cutover appoints a child's first leader again | `TestAppointedLeaderNeverLeadsItsTermTwice` |
| `restored-disk-accepts-appointment` | A recovering child accepts its appointment | `TestRestoredDiskDeclinesAppointment` |
| `provisional-leader-publishes-term` | A child's route has a term before a majority has created it | `TestAppointedLeaderWithoutMajorityPublishesNoTerm` |

## What we learned

- One patch survived at first. It let a replayed cutover create a pending child
  again, and we expected a second vote in one term. There was none: creating a
  replica keeps a term and vote that the log already holds. The patch did reset
  the child's log, which that test never looked at. It became two patches, one
  for each safeguard, with a test for each.
- The ownership check has two places. The Raft queue reroutes waiting reads when
  the parent freezes, and a read task checks its snapshot. The second backs up
  the first, so the stale read needs both removed. Without the second alone, a
  suspended read returns the parent's last value. That is still linearizable,
  because the read began before the cutover; its test requires the child's value.
- The fence has two places too. The leader evaluates nothing after its commit
  entry, and a frozen parent applies nothing. Without the first, a write is
  acknowledged at commit and then ignored, so it is lost. No patch removes the
  second alone: with the first in place, no write entry follows a commit entry.
  The Spin model's `NO_FENCE` covers it.
- The monitor on the wire caught five of the bugs as a double vote or as two
  entries at one index, before any client could notice.
