# LOSS-47: a voter that missed the end of joint consensus counted an old copy of 7744f2b

**Found by** a model that reviewed the [guard of LOSS-9](bug-loss-9-earlier-release-on-old-copy.md), and shown in the simulation. It was not run on real processes.

**How it showed.** A shard grew from two voters to three. The upgraded voter stored the entry that leaves joint consensus,
and was cut off. The other two acknowledged a write, the new voter failed, and the node of 7744f2b returned to an old copy.
That copy and the upgraded voter elected a leader without the write.

**Cause.** The guard counts a peer at once if no majority exists without the local replica. It tested only the applied
descriptor, in which the two old voters were both needed.

**Fix.** It also tests every later descriptor in the replica's log, committed or not.

**Safety.** The first configuration with a majority that lacks the replica commits under one that needs it. So that entry is
in the replica's log before any such majority acts.

**Test.** `TestVoterThatMissedEndOfJointConsensusDoesNotCountOldCopy` fails without the fix.

**Cost.** In that state, the shard waits for the new voter's reply, as any shard of three voters does.
