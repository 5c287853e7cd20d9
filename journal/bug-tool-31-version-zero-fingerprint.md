# TOOL-31: one write had two fingerprints

**Found by** the model tester `typescript`: a write with `ifVersion: 0n` was invalid when Go repeated it with the same idempotency key.

**Cause.** Go sends version 0 as `KIND_ABSENT`, TypeScript as `KIND_VERSION_EQUALS`, and the fingerprint hashes the encoding.

**Fix.** A shard accepts the plain and the normalized fingerprint, and from cluster version 4 on stores the normalized one. Changing the TypeScript client would miss gRPC callers, and break a repeat across that client's upgrade. Conditions are not sorted, because their order decides which conflict is reported.

**Test.** `TestVersionZeroAndAbsentAreOneRequest`, within and across partitions, and across the upgrade.

**Cost.** A second SHA-256 for a write that has both an idempotency key and a condition on version 0.
