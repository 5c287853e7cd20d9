# LOSS-59: a recovery through a stale node created second owners

**Found by** the model testers `recovery` and `clocks`. A model wrote this fix.

**Symptom.** A node had been down while others joined, and all nodes that it knew were then lost. It answered `shard recover --all` first, and rebuilt every range from its old disk, beside the healthy shards. A seat was held twice.

**Cause.** The survey asked only the nodes that the coordinator's records led to, and nobody contacted the stale node.

**Fix.** There are two ways for it to learn of the others, and both are now used.

- The command identifies every `--endpoints` address, and the survey starts from those members too. A member that answers the command and not the survey refuses the recovery. So does a surveyed node that any answer marks as removed or retired, because its replicas would count as survivors.
- The system shard's leader pings the dead nodes, four a second. A node that is cut off from the system shard does so too. The handshake gives the stale node an address, which the survey follows. The command waits for 3 s of silence after a start, which leaves time for that.

**Removed nodes.** At first they got no ping while the system shard served, because each ping keeps a lane dialing for 5 s, from a budget that the members which are down share. A recovery through one then rebuilt healthy shards on an intact network. The same senders now dial removed and retired nodes with `Transport.Contact`: one attempt, outside that budget, with no log line or failure count, for 16 addresses a second. The cost is one connection attempt a second at each decommissioned address, until another node takes it. With over 48 such addresses, the contact can come later than a command that is run at once.

**What remains.** A node that no endpoint names, and that no other node reaches, has the same disk and messages as the only survivor of its cluster. [LOSS-95](bug-loss-95-silent-member-recovers.md) added the members that are not yet dead. The manual says to keep removed nodes off, and to list the running nodes in `--endpoints`. `TestKnownBugStaleNodeThatNoLiveNodeReachesRecoversHealthyShards` shows it.

**Tests.** `scenario_stale_coordinator_test.go` has one scenario for each part, and `TestContactGivesPeerTheAddressAndNeverRedials` covers the transport.
