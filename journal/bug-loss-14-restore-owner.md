# LOSS-14: a suspended restore recreated deleted keys

**Found by** the model tester of backups, with `backup/suspended-restore-recreates-keys.sh`.

**Symptom.** A restore that continued after a second one had finished recreated a key that a client had deleted.

**Cause.** The marker had no owner, and was read once.

**Fix.** The marker names its owner, and changes only conditionally on its version. Before each load, a run fixes the load's deadline and then reads the marker. A successor takes the marker, and waits for the timeout that it records, plus the settling delay. So every load of the earlier run either fails the check or has settled. The timeout is 5 s, and becomes 60 s, first in the marker, once a load needs more.

**Test.** `TestSuspendedRestoreStopsAfterAnotherTookOver`, which fails without the check.

**Cost.** One read for each block. `restore --resume` waits 14 s, or 69 s.

**Limit.** A load has no condition on a key of another shard, so this fence depends on time. It does not cover a suspension of over 14 s that falls between two adjacent clock readings, where the client turns a deadline into a timeout, or one that stops the monotonic clock between the check and the load.
