# LOSS-49: the log comparison counted responses that a forgotten vote forbids

**Found by** a model that reviewed the [log comparison](bug-hang-34-power-loss-after-first-upgrade.md), by reading. No run has lost a write this way.

**Cause.** After a comparison, the peer's responses to appends and heartbeats counted in any term. Among five voters, a copy
of 7744f2b can vote in term 6, and its original then acknowledge a write of the leader of term 5. The two majorities share
only that node, so the candidate can win without the write.

**Fix.** Those responses are dropped below the term floor, which is at least the candidate's term. A recovering replica gets
the same effect by raising its own term.

**Test.** `TestLogComparisonDropsMessagesThatForgottenVoteForbids`, a unit test of the rule, fails without the fix.

**Cost.** A leader below the floor that needs the peer steps down. The voter that reported the higher term would depose it anyway.
