# LOSS-113: the retry of a transaction applied without the records of its gets

**Found by** a model tester, on real processes and without any fault. A model wrote the fix. [HANG-85's fix](bug-hang-85-burst-of-gets-deadlocks.md) had caused it, so no release has it.

**How it showed.** A client repeated the write IDs of 400 transactions of a put and a large get. 381 retries returned *applied* and no record. With an increment in place of the put, none did.

**Cause.** A result whose records are in a read row has only `value_sequences`, which tells the replay to fetch them. `IsOnlyVersion` did not know that field, so a result without a counter was stored as a bare version. Every test of read rows had a counter.

**Fix.** `IsOnlyVersion` checks the field. The same run then gave 0 of 400.

**Test.** `TestRetryWithoutCounterReturnsRecordsOfReadRow`, which fails without the fix.

**Cost.** Such a result takes a few more bytes of the retry table.
