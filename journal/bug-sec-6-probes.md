# SEC-6: a restricted client's probes stalled another user's import

**Found by** the model tester `permissions`: 29 s in place of 0.3 s. A model wrote this fix.

**Cause.** A probe voids every advance in flight in its shard, which is how a new import fences a killed one. A restricted import needs that too.

**Options.** Refusing probes for a second after one has voided an advance needs no new field, but the same client could then starve other imports' probes. A rate limit at the gateway multiplies by the number of nodes. Neither was built.

**Fix.** The receiving node writes the certificate's prefixes into the probe, and the leader keeps a fence version for each. It needs cluster version 4. Beyond 4,096 prefixes, or under a new leader, one fence covers the shard again.

**Tests.** `TestProbeWithPrefixesFencesOnlyTheirKeys`, `TestProbeCarriesPrefixesOfItsCertificate`. The script passes.
