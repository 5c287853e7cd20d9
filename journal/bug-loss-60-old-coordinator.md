# LOSS-60: a recovery through a v0.5.0 node needed no `--lost-nodes`

**Found by** a model reviewer of LOSS-60's fix, by reading. A model wrote this fix.

**Cause.** Only the coordinator checked the flag, and one of v0.5.0 defaults to the absent members. It also reports no archive or replication policy, and the command printed their defaults.

**Fix.** The command applies the coordinator's check to the result of its dry run. This release always reports a policy, so the command prints "not reported" without one.

**Limit.** By reading: if the dry run finds no silent node and the flag is absent, a v0.5.0 coordinator still retires nodes that fall silent between the two calls.

**Test.** `TestRecoveryThroughNodeOfLatestReleaseRequiresLostNodes`.
