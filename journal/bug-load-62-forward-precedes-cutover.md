# LOAD-62: a child's leader returned a forward that preceded its cutover

**Found by** a model, in other seeds of `TestBusyShardCutsOverDespiteSlowReplication`: with 300 ms between all nodes, 2 of 20 exceeded 2 s. It has not been shown on real processes.

**Cause.** In one, a gateway applied the cutover 40 ms before the appointed leader, and forwarded a write at once. That node still followed the parent, and sent the write back, which took a round trip.

**Fix.** A forward that states a newer generation than the receiver's route waits there for up to 200 ms, as it would for an election.

**Test.** `TestAppointedLeaderKeepsForwardThatPrecedesItsCutover` fails in 30 of 30 seeds without it.

**Cost.** A receiver whose route stays stale returns the forward 200 ms later.

**What remains.** 2 of 70 seeds exceed 2 s, by up to 0.12 s. These counts are too small to show a lower rate. In the one that was traced, a put of 512 KiB stayed on the leader's node, and the child proposed it 1.2 s after its start. A write for a child on another node needs six round trips in any case. LIMIT-5 lists that, and the test is unchanged.
