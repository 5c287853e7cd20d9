# LOSS-108: a lost commit could apply after its repeat had been refused for its time

**Found by** a model's reading, in a search for more of [LOSS-102](bug-loss-102-rejected-range-delete-applied.md): a gateway repeats a lost forward in doubt, while its sender holds the original. A model wrote the fix. Only a unit test has shown it, not real processes.

**Cause.** A home refuses a commit whose attempt's deadline is over 10 s too far ahead of its clock. The coordinator took that for an abort, released the locks, and started again with the original write ID. But the refusal is not logged, and ends as time passes. If it answered a gateway's repeat, the lost first forward could still commit. That tore the transaction, or applied one that a refusal of the next attempt had ended as *rejected*. It takes a clock error of over 10 s and a forward that arrives after its repeat.

**Fix.** After such a refusal in doubt, the coordinator has the home decide the attempt before it releases any lock, and its later attempts are in doubt. Every other abort is logged, or follows from a log time that cannot fall.

**Test.** `TestLostCommitThatOutlastsRefusalOfItsRepeatIsNeitherTornNorRejected` shows both outcomes without the fix.

**Cost.** One decision more for a retry in doubt through a node whose clock is that far ahead.

**A lead that was no bug.** A model tester of the clients suspected that the `LockWaiter` executes its original again after a repeat has met a lock. By reading, it cannot: the repeat has another responder, so it waits as a call of its own, in doubt, and its final answer names no lock holder.
