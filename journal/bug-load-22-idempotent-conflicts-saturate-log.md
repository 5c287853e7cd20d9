# LOAD-22: conflicts with an idempotency key saturate the log

**Found by** the model tester `record`: `record/idempotent-conflicts-saturate-log.sh`. With 1,000 such conflicts a second on a record of 32 KiB, and disks of 10 MiB/s, 7,835 of 10,001 small puts failed. 729ebc2 has this too.

**Cause.** Each idempotency row held the whole conflicting value.

**Fix.** Values above 512 bytes stay in their own rows up to 32 KiB/s, in bursts of 1 MiB. Further rows refer to one value row for each version. That is an ordinary idempotency row of the same partition, which expires no earlier than any of them, so splits and backups keep both. Its key includes a checksum of the value, because a restore can bring another value with the same key and version. While [any node](bug-load-26-shared-value-reaches-earlier-release.md) runs an earlier release, or the cluster version is 1, every row holds its value.

**Tests.** `TestIdempotentConflictsDoNotFloodLog`, `TestIdempotentConflictsLogOneVersionOnceAndReplayIt`, `TestValueRowOutlivesEveryRowThatRefersToIt`, `TestRestoredConflictKeepsItsValueBesideTheSameVersion`, `TestRetryThatPrecedesApplyOfSharedConflictNeverApplies`, `TestIdempotencyRowsKeepValuesForEarlierRelease`. In the script no put fails, and the slowest takes 118 ms.

**Cost.** Such a conflict reads one more row. A value row lasts up to 20 minutes. After a rollback from a finished upgrade, a leader of 729ebc2 answers *unknown* to the keys of the last 10 minutes whose rows omit the value. They do not apply. Conflicts that each report another version still log each value.

**Tried, and removed.** Moving a write to the queue of large writes once its fetch shows that it copies a large value. The script still failed in four of five runs. The same change was meant for `SetTTL`, which logs the value that it keeps: in a simulation with 1,000 or about 670 such writes a second, small puts still waited over 2 s with some seeds.

## A silent node delayed the sharing

While a node that shares no shard was down, sharing started 2.5 s late. Since [LOAD-30](bug-load-30-small-request-logs-large-value.md), the conflicts of that time are large writes. On real processes with disks of 5 MiB/s, that shortened the slowest small put from 2.2 to 0.8 s beside 1,000 conflicts a second on 32 KiB, and from 2.5 to 1.4 s beside 500 on 100 KB. None failed, before or after, with timeouts of 10 s.

**Fix.** A node's registry record, which every node already has, says that its release restores conflict values. The check does not wait for such a node, nor for one that the registry marks as dead. A ping reply still overrides the record. Only a node that has never reported this release to an upgraded system leader is awaited, until it counts as dead.

**Tests.** `TestSilentNodeDoesNotDelaySharingOfValues`, `TestReleaseCheckerDoesNotWaitForDeadNode`, `TestReleaseCheckerUsesLaterOfRecordAndReply`. In the simulation, 500 conflicts beside a silent node logged 17.2 MB without the record. With it they log 1.8 to 2.1 MB over ten seeds, against 1.8 to 2.2 MB beside a live node. That range includes the limit of an eighth of the values, because of the first burst of 1 MiB, so the new test sends 700. It was not measured on real processes.

**Cost.** Two bytes in each node's record, and no periodic message. If the registry lags behind a rollback, values are shared until that node's first reply.

**Still open.** Beside a silent node that shares no shard, and that the registry marks neither upgraded nor dead, the first 2.5 s of conflicts log every value: `TestKnownBugSilentNodeOfUnknownReleaseDelaysValueSharing`. Two fixes were rejected by reasoning. Without the wait, a live node of 729ebc2 would meet shared values, which is LOAD-26. Pinging such nodes before any conflict would make every upgraded node ping every other one throughout an upgrade.

**Since then,** nodes older than 7502f6a are [refused](supported-releases.md). That closes the cases above that need one, whose code and tests are deleted.
