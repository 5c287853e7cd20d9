# LOSS-95: a recovery through a member that was not yet dead created second owners

**Found by** a model tester of recoveries, in the fix of [LOSS-59](bug-loss-59-stale-coordinator.md). A model wrote this fix.

**Symptom.** A node was down for less than `--dead-node-timeout`, while the nodes that it knew were replaced. It returned, and a recovery through it alone rebuilt the healthy shards. The live nodes could have reached it throughout.

**Cause.** They pinged only the nodes that the registry marked as dead. That takes the timeout, and never happens once the system shard is lost.

**Fix.** The system shard's leader also pings the members that do not report to it, and a node that is cut off pings all members. Both skip the nodes that share a shard with them, which get pings anyway. The limit stays at four pings a second, so with many absent nodes the contact can come later than the command.

**Test.** `TestReturningNodeIsContactedBeforeItCountsAsDead`.
