# LOAD-37: slow gRPC readers blocked the scans of other clients

**Found by** a model tester, on real processes. The fix of [LOAD-35](bug-load-35-steady-grpc-reader.md) caused it.

**Symptom.** Eight channels behind one link of 20 Mbit/s read records of 1 MB from a node of 512 MiB. 24 of another client's 32 small scans failed.

**Cause.** Their gets filled the `responses` pool, and a scan needs 2 MiB of it. Steady readers were no longer closed.

**A fix that was undone** (a14df3f). A connection with 512 KiB of unsent responses leaves 5 MiB of the pool to the others. If one of those still finds no room,
only complete responses count as progress in the next sweep, as before LOAD-35.

| Slow channels, one run each | Failed scans | Failed gets of 20 KB | Logged closures |
|---|---|---|---|
| 8 | 0 of 741 | 0 of 741 | 7 |
| 50 | 0 of 412 | 94 of 412 | 41 |

A model tester then showed three regressions, with no fault:

| Load | Before | With the fix |
|---|---|---|
| One steady reader on a node that forwards: refused gets of a fast client | 0 of 8,856 | 713 of 3,505 |
| One steady reader beside a `BatchGet` of 16 MB each second: its failed gets | 0 of 336 | 408 of 505 |
| 40 slow channels alone: failed gets | 2 of 167 | 119 of 271 |

Those loads are more ordinary than the bug's, and so is LOAD-35's, whose fix therefore stays. Not tried: denying the reserve only to a
connection that holds more than is free.

**The fix.** Each regression came from taking memory away from someone. So the pool now has an overdraft of a quarter of its size, and every
request that was granted before still is. A connection that holds nothing may start a scan on it, and any may keep responses of up to a quarter of what is left of it.
That costs at most 1.75% of the node's memory.

Three nodes of 512 MiB, with the load on each in turn for 8 s. Each slow channel keeps eight gets of 1 MB in flight. Cells are another client's failed calls.

| Slow channels | Build | Small scans | Gets of 20 KB | Gets of 1 MB |
|---|---|---|---|---|
| 8 | before | 9 of 301 (all of those on one node) | 439 of 444 | 435 of 440 |
| 8 | after | 0 of 446 | 0 of 446 | 0 of 424 |
| 50 | before | 9 of 207 (the same) | 262 of 262 | 259 of 259 |
| 50 | after | 0 of 349 | 3 of 265 | 233 of 274 |

The last cell stays, as a documented limit: fifty unread responses of 1 MB exceed the pool, and a new connection's speed is unknown.

**Test.** `TestSlowReadersLeaveRoomForAnotherClient`, which was the expected failure.
