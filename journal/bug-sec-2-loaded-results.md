# SEC-2: a loaded idempotency result panicked leaders

**Found by** the model tester `permissions`, with a fuzzer. A model wrote this fix.

**Cause.** A load could store any `Response` as a result. Its replay looked like the evaluator's own answer, so a node acted on its `lock_holders`. By reading, `txn_state` and `remainder` were trusted too.

**Fix.** One predicate, `isIdempotencyRowValid`, lists the fields and outcomes that a write can store. It runs on the encoding first, so a deeply nested message is never decoded. A load refuses other rows, a backup omits them, and the replay of one that an earlier release accepted ends as *unknown*. A remainder must be a proper suffix of the request's range. Decoding errors still mean corruption.

**Tests.** `TestForgedResultIsNeitherLoadedNorReplayed`, `TestLoadedRemainderStaysInsideItsRange`. The script passes.

**Cost.** A replay, and a backup, decode each result once more.
