# LOSS-45: 7744f2b on an old copy led a child's first term again

**Found by** the model tester of `mixed/`, with `mixed/old-copy-is-appointed-again.sh`. 729ebc2 has it too.

**How it showed.** A node of 7744f2b acknowledged a hold as a child's appointed leader, on a copy of its directory, and
returned to the original. A second hold of the seat succeeded, although both other voters were upgraded.

**Cause.** The original got the parent's commit entry from an upgraded node, and accepted the appointment again, which
needs no vote. Its new entries had the terms and indexes of the forgotten ones, so Raft took them for the same. The
[log comparison](bug-hang-34-power-loss-after-first-upgrade.md) applied its term floor only to votes, and a recovering
replica follows a leader of any term from its floor on.

**Fix.** An upgraded leader does not send the commit entry to a process of 7744f2b that may have forgotten it
(`mayRepeatAppointment`). That node gets the children by snapshot, and so is not appointed. The log comparison also drops
a leader's messages up to its term floor.

**Safety.** The entry is sent only if the [guard](bug-loss-9-earlier-release-on-old-copy.md) confirmed the process before
the local cutover, and the entry follows the local recovery floor. After a log comparison, the peer's messages are safe for these reasons:

| Message | Reason |
|---|---|
| Vote, or request for one | Dropped up to the term floor |
| Append, heartbeat, transfer of leadership | Dropped up to the term floor. A later term had an election |
| Pre-vote, or request for one | It records nothing |
| Response to an append or heartbeat | Dropped [below the term floor](bug-loss-49-response-below-term-floor.md). Otherwise it describes the peer's present log, whose entries each had one leader |

**A second case.** The first fix withheld only entries that the leader knew to be committed. In the simulation, a voter
stored the commit entry and was cut off. The old copy later elected it, got the entry, and led the child's first term again.

A leader now decodes the unapplied entries for such a process, and withholds a commit entry that is committed or of an
earlier term. An uncommitted one of its own term is new to the process: Raft sends it again only after a response that the
guard counts, and the guard counts none in a term that a successor had ended before the process started.

An uncommitted entry is sent if every majority includes such a process. With one such process, the shard has two voters,
and no child commits without the leader's node ([LOSS-48](bug-loss-48-parked-entries-of-previous-process.md)). With several, or with a leader of an earlier release,
two voters run an earlier release. They can hand each other the entry while no upgraded node runs, which is
[what remains of LOSS-9](bug-loss-9-earlier-release-on-old-copy.md).

**Children from snapshots.** A child can take writes while no upgraded parent is frozen, if a snapshot created its second
replica. The simulation showed two such cases (`TestOldCopyIsNotAppointedBesideChildrenFromSnapshots`):

| Voters | Cause | Fix |
|---|---|---|
| Three | Only a recovering replica's own log still held the commit entry, so its floor did not cover it | A recovery that confirms a peer raises the recovered index to the end of the local log |
| Two | The parent needed the old copy to commit the entry | Beside 7744f2b, a node refuses a child's snapshot while its running parent is in every majority and is not frozen |

**Two more cases,** which a model found by reading. Each test fails without its fix.

| Case | Fix | Test |
|---|---|---|
| A repeat of the entry is queued for one process, and the next connection reaches another | The transport [drops it](bug-loss-9-earlier-release-on-old-copy.md#two-processes-that-exchange-the-address) | `TestQueuedEntryDoesNotReachNextProcessOfEarlierRelease` |
| Of two voters, the upgraded one gets a child by snapshot while its parent is damaged, and the parent then runs again | That child proves the commit, so the parent withholds the entry (`MayHaveForgottenChild`) | `TestReinstatedParentDoesNotAppointOldCopyAgain` |

Withholding only appends left the children without a leader on 1 of 20 seeds: heartbeats made the old copy refuse their snapshots. With heartbeats withheld too, 100 of 100 pass.

**A stall after the check.** The transport bound a message to the peer's process when it was queued. If the leader's thread stalled between
its check and that call, the next process got the entry. The replica now reads the guard's boot ID before the check, and the transport
writes the message to no other process (`Raft.checked_boot_id`). A peer without a guard gets an ID that matches no process of 7744f2b.
The rule only drops messages, and adds 10 bytes to each until the rollback has ended. `TestEntryCheckedForOneProcessDoesNotReachNext` fails
without it, and `TestRaftMessageNamesProcessForWhichItWasChecked` covers the sender. The stall was not forced on real processes.

**Tried, and failed.**

| Attempt | Result |
|---|---|
| The term floor alone | It passed the script. With a restart of the upgraded voter that held the write, the seat was sold twice again |
| Withhold every commit entry | A cutover never ended after two nodes of 7744f2b lost power, with all three running (`TestCutoverCommitsAfterPowerLossOfMajorityOfEarlierRelease`) |
| Withhold those of the leader's own term too | A new cutover waited for the third voter (`TestCutoverThatFollowsLogComparisonCommitsWithEarlierRelease`) |

**Tests.** `TestOldCopyOfEarlierReleaseIsNotAppointedAgain` and `TestLeaderWithholdsCutoverThatItDoesNotKnowToBeCommitted`, each
with and without a restart. On real processes, 7744f2b returned to an old copy after each of 40 splits, beside killed or paused
upgraded nodes. No hold was lost, and the cluster was healthy again within 6 s. That run did not force the second case.

**Cost.** A node of 7744f2b that misses a cutover copies the children over the network, if it or the parent's upgraded
leader has restarted since. If the commit entry is then not known to be committed, the shard waits for the third voter.
Of two voters, the children wait for the upgrade of 7744f2b if its frozen parent is damaged before the other has cut over.
