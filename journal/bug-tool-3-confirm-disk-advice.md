# TOOL-3: the status advised `confirm-disk` for an old copy

**Found by** model testers, without a script.

**Symptom.** A stale parent on a restored copy, and a second process with one node ID, got the advice although every shard served.

**Cause.** The advice was part of the recovery's reason, which knows only who is silent.

**Fix.** `node status` asks whether the replica's keys are served, and drops the advice if so. If the rollback detector or a peer has shown that a newer copy ran, the node replaces the advice with a warning. Without either kind of evidence, a disk cannot be told from a current one, and the advice stays. A stale parent that a child still lists waits for `RetireTimeout`, as before.

**Test.** `TestConfirmDiskIsAdvisedOnlyForUnservedKeys`, and the simulation's `requireOldCopyWaits`.

**Cost.** `node status` takes up to 1 s longer while a replica recovers.
