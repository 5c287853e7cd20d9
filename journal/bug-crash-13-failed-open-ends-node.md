# CRASH-13: opening one unwritable store ended the node, at every start

**Found by** the model tester `elections`: `elections/write-probe-passes-and-node-exits.sh`. It was a regression from a fix of [HANG-24](bug-hang-24-failing-store.md).

**Symptom.** One store's directory took new files but no data, as under a quota. The node stopped that replica, and exited with "MANIFEST flush failed" when it inspected the store. It did so again seconds after each restart.

**Cause.** The write probe created an empty file. An open then writes a MANIFEST, and Pebble treats an error in that as fatal.

**Fix.** A probe cannot rule out such an error, so the open itself survives it (`database/opening_fs.go`). The first failed create or write of a file other than a table is hidden from Pebble, all later changes are discarded, and the open returns that error. The probe now writes 64 KiB, so that repeated inspections leave no partial files.

**The same mistake at a start.** One store that could not be written, or one transient read error (`elections/transient-read-error-ends-start.sh`), ended the process. That replica now stops as damaged, which is [reversible](bug-loss-3-irreversible-damage.md). A full disk, a lack of descriptors and a shard's only replica still end the start. The cost is a snapshot if it arrives before the store has verified.

**Why nothing is lost.** The directory is as a crash at the error would have left it. A failed sync still halts the node.

**Rejected.** Returning from `Fatalf`: `pebble.Open` retries its flush forever.

**Tests.** `TestFailedWriteDuringOpenFailsOnlyThatOpen` fails each create and each write of an open in turn, and fails without the fix. So do `TestUnwritableStoreDoesNotStopStartOfItsNode` and `TestTransientReadErrorDoesNotStopStartOfNode`.
