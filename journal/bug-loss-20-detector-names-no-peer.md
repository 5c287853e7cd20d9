# LOSS-20: after a reboot, the rollback detector named no peer

**Found by** the model tester of `operator/`, with `operator/one-node-copy-serves-after-reboot.sh`.

**How it showed.** A node of a grown cluster rebooted and led again. A copy of its directory from when it was alone then
started without `--join`, and served alone. A seat was held twice.

**Cause.** A reboot clears the detector's peer. It was stored only when a peer's epoch rose, and the peers had not rebooted.

**Fix.** Each process also stores the first peer from which it gets a replica message or a ping. That includes a peer of
7744f2b, which announces no epoch and so was never stored.

**Test.** `TestOneNodeCopyOfGrownClusterDoesNotLeadAlone/reboot_before_the_restore`.

**Cost.** One atomic load for each such message.
