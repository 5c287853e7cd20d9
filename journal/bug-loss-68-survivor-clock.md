# LOSS-68: a recovery made one wrong clock the authority

**Found by** the model tester `clocks`. A model wrote this fix, which is the recovery's half.

**Symptom.** The survivor's clock was a day ahead. As the only voter it expired all holds, and the repaired shard refused writes for 24 h.

**Cause.** One voter is a majority of clocks, and nothing lowers a log time.

**Fix.** Each survey has the node's wall clock, and the request has the command's. The recovery refuses a survivor unless over half of those clocks are within 0.5 s of its own. Each reading counts as an interval, from the call's start to its end, so a slow survey never causes a refusal. An empty shard goes to a node that passes the same test.

With one live node, the command's clock is the only other, and either may be wrong, so the command refuses. It shows nothing if it runs on the survivor's machine. A clock that goes wrong between the recovery and the repair is that of a majority of the shard's voters.

**Test.** `TestRecoveryRefusesSurvivorWithWrongClock`.
