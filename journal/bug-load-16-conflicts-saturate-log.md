# LOAD-16: conflicts log the conflicting value, and saturate the disks

**Found by** the model tester `loads`: `loads/conflicts-saturate-log.sh`. With 1,000 conflicts a second on a record of 32 KiB, and disks of 10 MiB/s, small puts took over 2 s.

**Cause.** Since the fix of [LIMIT-1](bug-limit-1-conflict-evaluated-again.md), every conflict with a write ID is logged. The table bounded the values that it holds, but a watermark frees that room at once, so nothing bounded their rate.

**Fix.** A token bucket gives the values above 64 bytes of first attempts 32 KiB/s of a shard's log. Other conflicts are logged with their key and version, so they stay final. If such a conflict's response is lost and the record changes, the retry hears *unknown* with the new `conflict_value_lost`. That write ID can never apply, so the Go client repeats the write with a new sequence. The field is not stored.

**Tests.** `TestConflictsLogValuesAtBoundedRate`, `TestConflictWithLostValueRestartsWithNewSequence`. In the script the slowest put takes 64 ms.

**Cost.** Plain gRPC callers and earlier Go clients hear that *unknown* more often. During a rolling upgrade, a leader of an earlier release replays a conflict without its value as *unknown*. A write in doubt or with an idempotency key logs the value outside the bucket, as on 729ebc2. These costs led to [LOAD-19](bug-load-19-old-leader-replays-omitted-conflict.md), [LOAD-20](bug-load-20-conflict-value-lost-at-failover.md) and [LOAD-22](bug-load-22-idempotent-conflicts-saturate-log.md).

**Rejected, not built.** Omitting every first attempt's value: a retry would lose its first result even on an idle shard.
