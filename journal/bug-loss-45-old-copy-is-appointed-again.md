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
the local cutover, and the entry follows the local recovery floor. A leader that has not applied a committed entry
treats it as a possible commit entry. After a log comparison, the peer's messages are safe for these reasons:

| Message | Reason |
|---|---|
| Vote, or request for one | Dropped up to the term floor |
| Append, heartbeat, transfer of leadership | Dropped up to the term floor. A later term had an election |
| Pre-vote, or request for one | It records nothing |
| Response to an append or heartbeat | It describes the peer's present log, whose entries each had one leader |

**What remains, by reasoning.** A leader of an earlier release still sends the entry. So does an upgraded leader that
does not know yet that the entry has committed, because it may need that node to commit it. A frozen voter tells it with
its reply to the pre-vote, so that hint must be lost too. The term floor then protects only replicas that do not recover.

**Tried, and failed.** The term floor alone passed the script. With a restart of the upgraded voter that held the write,
the seat was sold twice again.

**Test.** `TestOldCopyOfEarlierReleaseIsNotAppointedAgain`, with and without that restart.

**Cost.** A node of 7744f2b that misses a cutover copies the children over the network, if it or the parent's upgraded
leader has restarted since.
