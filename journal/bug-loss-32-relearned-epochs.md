# LOSS-32: a repaired node forgot a peer's disk epoch, and elected its old copy

**Found by** the model tester `operator`. Node 1 moved to another machine. Node 3 was restored from before that, recovered, and restarted. Node 1's original directory then returned to its first machine.

**How it showed.** Those two elected a leader that lacked an acknowledged hold, and the seat was held again.

**Cause.** The restore took node 3's record of node 1's epoch back. It learned the newer one only in memory: epochs were stored when the *peer* recovered, or by chance with the directory's state.

**Fix.** A node appends each raised epoch to its log before it handles the message that carries it. The log is ordered, so the epoch is durable no later than any vote, entry or end of recovery that follows.

**Cost.** One write of the identity for each peer's new epoch.

**Test.** `TestRepairedNodeStoresItsPeersEpochsAgain` (simulation).
