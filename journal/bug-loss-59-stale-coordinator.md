# LOSS-59: a recovery through a stale node created second owners

**Found by** the model testers `recovery` and `clocks`. A model wrote this fix.

**Symptom.** A node had been down while others joined, and all nodes that it knew were then lost. It answered `shard recover --all` first, and rebuilt every range from its old disk, beside the healthy shards. A seat was held twice.

**Cause.** The survey asked only the nodes that the coordinator's records led to, and nobody contacted the stale node.

**Fix.** There are two ways for it to learn of the others, and both are now used.

- The command identifies every `--endpoints` address, and the survey starts from those members too. A member that answers the command and not the survey refuses the recovery. So does a surveyed node that any answer marks as removed or retired, because its replicas would count as survivors.
- The system shard's leader pings the dead nodes, four a second. A node that is cut off from the system shard pings the dead and the removed ones. The handshake gives the stale node an address, which the survey follows. The command waits for 3 s of silence after a start, which leaves time for that.

Removed nodes get no ping while the system shard serves, because a cluster should not dial decommissioned addresses for ever.

**What remains.** A node that no endpoint names, and that no other node reaches, has the same disk and messages as the only survivor of its cluster. A removed node beside a healthy system shard is not contacted either, which is a choice: each ping keeps a lane dialing for 5 s, from a budget that the nodes which are really down share. [LOSS-95](bug-loss-95-silent-member-recovers.md) added the members that are not yet dead. The manual says to keep removed nodes off, and to list the running nodes in `--endpoints`. `TestKnownBugStaleNodeThatNoLiveNodeReachesRecoversHealthyShards` and `TestKnownBugRemovedNodeBesideHealthySystemShardRecoversHealthyShards` show the two cases.

**Tests.** `scenario_stale_coordinator_test.go` has one scenario for each part.
