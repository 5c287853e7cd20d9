# LOSS-36: a conditional load matched an expired record after its leader's suspension

**Found by** the model tester `outcomes`, on a leader that was suspended together with its clocks.

**Cause.** A write that may read a record with a TTL first needs another machine's clock. The summary of a request looked only at transactions, so `LoadIf` skipped that check.

**Fix.** Conditional loads, and loads of idempotency results, count as depending on the time.

**Cost.** One round trip for such a load whose writer's clock does not confirm the time.

**Test.** `TestFrozenLeadersConditionalLoadMatchesNoExpiredRecord` (simulation).
