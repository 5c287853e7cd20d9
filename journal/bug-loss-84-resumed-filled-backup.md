# LOSS-84 and LOSS-87: a backup with `--fill-from`

A model wrote the fixes and this entry.

## LOSS-84: a resumed backup kept the old records of a shard that had returned

It was listed in [OPS-5](bug-ops-5-recovery-resurrects-rows.md). `TestResumedBackupReadsShardThatHasReturned` reproduces it.

**Cause.** `--resume` kept every complete piece but a missing one. The pieces of the *other* shards were stale too: they take intents whose home is lost as aborted, and a home that returns may have committed them. `--partial` had that half as well.

**Fix.** The progress file has the lost ranges. A piece that no shard served is always written again; its index is zero, also in a file of v0.5.0. If a range has returned, so are all others, except those of shards that are lost now, for which the piece is the last copy.

## LOSS-87: a retry applied twice after the restore

A model tester of the operator's tools found it. A checkout's home returned to the earlier backup, and lost its result, while its decrement stayed in another shard.

**Cause.** A filled piece lacked results only if the earlier backup did. **Fix.** It always does. **Cost.** The new cluster rejects unknown idempotency keys for up to 10 minutes.

**Tests.** `TestFilledBackupLacksIdempotencyResults`. `TestDocumentedRecoveryRollsBackOnlyLostShards` required such a retry to apply, and now requires its rejection.
