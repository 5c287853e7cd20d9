# HANG-94: a recovered home rejects the keys of attempts that began after the recovery

A model tester found it on real processes. Right after `shard recover` of a counter's shard, callers sent checkouts with fresh idempotency keys for 16 seats. 60 of 1,590 (16 callers) and 27 of 1,673 (200 callers) were rejected as "may have applied", and so was each repeat. None had applied. With a pause of 12 s after the recovery, none was rejected.

**Cause.** A shard accepts the commit of an attempt whose start time is up to `deadlineSlack` ahead of its own. So `mayHaveLostCommit` must include attempts that start up to 10 s after the recovery. When an older transaction aborts one, the home sets `commit_may_be_lost`, the release of the first partition stores `missingResult`, and the transaction's next attempt replays that. See [the design](home-of-a-counter.md#costs).

| Option that was not built | Risk, by reading |
|---|---|
| A smaller slack in `mayHaveLostCommit` | With a fast clock in the coordinator, a lost commit would go unmarked, and its retry apply twice in the partitions that were released |
| The home refuses those attempts' commits as transient | The mark comes from another transaction's abort, while the attempt holds its locks. So keys are still blocked, and every checkout waits 10 s |
| The home aborts none of them before its deadline | Two transactions that wait for each other would do so for 10 s, and then be marked |
| A coordinator that knows that its attempt never committed removes the mark | The row must name the attempt, and a retry can meet the mark first |
| The attempt names its home's shard, and that shard marks no attempt that names it, since a recovery creates a new shard | It needs a new field in every attempt, and a proof that the commit cannot take an older route. A stale route is still marked, and so is an attempt across a split. The fix is a variant of this |

**Fix.** A model wrote it. The attempt names the recovery epoch of its coordinator's route to the home. Only a recovery loses a commit, each raises the epoch of its keys, and a node's routes never go back. So the commit goes to a shard of at least the named epoch, and a home whose epoch is no higher has lost none. It marks only the other attempts, within the same 10 s as before. Unlike a shard ID, the epoch outlasts splits and merges, and takes no byte in a cluster that was never recovered.

The epoch must be the route's. That of the node's fence rises before the old shard's log ends: `EPOCH_OF_FENCE` in `spec/recovered_home.pml` applies a write twice.

An attempt is still marked if it began before its node had the new route. Its commit may have gone to the old shard. `shard recover` gives every live node the route before it returns.

**Measured.** The tester's script, with 16 seats, one run each: 74 of 2,654 (16 callers) and 53 of 2,156 (200 callers) were rejected before, and none of 2,272 and 2,188 after. No key applied twice.

**Tests.** `TestAttemptThatIsAbortedJustAfterRecoveryOfHomeStartsAgain` and `TestRecoveredHomeRejectsKeyOnlyIfAttemptNamesEarlierEpoch` fail without the fix. `TestIdempotencyKeyIsRejectedIfRecoveryOfHomeHasLostItsCommit` fails if the home marks too little.
