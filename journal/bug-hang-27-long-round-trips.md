# HANG-27: voters with long round trips elect no leader (open)

**Found by** the model that wrote the tests of [LIMIT-5](bug-limit-5-pause-beside-slow-replica.md), in the simulation. It was not run on real processes.

**How it shows.** Every link is delayed, and the leader pauses 2 s later, while a split waits for its cutover.

| One-way delay, ms | Time to a new leader, s (seeds 1 and 2) |
|---|---|
| 50 | 1.0, 1.0 |
| 100 | 2.2, 2.2 |
| 150 | 2.9, 3.0 |
| 200 | 12, 65 |
| 300 | none in 90, twice |

**Cause.** Not traced. The suspect is a retry that starts a new campaign before the last one's two round trips end.

**Test.** `TestKnownBugLongRoundTripsElectNoLeader`, which has no split. No fix was attempted.
