# LOAD-37: slow gRPC readers blocked the scans of other clients

**Found by** a model tester, on real processes. The fix of [LOAD-35](bug-load-35-steady-grpc-reader.md) caused it.

**Symptom.** Eight channels behind one link of 20 Mbit/s read records of 1 MB from a node of 512 MiB. 24 of another client's 32 small scans failed.

**Cause.** Their gets filled the `responses` pool, and a scan needs 2 MiB of it. Steady readers were no longer closed.

**Fix.** A connection with 512 KiB of unsent responses leaves 5 MiB of the pool to the others. If one of those still finds no room,
only complete responses count as progress in the next sweep, as before LOAD-35.

| Slow channels, one run each | Failed scans | Failed gets of 20 KB | Logged closures |
|---|---|---|---|
| 8 | 0 of 741 | 0 of 741 | 7 |
| 50 | 0 of 412 | 94 of 412 | 41 |

**Cost.** Slow readers that fill the pool are closed again, and their calls fail; with 50 channels nearly all did.
A connection with a backlog is refused 5 MiB earlier.

**Tests.** `TestFewSlowReadersLeaveRoomForAScan` and `TestManySlowReadersAreClosedOnlyIfAnotherClientLacksRoom`, which fail without the fix.
