# SEC-1: a write ID could name the retry table's own sessions

**Found by** the model tester `permissions`. A certificate with prefixes read 54 to 83 of 200 foreign seats in 10 s, and one put made a shard reject all idempotency keys. A model wrote this fix.

**Cause.** The shard keeps conflicts' values, and the mark of missing results, under reserved client IDs. Nothing refused those IDs in a request, and a stored result is not bound to its caller.

**Fix.** `Evaluator.Evaluate` refuses a reserved ID. That one place also covers old gateways, so the two validators do not repeat it. The node that receives a request from a certificate with prefixes also checks the keys of the response, and answers *unknown* if one is foreign. That covers old leaders, and a caller that guesses another's client ID.

**Not done.** Deriving client IDs from certificates would make a retry through an old gateway apply twice. So a caller that ignores the rule of 128 random bits still lets a guesser read its versions and counters, and raise its watermark.

**Tests.** `TestWriteCannotNameReservedClient`, `TestResultOfAnotherCallerIsHidden`. Both scripts pass.

**Cost.** Three comparisons a write. A certificate with prefixes pays one range lookup for each returned record. Not timed.
