# HANG-31: the children of a damaged parent waited for a failed voter

**Found by** the model tester `elections`: `elections/damaged-parent-children-wait-for-third-voter.sh`.

**Symptom.** A shard split while one replica was damaged, and another voter failed during the children's snapshots. The installed children stayed recovering, although their node had not restarted.

**Cause.** A snapshot's replica votes at once only if an ancestor shows that the disk has forgotten no descendant. An ancestor that does not run shows that by `missed_cutover_epoch`, which only the retirement of a running replica set.

**Fix.** Every running replica stores the epoch within 1 s of passing the same test. A child that a cutover spares its recovery gets it at once. It so covers every later state, including damage that a start finds and a child that is never cut.

**Why it may vote.** The test is unchanged: the replica has recovered, and has applied its recovered index without reaching a cutover. Every descendant is then newer than the recovery, so the disk has a record of any that it has held. That holds until the epoch changes. `Batch.Edit` clears the field of a record that is recovering, frozen or removed.

**Tests.** `TestChildrenOfDamagedParentVoteUnlessDiskMayBeOld` fails without the fix. Its reboot variant shows who must not vote.

**Cost.** One catalog record for each replica and disk epoch.

**Still open.** A replica that stops as damaged within 1 s of its recovery or snapshot has not stored the epoch, so its children recover, and wait for a voter that fails meanwhile. `TestKnownBugCrashAndDamageRightAfterRecoveryLeaveChildrenRecovering` shows that, and passes if the crash comes 2 s later. Storing the epoch when a running replica stops was tried and removed: it does not cover a crash, and no test failed without it. A fix must store the epoch with the record that ends the recovery or creates the replica, when the replica may not yet have applied its recovered index.
