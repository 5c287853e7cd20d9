# LOAD-44: transactions on large records delayed small writes

**Found by** the model tester `permissions`. Beside 200 transactions that each set the TTLs of 15 records of 1 MiB, another user's small puts took up to 1.8 to 4.5 s, and some were rejected.

**Cause.** A prepare is a few bytes, so it queued as a small write, and became large only after a fetch of its own. It did so again after each lock and each abort.

**Fix.** A leader remembers up to 1,024 keys whose copied values were large. A write that copies one goes to the large writes without a fetch. That also covers new attempts, which keeping a call's class across its lock waits would not.

**Measured** with the tester's script, one run each on a shared machine: with only the pool of [CRASH-20](bug-crash-20-lock-memory.md), 900 puts applied, the slowest in 1,068 ms. With this change, 8,019 did, the slowest in 140 ms.

**What remains.** The first copy of each large value is still fetched among the small writes. Releases still bypass admission; the pool bounds what they can log at once.

**Test.** `TestKnownLargeValueIsNotFetchedAmongSmallWrites`.
