# HANG-30: a replica that could not apply answered no recovery query

**Found by** the model tester `elections`: `elections/full-follower-blocks-recovery.sh` and `elections/uncut-child-blocks-recovery.sh`, each also with `REBOOTED_NODES=2`.

**Symptom.** One follower had a full disk, or could not cut a child. After a reboot of a healthy voter, the shard took no write while that fault lasted.

**Cause.** A reply must name the committed voters. A running replica waited for its applier to learn them, and a child that had not started did not reply. A damaged replica did, but with the last descriptor that it had applied, which could name voters that had been replaced.

**Fix.** All three take the voters from the committed part of the log (`FindCommittedVoters`). The log's index has the entries' types, so only changes of members are read. A damaged replica stores the result before it releases its log.

**Why the reply is safe.**

- Its term and last entry are those of the log, which no store affects. It still follows the durable record of the sender's disk epoch.
- The applier ignores a change that lost a race with a split, so the last logged change may be void. Only a command's changes can race, and those add or remove a learner, or mark a voter as outgoing. A change that adds or drops a voter comes from `mover.tick`, during a move and with all earlier control entries applied, so it always takes effect. Only those count, and the guard awaits the same voters as if all were applied.
- A sole voter also awaits learners. It commits without them, so no reply was ever sure to name them all.
- A child that has not started replies as impaired, not as damaged, so `confirm-disk` does not discount its entries.

**Tests.** `TestReplicaThatCannotApplyAnswersRecoveryQueries`, `TestUncutChildAnswersRecoveryQueries` and `TestRecoveryReplyNamesVotersThatAreNotApplied` fail without the fix.

**Random faults.** 320 other seeds ran with this fix and those of HANG-28 and HANG-31, the last 100 also with that of HANG-32. One failed, because the checker took a snapshot sender's echo for an acknowledgement. It passes with the corrected checker.

**Cost.** A member whose applier is stalled without an error now counts as healthy when [a failing replica](bug-hang-24-failing-store.md) decides to stop.
