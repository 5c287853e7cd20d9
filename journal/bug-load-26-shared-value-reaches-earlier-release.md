# LOAD-26: a shared conflict value reaches a node of 729ebc2

**Found by** the model tester `rows`: `rows/move-to-old-node-loses-conflict.sh`, as a regression of the fix of [LOAD-22](bug-load-22-idempotent-conflicts-saturate-log.md). Three of four nodes were upgraded, and their shard moved to the fourth. About 40 of 80 idempotency keys then answered *unknown* instead of their conflict. No write applied.

**Cause.** A leader shared values once the shard's members were upgraded, but the rows last 10 minutes, and members change. Both releases have cluster version 2.

**Fix.** A leader shares a value only once every registered node has replied that it can read it. A node pings those that share no shard with it once a second, and only while one of its shards has values to share.

**Tests.** `TestIdempotencyRowsKeepValuesForEarlierRelease` fails without the fix. `TestReleaseCheckerPingsNodeThatSharesNoShard` checks the pings.

**Cost.** LOAD-22 lasts until the last node is upgraded. Otherwise sharing started one round trip later, or 2.5 s later if a node that shares no shard was down. That wait at first recurred after each idle second, and 447 to 800 of 9,000 small puts failed beside bursts of conflicts (the model tester `flushes`, `silent-node-disables-value-sharing.sh`). It now happens once (`TestReleaseCheckerRemembersSilentNodeBetweenCalls`). The script still failed, with 137, so the check now [also reads the registry](bug-load-22-idempotent-conflicts-saturate-log.md).

**Still open.** A node of 729ebc2 that was unreachable, or that joins or is rolled back within the 10 minutes, still answers *unknown*: `TestKnownBugEarlierReleaseThatAppearsLaterCannotReplaySharedValue`. Only a new cluster version can exclude such a node. Waiting for unreachable nodes would bring LOAD-22 back in every outage. Waiting only for those that are not registered as upgraded would cover the return, but not the join or the rollback, and one dead node of 729ebc2 would bring LOAD-22 back until an operator removed it.

**A related lead of that tester.** A caller's idempotency key could equal a value row's, if it was computed from the record's key, version and value. In a unit test, the value row replaced that caller's row, whose retry was then rejected; other keys still replayed. `Validate` now refuses the prefix, as its case "reserved idempotency key" shows.

## A rollback that the registry shows

The model tester of 7a5c875 found that it widened this bug. A node without replicas was rolled back to 729ebc2, and later got the shard. In 2 of 3 runs, 52 or 53 of 200 replays ended as unknown, against none before that commit. `mayRunEarlierRelease` followed the record when it turned true, but not when it turned false, so the node counted as upgraded until its first reply.

**Fix.** Each change of the record resets what the check knows of the node, and its reply timeout.

**Tests.** `TestReleaseCheckerFollowsRegisteredRollback` and `TestRegisteredRollbackRestartsReplyTimeout` fail without it. The tester's `rollback-shares-values.sh` failed 3 of 3 runs before, and passes 3 of 3.

**Cost.** A node that is rolled back and then falls silent delays the sharing once more, by 2.5 s.

**Since then,** nodes older than 7502f6a are [refused](supported-releases.md). That closes the cases above that need one, whose code and tests are deleted.
