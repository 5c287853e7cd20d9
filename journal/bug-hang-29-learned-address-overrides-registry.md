# HANG-29: a stale address overrode the registry indefinitely

**Found by** a model that fixed old disks, from a lead about address hints.

**How it showed.** On real processes, a member of the system shard ran at a temporary address while that shard was down,
and then returned to its registered one. A node that shared no shard with it could not forward `shard verify` to it.

**Cause.** An address from a handshake or a hint overrides the registry until the node's record changes, and is saved. A
node that is back at its registered address changes no record, and need never dial the node that has the wrong one.

**Fix.** A node deletes its learned addresses of registered nodes once it has reached the system shard's leader for 8 s
without learning another. By then the registry has every address that its node could report.

**Test.** `TestLearnedAddressOverridesRegistryOnlyDuringOutage`.

**Cost.** A node that moves while it alone cannot reach that leader keeps its connections, but must itself redial one that breaks.
