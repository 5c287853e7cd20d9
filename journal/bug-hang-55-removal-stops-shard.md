# HANG-55: lowering five replicas to three stopped a serving shard

**Found by** the model tester `merge`. A model wrote this fix.

**Symptom.** Two of five voters were behind, or had full disks. Placement removed a healthy one. The new configuration of four needed three, so nothing committed, and joint consensus cannot be canceled.

**Cause.** The leader's guard counted any voter that answered heartbeats, and placement chose by failure domain and replica count alone.

**Fix.** `enterJoint` needs a majority of the new voters that has logged the commit index of 0.5 s ago or is current, is neither missing nor recovering, and has as much disk space as a majority of the present voters. It covers every move and removal, an operator's too. Placement removes an unhealthy or lagging voter first, and an unhealthy one also before a draining one. The guard would otherwise refuse for ever.

Requiring disk space outright was rejected on paper: three full voters could then never move to an empty node. Zero lag would end no move in a surge.

**Cost.** A removal may leave two voters in one zone, which a later move separates.

**Tests.** `TestVoterIsRemovedOnlyIfTheOthersCanCommit` and `TestLoweringReplicasRemovesVotersThatCannotAppend`.
