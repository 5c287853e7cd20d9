# LOSS-114: the attempts of a transaction shared one write ID in their homes

**Found by** a model tester, by reading and then on real processes. A model wrote the fix. All three forms came with [the counter as the home](home-of-a-counter.md), which no release has.

| Form | How it showed | Cause |
|---|---|---|
| A delayed commit | A checkout ended as a conflict, and 3 s later took a ticket without its order | The retry's commit got the first attempt's conflict, which expired with that attempt. The coordinator released its locks, and a delayed forward of the commit then applied. A renewed deadline leaves the same gap |
| A merge | The caller heard a conflict, and one of two counters was incremented | The first attempt conflicted in one home, and the second committed in another. Their shards merged, and the repeat of the commit got the conflict. The coordinator aborted the participants of a committed attempt |
| A slow clock (HANG-95) | Up to 393 checkouts failed as past their deadlines, 60 s early. A second tester saw that after a pause of the coordinator | To bound the home's retry table, the ID had the attempt's deadline, from the coordinator's stale time. That refusal is final for a client |

**Cause.** The ID of a home's commit was derived from the caller's. The coordinator took any stored result for proof that its attempt could no longer commit. That holds in the first partition, which keeps one result for all attempts until the write's deadline. It does not hold in a home that changes between attempts.

| Option | Why not |
|---|---|
| Give the ID the caller's deadline again | It leaves the merge and the renewed deadline, and one-off write IDs fill the counter's table again |
| Decide the attempt before each abort | Two more commits for each conflict of a sold-out counter, and the caller could still hear another attempt's conflict |
| Tag each result with its attempt | A session keeps only the first result of a sequence, and replicas drop expired ones at different times |
| No write ID in the home | The home would need a second way to check the caller's deadline, and a gateway could not repeat the commit |
| A client ID for each attempt | A session for each checkout |

**Fix.** The coordinator is a client of each home's shard, with its own ID, sequences and watermark. Each attempt's commit takes a new sequence, with the caller's deadline. A stored result thus answers only the attempt that it has ended, and the watermark then refuses that commit's delayed forwards. What holds for all attempts is only in the first partition. So that now also logs a home's rejection as invalid, as it does a prepare's. Besides, no response of a committed attempt aborts a participant.

A tester then saw, by reading, that a coordinator which resumes from a snapshot of its memory would reuse sequences. In a unit test, a checkout got another's result. So 24 bits of a sequence now identify the attempt and its caller. If the home refuses a sequence as acknowledged, that commit ends as *unknown*, and the coordinator takes a new ID (`TestResumedCoordinatorGetsNoResultOfItsEarlierCommits`).

**The same mistake elsewhere.** After a recovery, only the home refused the retry of a write ID whose commit it may have lost, and a retry can choose another home. The release that marks the idempotency key now also stores *unknown* for the write ID. This was found by reading, and not shown on processes.

**Cost.** A transaction with a write ID that is unfinished at its home's recovery ends as *unknown*, even if it never committed. An invalid commit in such a home takes a further commit. A coordinator keeps about 100 bytes for each shard that has been a home.

**Tests.** `TestDelayedCommitDoesNotOutlastAnswerToItsRepeat`, `TestRepeatedCommitGetsItsOwnResultFromMergedHomes`, `TestSlowClockOfCoordinatorEndsNoWriteBeforeItsDeadline`, `TestFailureFromCommittedAttemptAbortsNoParticipant`, `TestHomeKeepsOneResultOfManyCallers`, `TestInvalidCommitInDoubtIsFinalForEveryAttempt` and `TestWriteIDIsNotRepeatedAfterCommitThatMayBeLost`. The tester's three scripts, which had failed in every run, passed in one run each.
