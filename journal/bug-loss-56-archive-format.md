# After LOSS-56's fix, v0.5.0 replayed holds without an expiry

**Found by** a model reviewer, who saw that v0.5.0's command does not refuse an archive of cluster version 4. A model reproduced and fixed it.

**Symptom.** Four callers ran transactions with TTLs across two shards. At 12 of 30 times, v0.5.0's `export --as-of` succeeded and differed from this release's. In the difference that was inspected, the hold outside the home had no expiry.

**Cause.** A lock now stores `ttl_ms`. v0.5.0's replay ignores that unknown field when it completes a committed intent, and the archive's format version had not changed.

**Fix.** From cluster version 4, `archive.json` has format 2, which v0.5.0 refuses by name. In a running archive, a node raises it just before it uploads a segment. The script then had 30 refusals, also after a rolling upgrade, during which v0.5.0 still read the archive. This release still read a time before the upgrade.

**Rejected.** Raising it in the periodic check of the header: a clone that rehearses the upgrade would lock the original's v0.5.0 nodes out of their archive. Raising it only for a lock with a TTL: version 4 changes idempotency rows too.

**Limits.** v0.5.0 also refuses the times before the upgrade. By reading: if a node that has yet to learn the cluster version uploads such a lock first, the header lags until the next upload of a node that knows it.

**Cost.** Writes of the header for up to 2 s, once. Not timed.

**Tests.** `TestFormatVersionRisesBeforeFirstSegmentOfClusterVersion4`, `TestUpgradedCloneLeavesFormatVersionUnchanged`.
