# LOSS-115: a write with a renewed deadline applied twice

**Found by** a model's review, on real processes, after another model's lead. v0.5.0 has it too. A model wrote the fix.

**How it showed.** A plain gRPC attempt in doubt was rejected during a restore, and that rejection was stored. The caller took a later deadline, as it may, and the write applied. After a change of leader, a repeat got the old rejection, or 5 s later applied again.

**Cause.** Replicas drop expired results at different times. The leader had dropped the rejection, and logged the new result. A follower still had it, and a session kept only the first result of a sequence. Among shared generations, a lookup also took the oldest.

**Fix.** Of two results for one sequence, that with the later deadline counts: a session replaces the other, and a lookup prefers it. That needs no new format, and protects each upgraded replica.

A leader that still had the rejection replayed it, although it could expire while a delayed attempt with the new deadline could still apply. From cluster version 4 on, it evaluates that attempt. Before, a follower of v0.5.0 would drop the result.

**Cost.** A second search for each result that is not the newest of its session, and a search of all shared generations for a replay that may have a result there.

**Tests.** `TestResultOfRenewedDeadlineReplacesRejection` and `TestRejectionAnswersNoAttemptWithLaterDeadline`. The reviewer's script, which had failed in every run, passed in one run of each form.
