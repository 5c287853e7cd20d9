# LOSS-69: an old copy of a recovery's survivor served alone

**Found by** the model tester `recovery`. A model wrote this fix.

**Symptom.** A disk copy from between a recovery and its repair booted first after a power loss. It served as the only voter, and a seat was held twice.

**Cause.** A sole voter waits for its `--join` addresses, except those of retired nodes. The replacements had taken those addresses, which the copy could not know.

**Fix.** The identity stores the disk epoch in which the node took part in the recovery, and the exception holds only in that epoch. Every reboot or restored copy starts another. `IsUnconfirmedSinceReboot` would not do, because a node that knows no other clears it at once.

**Cost.** A survivor that reboots before the repair waits for a node at each `--join` address, or for `confirm-disk`. So does one that v0.5.0 recovered, after its next restart as a sole voter.

**Tests.** `TestOldCopyOfSurvivorWaitsForReplacementsAtRetiredAddresses`. `TestRecoveredShardRestartsAlthoughJoinAddressesAreRetired` required the unsafe behavior after a reboot; it now requires it after a restart, and the wait after a reboot.
