# HANG-9: the entry that leaves joint consensus waited for a quorum of clocks

**Found by** the model tester `membership`, with `membership/joint-consensus-waits-for-clocks.sh`.

**Symptom.** The outgoing and the incoming voter failed together in joint consensus. The other two are a quorum, but the shard stayed down while clients read expired holds.

**Cause.** The time needs three of the four voters' clocks. A read of an expired record waits for the next entry to raise log time, so the leader proposed no control entry while the time was unknown and a read waited. That included the entry which would restore the quorum of clocks.

**Fix.** A control entry never waits for the time. If it has none, the waiting reads wait for the entry after it.

**Rejected.** Counting clocks by the rule of joint consensus would trust two of four. With the fix, the shard leaves joint consensus at the next tick anyway.

**Tests.** `TestMoveLeavesJointConsensusWithoutQuorumOfClocks` fails on 729ebc2. It also requires that the waiting read finds the hold expired. The script passed its 24 trials (one run).

**Cost.** None.
