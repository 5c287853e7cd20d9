# LOAD-24: writes of large values overload small writes (open)

**Found by** the model that fixed LOAD-22, in a simulation: beside `SetTTL` of large values, small puts waited over 8 s. It has not been shown on real processes.

**Symptom.** `TestKnownBugSetTTLAndPutsOfLargeValuesOverloadSmallWrites` rewrites one value of 32 KiB 250 times a second, on logs of 2 MiB/s. With seeds 1 to 3, 75 or 76 of 200 small puts with a timeout of 10 s fail beside `SetTTL`, and 30 to 53 beside plain puts. None is retried. With 1,000 a second on 10 MiB/s for 10 s, none failed, and the slowest took 1.8 s beside either.

**Causes,** from reading the code:

- `SetTTL` logs the value that it keeps, but its queue is chosen by the size of its request. It so waits among the small writes.
- Both queues feed one sequence of fetched writes, which holds up to 8 MiB: 4 s of such a log.

**Tried, and removed.** Moving a write to the queue of large writes after its fetch [helped only partly](bug-load-22-idempotent-conflicts-saturate-log.md). `WriteQueue.Requeue` returns the writes of several expired fetches to the queue of the first; returning each to its own changed no count.
