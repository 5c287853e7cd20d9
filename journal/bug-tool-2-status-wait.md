# TOOL-2: `cluster status --wait` returned early, or never

**Found by** the model tester of status commands, with `status/wait-returns-with-single-voter.sh`, and that of upgrades with the three `upgrade/status-wait-*.sh`.

**Symptom.** It returned while a shard had one voter. In an upgrade of over 32 nodes it used reports that were stale or absent.

**Cause.** Only existing voters were checked. 7744f2b neither serves reports, nor sends one when a voter's lag changes.

**Fix.** With three or more active nodes, a shard is degraded unless both halves of its configuration have three voters. With fewer nodes no configuration survives a stop, so the count is not checked. At cluster version 1, the status always asks the leaders.

**Test.** `TestShardIsDegradedUnlessItSurvivesTheLossOfANode`.

**Cost.** At version 1 a status contacts every node that leads a shard.

**Since then,** nodes older than 7502f6a are [refused](supported-releases.md). That closes the cases above that need one, whose code and tests are deleted.
