# LIMIT-5: one fault can pause a cutover for over 2 s (partly fixed)

**Found by** the model that listed the promises: docs/guarantees.md counted a catch-up or a queueing network as the one fault. All figures are from the simulation.

## Beside a catch-up: fixed

A follower lacked 16 MiB and received 2 MiB/s, and the other paused at the cutover. Writes took over 6 s.

**Cause.** The cutover waited only 2 s for the lagging follower, which every majority then needed.

**Fix.** It waits while the missing entries or snapshot shrink fast enough to end within 2 minutes (`reshard/backlog.go`). `TestOneFaultBesideCatchUpPausesCutoverBriefly` fails without that, and now measures 0.5 s.

**Cost.** A split, also one that relieves an overload, ends up to 2 minutes later, or 5 s later if the follower does not gain. Such a follower still counts as the one fault. Slowing writes to its pace, or aborting, would let one bad link stop a sale.

## On a queueing network: open

Every link is delayed, and the leader pauses at the cutover.

**Causes.** The election timeout grows with the queues, the two candidates split the vote, and a child then waits again for the leader that its parent has just timed out.

**Partial fix.** Candidates start a round trip further apart, and the child does not wait. `TestChildDoesNotWaitForLeaderThatItsParentTimedOut` fails without that. The second candidate's timeout is up to 0.95 s longer under overload.

The longest write of four seeds, in seconds:

| One-way delay, ms | Before | With the partial fix | With a quarter of the timeouts' extension | The same without a cutover |
|---|---|---|---|---|
| 25 | 1.3 to 1.4 | 1.1 to 1.2 | 1.1 to 1.2 | 0.9 |
| 50 | 1.7 to 2.5 | 1.6 to 1.9 | 1.6 to 1.7 | 1.2 to 1.3 |
| 100 | 4.0 to 4.9 | 3.4 to 3.6 | 2.6 to 3.6 | 1.9 to 2.2 |
| 200 | 6.1 to 7.9 | 5.9 to 7.9 | 4.6 to 6.2 | 4.0 to 5.5 |

50 ms is not fixed either: 3 of 32 seeds took 2.1 to 2.4 s (`TestKnownBugOneFaultOnMildlyQueueingNetworkPausesCutover`).

**What failed.** The shorter extension misses 2 s as well, and the extension is what keeps an overload from causing elections, so it stays.

**No timeout can fix 200 ms.** A pre-vote, a vote and a commit take three round trips in the parent, and three more in a child that was appointed to the failed node: 2.4 s, even if the failure were known at once. From 500 ms on, one vote and one commit take 2 s in any design. Deferring the cutover does not help either, because the split may be what ends the queues. `TestKnownBugOneFaultOnQueueingNetworkPausesCutover` shows it.
