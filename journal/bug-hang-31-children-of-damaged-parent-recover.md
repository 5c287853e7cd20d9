# HANG-31: the children of a damaged parent waited for a failed voter

**Found by** the model tester `elections`: `elections/damaged-parent-children-wait-for-third-voter.sh`.

**Symptom.** A shard split while one replica was damaged, and another voter failed during the children's snapshots. The installed children stayed recovering, although their node had not restarted.

**Cause.** A snapshot's replica votes at once only if an ancestor shows that the disk has forgotten no descendant. An ancestor that does not run shows that by `missed_cutover_epoch`, which only the retirement of a running replica set.

**Fix.** Every running replica stores the epoch within 1 s of passing the same test. A child that a cutover spares its recovery gets it at once. It so covers every later state, including damage that a start finds and a child that is never cut.

**Why it may vote.** The test is unchanged: the replica has recovered, and has applied its recovered index without reaching a cutover. Every descendant is then newer than the recovery, so the disk has a record of any that it has held. That holds until the epoch changes. `Batch.Edit` clears the field of a record that is recovering, frozen or removed.

**Tests.** `TestChildrenOfDamagedParentVoteUnlessDiskMayBeOld` fails without the fix. Its reboot variant shows who must not vote.

**Cost.** One catalog record for each replica and disk epoch.

## Damage right after a recovery or snapshot

A replica that stopped as damaged within that second had not stored the epoch. Storing it when a running replica stops was tried and removed: it does not cover a crash.

**Fix.** The record that ends a recovery now holds the epoch, unless the unapplied entries up to the recovered index include a split's commit entry. The record of a snapshot's replica holds it if the node has never held the shard. A rebuilt replica keeps that of its old record.

**Why it may vote.** A log that has reached the floor holds every entry that committed before the recovery. An applied commit entry has frozen the record, which clears the epoch, and the search finds an unapplied one. An entry that cannot be read counts as one. So this is the same test, on the log instead of the store. For a snapshot, the ancestor that shows that the disk has forgotten none of its descendants shows it for the shard's descendants too. A rebuild that keeps the Raft state forgets nothing.

**Tests.** `TestChildrenVoteAfterDamageRightAfterRecoveryOrSnapshot`, formerly an expected failure, fails without the fix. `TestRecoverySearchesUnappliedEntriesForCutover` fails without the search.

**Cost.** A recovery ends only after it has read its unapplied entries once, 1 MiB in each batch of the Raft queue. The replica acknowledges and votes meanwhile, but does not campaign.
