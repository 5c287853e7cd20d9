# LIMIT-5: one fault can pause a cutover for over 2 s (open)

**Found by** the model that listed the promises: docs/guarantees.md counts a catch-up or a queueing network as the one fault.

| Simulation, seed 1 | Fault at the cutover | Longest write |
|---|---|---|
| `TestKnownBugOneFaultOnQueueingNetworkPausesCutover`: 200 ms on every link | the leader pauses | 6.5 s |
| `TestKnownBugOneFaultBesideCatchUpPausesCutover`: a follower lacks 16 MiB, and receives 2 MiB/s | the other follower pauses | 6.0 s |

Both tests stop 6 s after the fault, so these are lower bounds. Before the fault, no write takes over 2 s.

**Cause.** In the second case, every majority needs the lagging follower, which needs 8 s for its log. The first was
not traced; [elections are slow](bug-hang-27-long-round-trips.md) on such a network even without a cutover.

No fix was attempted.
