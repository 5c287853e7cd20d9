# LOSS-76: the TypeScript `load` ignored `expiresAtMicros`

**Found by** the model tester `typescript`. A copied hold never expired.

**Cause.** The field was permitted, so that a scan's records could be loaded, but only `expiresAt` was read.

**Fix.** `convertExpiry` uses the exact field, and rejects a record whose two fields disagree. Preferring one would lose the change in `{ ...record, expiresAt: later }` or in its mirror. That spread used to work and is now an error that names both fields. A copy no longer gains up to 1 ms.

**Test.** "a load keeps either form of an expiry, and rejects two that differ". No cost outside loads.
