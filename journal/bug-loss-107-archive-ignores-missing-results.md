# LOSS-107: `--as-of` forgot that idempotency results were missing

A model tester suspected it by reading. A model reproduced and fixed it.

**How it showed.** A cluster with a running archive received the mark that a restore without idempotency keys sets. A cluster restored from a time just after that accepted unknown idempotency keys, so a retry could apply twice.

**Cause.** The replay took the mark only from the bases. In the log it is a retry result, which a replay does not read.

**Fix.** The replay searches each entry's results for the reserved client, and decodes only those that have it.

**Test.** `TestStateOfArchiveLacksResultsThatWereMarkedMissingAfterItsBase`, on real processes, failed without it.

A model reviewer suspected that a stored value with the client's bytes would count as the mark. It only causes the decoding, as `TestValueWithReservedClientIDDoesNotMarkResultsMissing` shows.

**Cost.** The restored cluster rejects unknown keys until 10 minutes after the restored time, even if the mark ended sooner.
