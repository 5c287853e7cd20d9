# HANG-26: leaders handed over endlessly while all three replicas moved

**Found by** the model tester `stores`, from the code. It was then reproduced in the simulation only.

**How it showed.** Each voter was being replaced, with another voter as the source, and the three snapshots failed. No move ended.

**Cause.** A leader does not send a snapshot to its own replacement, and hands over instead. That cancels the snapshots that
it sends to the other learners. Every voter had a replacement, so every leader did the same.

**Fix.** The leader hands over only once no other learner waits for a snapshot from it. That wait ends, because a learner
that makes no progress is removed.

**Test.** `TestMovesOfAllVotersEndAfterEverySourceFails`. A first version, with each voter as the source of its own
replacement, passed without the fix: such a leader may send the snapshot.

**Cost.** The leader's own replacement starts later. If the other snapshots take over two minutes, its move is given up.
