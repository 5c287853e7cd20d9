# LOSS-48: a child got parked entries that 7744f2b had forgotten

**Found by** a model that reviewed the [guard of LOSS-9](bug-loss-9-earlier-release-on-old-copy.md), and shown in the simulation. It was not run on real processes.

**How it showed.** Of two voters, the one on 7744f2b applied a cutover first, and sent entries as a child's appointed leader.
The upgraded node parked them. Within their second of parking, the sender returned to an old copy and was appointed again.
The child's two replicas then differed.

**Cause.** A parked message was checked against the guard of the sender's present process, which need not have sent it.
The child stored the forgotten entries, and took the new ones for the same.

**Fix.** A node discards a peer's parked messages when it notices a new process of 7744f2b there.

**Test.** `TestParkedEntriesOfNewerCopyDoNotReachChild` fails without the fix.

**Cost.** None is expected: Raft tolerates the loss of any message.
