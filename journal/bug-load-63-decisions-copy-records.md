# LOAD-63: each decision copied the records of its gets

**Found by** a model's review of [the counter as the home](home-of-a-counter.md), of which it is a cost, on real processes.

**How it showed.** 2,000 checkouts a second each got one shared record of 32 KiB, on disks of 40 MB/s. 47% were rejected, at a p99 of 4.4 s. Before that design none was, at 15 ms. With gets of 900 KB, the decisions in flight at the death of a first shard filled their half of the home's table in two runs of three.

**Cause.** Any node must be able to release the first partition, which stores the result. So the decision holds every record, although the retry table stores a shared one once.

| Option | Why not |
|---|---|
| Refer to the retry table's shared value | That expires by time, while a decision lasts until its release. A backup has no retry table |
| Leave the records out, and let only the coordinator's release carry them | After its death, a retry would lose its records |
| Make the first partition the home of such transactions | It locks the counter, which then takes a few hundred a second |
| Count a shared value once in the table | Each flush and each release still copies it, so the table would no longer bound their memory |

**Fix.** A model wrote it. In the log, a decision takes a value of over 1 KiB from an earlier decision of the same home that is still in the table. The leader compares the bytes, and each replica resolves the reference as it applies the entry. So the table has only whole decisions, and splits, merges, snapshots, captures and recoveries need no change. Under load, each decision finds its predecessor. Without load, it logs the value.

An archive's replay reads decisions from the log. It resolves them in the same way, and reads the home's log from its base if a result that it needs refers to an earlier entry.

Decisions that are 2 s old, as behind a shard that is down, no longer count towards the half of the table, up to a quarter of it.

**Measured.** The reviewer's scripts, with three nodes and the driver on three cores, one run each. 2,000 checkouts a second from 4,000 callers got one record of 32 KiB for 8 s, on disks of 40 MB/s:

| Build | Applied | Rejected | p50; p99 |
|---|---|---|---|
| v0.5.0 | 8,701 | 7,296 | 0.7 s; 3.9 s |
| Before | 12,531 | 0 | 2.6 s; 4.8 s |
| After | 15,998 | 0 | 9 ms; 51 ms |

With gets of 900 KB and the death of the first shard, the counter's shard refused its own transactions in one run of two before, and in none of three after. Three backups and six times of an archive, taken under checkouts with keys and gets of 4 KiB, a split, a merge and kills, each replayed exactly the checkouts that they had.

**Limits.** An idempotency key's row holds its own copy, with any home and in every release. With keys, that load therefore still exceeds the disk: 4,793 applied on v0.5.0, 7,161 before and 11,182 after. If the decisions for two shards that are down fill three quarters of the table, it refuses large gets again.

**Tests.** `TestDecisionsLogOneCopyOfTheirCommonRecord` and `TestStalledResultsLeaveHomeRoomForOtherLargeResults` fail without the fix. `TestReplicaHasRecordsOfEachDecision`, `TestRetriesReturnRecordThatTheirDecisionsShare`, `TestResultOfCommittedIntentHasValueOfEarlierDecision` and `TestReplayOfOneParentIgnoresValueSourcesInTheOther` each failed with a seeded bug.
