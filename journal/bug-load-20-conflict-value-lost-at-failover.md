# LOAD-20: conflicts of earlier clients end as unknown at a failover

**Found by** the model tester `upgrades`: `upgrades/old-client-conflict-ends-unknown.sh`. A Go client of 729ebc2 updated 20 records conditionally. At each kill of the leader, 5 to 35 writes ended as *unknown*. On nodes of 729ebc2, none did.

**Cause.** Since the fix of [LOAD-16](bug-load-16-conflicts-saturate-log.md), a retry takes most conflicts' values from the record, and a contended record has changed by then. Only the newest Go client repeats such a write with a new sequence. Plain gRPC callers had the same failures.

**Fix.** The leader logs each conflicting version once, as a result of a reserved client ID, and its conflicts refer to that. The session is a cache of up to 2 MiB, for up to 12 s. A replay checks the key and the version, and evaluates nothing. The cache's watermark evicts only values, and a new leader evicts none that it inherited. Each written value adds its size to the cache's budget in the log, as do 32 KiB a second, so conflicts on many unchanged records cannot saturate the log. No format changed.

**Tests.** `TestNewLeaderReplaysConflictsOfReplacedRecord`, `TestEvictionOfCachedValueLeavesConflictFinal`, `TestConflictsOnManyRecordsLogValuesAtBoundedRate`. `TestConflictsLogValuesAtBoundedRate` now expects the conflict where it expected *unknown*. The script passes, also with values of 4,000 and 32,000 bytes.

**Cost.** A load in which every version causes a conflict logs its values twice. The cache takes up to an eighth of the retry table, and is part of each flush. Throughput was not measured.

**What remains.** If the value was evicted or found no budget, and the record has changed, the retry still hears *unknown*: `TestKnownBugRetryOfConflictEndsUnknownAfterEviction`. Any number of conflicts may each report another version of 1 MiB, so bounded memory cannot keep them all.

**Rejected, not built.** Answering with the present record: one write ID would have two results, and none if the condition now holds. Refusing each conflict whose value finds no room: it would fail writes without any fault.
