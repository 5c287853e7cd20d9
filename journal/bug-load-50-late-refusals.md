# LOAD-50: unary writes end as unknown in an overload

**Found by** a model's run of the manual's benchmark. A model wrote this. The bug is partly fixed.

## Late refusals

**Cause.** A gRPC reader yields up to 17 times before each read, behind the other readers, so that admitted calls finish first. It did so even when all that it was about to read was already late, and would be refused. Those refusals then missed their callers' deadlines.

**Fix.** A reader that has begun to refuse reads the rest of the late bytes with one yield a millisecond, apart from the other readers. `TestReaderOfLateCallsWaitsForNoAdmittedCall`.

One node of one core, which serves about 12,000 calls/s in a closed loop; 64 channels, a timeout of 1 s, and a driver on seven cores. The host's speed varied by half between runs. Most runs alternated between the builds.

| Offered | Unknown before | After | Applied a second, before; after |
|---|---|---|---|
| 45,000/s for 9 s | 2,463; 0; 0 | 0; 0; 0 | 5,800 to 15,700; 6,600 to 17,000 |
| 60,000/s for 9 s | 168,872 | 35 | 3,400; 4,900 |
| 65,000/s for 6 s | 75,890; 138,179; 51,963; 107,893 | 0; 294; 69,953; 108,017 | 2,800 to 5,000; 4,200 to 8,600 |
| Three such nodes, and a driver on five cores: 60,000/s | 11,817; 0 | 0; 40,158 | 40,000, 44,000; 44,000, 32,000 |

At 45,000/s the p99 of refusals fell from 610, 630 and 910 ms to between 400 and 500.

**What stands in the way.** In every run of the new build with over 300 unknown writes, the driver itself sent its calls over 0.5 s late at p99. A call costs it about 68 us, so it cannot offer much more than a node can refuse. A refusal inside grpc-go costs the node about 9 us, so from about 100,000 calls/s a core some must time out. `TestKnownBugOverloadOfUnaryCallsEndsUnknown` offers 100,000/s on three cores that the driver shares, and so stays. The manual's run of 400,000 was not repeated.

## Slow readers

Not fixed. gRPC holds a unary response whole until its socket has taken it, and a handler cannot withdraw it. Fifty responses of 1 MB exceed the pool of a node with 512 MiB. A connection shows its speed only once it holds such a response, so whatever part of the pool is kept for new connections goes to the next slow ones.

Considered, not built: denying the overdraft to connections that have been slow. That helps only after each has drained a response, about 20 s in the tester's load, and takes memory from readers that work now, as [the fix that was undone](bug-load-37-slow-readers-block-scans.md) did.
