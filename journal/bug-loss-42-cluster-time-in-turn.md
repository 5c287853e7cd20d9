# LOSS-42: two clocks that were wrong in turn confirmed a wrong cluster time

**Found by** the model tester `record`, by reading. A unit test then showed a confirmed time that was an hour off. Clients take deadlines and `SettledAt` from it. It was not reproduced on real processes.

**Cause.** Cluster time combined each peer's last reading, up to a second old. A corrected clock's old reading formed a majority with the next wrong clock.

**Fix.** A result that contradicts the known time by over 200 ms starts a round, and only the bounds from rounds then count. A resumed node corrects its cluster time about 200 ms later than before.

**Test.** `TestClocksThatAreWrongInTurnDoNotMoveClusterTime` in `internal/shard/peers`.
