# LOSS-78, HANG-57: a recovery's report omitted what it changed

**Found by** the model tester `recovery`. A model wrote this fix.

**Symptom.** With an empty list of transactions, a recovery committed half of an aborted transfer, tore an unfinished and a finished one, and applied a put that had ended as a conflict. With 56 MB of stuck locks, the command failed for good, because its survey exceeded one message (HANG-57).

## What cannot be prevented

**Applying a refused write.** Take a survivor that led term T, and whose log ends with an entry E beyond its commit index. In one history a follower stored E, its reply was lost, and as the next leader it committed E and answered the retry as applied. In the other the next leader replaced E, and answered the retry with a conflict. Once both followers are lost, the survivor has the same disk in both. Dropping E loses an acknowledged write in the first, and replaying it applies a refused one in the second. A follower has the same choice for every entry that is acknowledged before it hears the commit index, which is the common case, so the recovery replays.

**Keeping a finished transaction whole.** The lost part existed only on the lost nodes. The other part has been read, and later writes depend on it, so undoing it would break more. Keeping each transaction's writes on further shards is more replication, not a recovery.

**Raising versions above one that only the lost nodes have loaded.** A load may give any version up to 2^62. Starting every recovered shard above that would make its versions inexact in JSON parsers that use floats, where a condition could then match a wrong version. The random offset already keeps a lost version from matching.

`TestKnownBugRecoveryAppliesWriteThatEndedAsConflict`, `TestKnownBugRecoveryTearsFinishedTransaction` and `TestKnownBugRecoveryLowersVersionThatOnlyLostNodesHaveLoaded` show these.

## What the report now has

| Damage | Evidence |
|---|---|
| Writes beyond the commit index | The survey replays those entries, and lists their keys |
| A commit beyond the commit index | Every participant without an intent, in any shard |
| An intent that is later than the survivor's last contact with the lost nodes | The filter by time is gone. It knew only some of the lost nodes' messages |
| A finished transaction | Each shard's links into a lost range, above the survivor's committed version, and their other ends |

A transaction's version is above all that its shards had assigned. So a part that the survivor lacks has links above the survivor's version. The converse fails if the other shard's counter is ahead, and links are joined, so the ranges can be too wide.

The finished transactions are one entry of `transactions`, without an ID. A program that takes an empty list for "nothing is torn" is then right.

**Budgets.** A survey and the report each have 8 MiB for intents and commits. The oldest are kept. Values go first, and the rest is counted. An omitted commit would look like an abort, so the report ends at the earliest limit of any replica that it uses. Each list of ranges has 4 MiB, and joins neighbors beyond that. Paging was not built: each of the repeated surveys would need a stable snapshot.

**Versions.** Each recovery skips up to 2^45 versions. A source that has missed a recovery of the range, such as another shard for `--allow-empty`, could therefore start below the lost counter. The new shard now starts above every live replica's version, plus 2^45 for each epoch that the replica has missed. All shards of one epoch so start within 2^44 of each other, and the differences do not add up over recoveries. A first form took only the survivor, and so was also too low after an import that it had missed and a healthy shard had not. This came from reading the code.

**Limits.** A node of v0.5.0 reports no links and no uncommitted keys. The list now includes attempts that clients began after the loss, which cannot have committed.

**Tests.** `scenario_recovery_report_test.go`, and `plan_test.go` for the budgets and versions. The simulation's `checkOwners` runs after recoveries again. It excuses only a write in a recovered range that no observed log has, and the merges of recovered parents.
