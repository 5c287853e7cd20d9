# HANG-80 and HANG-81: two recoveries that got no confirmation

Model reviewers found both by reading. A model reproduced them in the simulation, and wrote the fixes.

**HANG-80.** Of five voters, one was down, and another rebooted and missed a cutover. Its recovery needs all other voters, or an entry that the leader commits without it. A frozen parent's leader proposed nothing, so the node had no children for over 2 minutes, and one more fault would have stopped them.

That leader now commits an empty entry, as each election of a frozen parent does. Confirming without an entry would lose no write, since the cutover is final, but a candidate with the forgotten vote could then replace a committed empty entry, at which Raft panics. A damaged parent that a child still needs ignores the confirmation, and keeps its log as before. `TestLeaderOfFrozenParentConfirmsRecovery` requires the children within 5 s.

**HANG-81.** A damaged replica reads its log's membership entries before it releases that log. If one of them was the damage, the release failed. The damaged segment, which stops the node's next start, then stayed until a snapshot arrived. The replica now takes the descriptor in the leader's confirmation. `TestLogWithDamagedMembershipEntryIsReleasedWithoutSnapshot` fails without that.

Until the release, such a replica answers no recovery query, like a node that is down. That is deliberate: a reply that omitted a committed change could let another replica finish its recovery among former voters.

**Cost.** One empty entry for each query that reaches a frozen parent's leader.
