# TOOL-56: an import or a partial export now and then waits for a lost shard

**Found by** a model that repeated `TestTransfersWorkAroundLostShardUntilItsDocumentedRecovery`. It failed 1 of 308 plain runs, and 3 of 94 with random stops of up to 250 ms.

**How it showed.** The command probed for 10 s, skipped no range, and then failed after 60 s at the lost shard.

**Cause, inferred from those times and the code.** A probe that is rejected as overloaded counts as served. Only such a rejection near the probe's deadline explains the times. The rejection itself was not traced.

**Fix.** A probe that is rejected as overloaded in its last second is repeated once. A shard that rejects both still counts as served.

**Test.** `TestOneLateRejectionHidesNoOutage` fails without it. With it, 349 runs of the first test with those stops all passed.

**Cost.** Up to 10 s more beside a shard that is that overloaded.
