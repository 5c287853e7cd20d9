# LOAD-24: writes of large values overloaded small writes

**Found by** the model that fixed LOAD-22, in a simulation. One value of 32 KiB was rewritten 250 times a second, on logs of 2 MiB/s. 75 or 76 of 200 small puts failed beside `SetTTL`, and 30 to 53 beside plain puts.

| Cause | Fix |
|---|---|
| `SetTTL` logs the value that it keeps, but waited among the small writes | [LOAD-30's](bug-load-30-small-request-logs-large-value.md) |
| Both queues fed one sequence of up to 8 MiB of fetched writes: 4 s of such a log | Small writes go first in an entry of large ones, up to half of its limit |
| Large writes could fill that sequence, so that no small one was fetched | They no longer count against the small ones once they reach their limit. That is 128 KiB while the shard's own window is full |

**Tests.** `TestOverloadOfLargeValuesFailsNoSmallWrite`, `TestSmallWritePassesLargeBacklogUnderFollowerLimit` and `TestLargeWritesBehindFullWindowDoNotCountAsExecuting`.

| Load; one run on real processes, or two seeds | Failed small puts before | After | Slowest after |
|---|---|---|---|
| Real, 5 MiB/s: 200 `SetTTL`/s on 100 KB | 126 of 500 | 0 | 1.0 s |
| Real, 5 MiB/s: 100 `SetTTL`/s on 1 MB | 65 of 500 | 0 | 3.3 s |
| Simulated, 2 MiB/s: 250 `SetTTL`/s on 32 KiB | 219 and 415 of 600 | 0 | 1.9 s |
| Simulated, 2 MiB/s: 8 puts/s of 1 MB | 114 and 12 of 600 | 0 | 2.4 s |

**Cost.** With both classes overloaded by puts, the large ones got 24% and 43% of the bytes in two simulations, and 86% and 84% before. Without a throttle, 64 callers on two cores made 19,488 and 21,773 puts of 100 KB in 10 s, and 17,105 and 23,435 before.

**A limit.** A node's only busy shard has no window until its first slow commit. At the start of an overload, small writes so wait for the entries that were proposed until then. In the simulations of the table, puts after the first 6 s took at most 0.54 s beside 32 KiB, and 0.97 s beside 1 MB.

**Tried earlier, and removed.** Only moving a write to the queue of large writes [helped partly](bug-load-22-idempotent-conflicts-saturate-log.md), because the other two causes remained.
