# HANG-27: voters with long round trips elect no leader

**Found by** the model that wrote the tests of [LIMIT-5](bug-limit-5-pause-beside-slow-replica.md), in the simulation. It was not run on real processes.

**How it shows.** Every link is delayed, and the leader pauses 2 s later, while a split waits for its cutover.

| One-way delay, ms | Time to a new leader, s (seeds 1 and 2) |
|---|---|
| 50 | 1.0, 1.0 |
| 100 | 2.2, 2.2 |
| 150 | 2.9, 3.0 |
| 200 | 12, 65 |
| 300 | none in 90, twice |

**Cause.** A regression of HANG-7's fix. Two candidates that split the vote retry after delays that grow with the count of failed elections. An election was counted when a message raised the term. After that fix, a retrying candidate's own pre-vote completes the quorum, so its term rises without a message, and the count stayed at 1.

**Fix.** Each term in which the replica is a candidate counts once, at its first election message. Five seeds then took 3.7 to 4.8 s at 200 ms, and 6.7 to 8.2 s at 300 ms; 729ebc2 took 3.7 to 4.8, and 8.1 to 8.2. There is no cost.

**Test.** `TestVotersWithLongRoundTripsElectALeader`.
