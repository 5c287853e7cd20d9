# HANG-94: a recovered home rejects the keys of attempts that began after the recovery (open)

A model tester found it on real processes. Right after `shard recover` of a counter's shard, callers sent checkouts with fresh idempotency keys for 16 seats. 60 of 1,590 (16 callers) and 27 of 1,673 (200 callers) were rejected as "may have applied", and so was each repeat. None had applied. With a pause of 12 s after the recovery, none was rejected.

**Cause.** A shard accepts the commit of an attempt whose start time is up to `deadlineSlack` ahead of its own. So `mayHaveLostCommit` must include attempts that start up to 10 s after the recovery. When an older transaction aborts one, the home sets `commit_may_be_lost`, the release of the first partition stores `missingResult`, and the transaction's next attempt replays that. See [the design](home-of-a-counter.md#costs).

| Option, none of them built | Risk, by reading |
|---|---|
| A smaller slack in `mayHaveLostCommit` | With a fast clock in the coordinator, a lost commit would go unmarked, and its retry apply twice in the partitions that were released |
| The home refuses those attempts' commits as transient | The mark comes from another transaction's abort, while the attempt holds its locks. So keys are still blocked, and every checkout waits 10 s |
| The home aborts none of them before its deadline | Two transactions that wait for each other would do so for 10 s, and then be marked |
| A coordinator that knows that its attempt never committed removes the mark | The row must name the attempt, and a retry can meet the mark first |
| The attempt names its home's shard, and that shard marks no attempt that names it, since a recovery creates a new shard | It needs a new field in every attempt, and a proof that the commit cannot take an older route. A stale route is still marked. This needs no clock, and looks best |

It stays open because a wrong exemption applies a transaction twice, where the bug only rejects one.

**Test.** `TestKnownBugRecoveredHomeRejectsKeyOfLaterAttempt`.
