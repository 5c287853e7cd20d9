# LOSS-51: after a voter's pause, a fast clock extended holds by an hour

**Found by** a model tester of the clients, on real processes. One follower's clock was an hour fast. The other was paused
for 1.8 s while only another shard had writes. Five seconds later, a plain gRPC caller's first holds of 1 s lasted an
hour: 67 of 2,204, and 53 of 2,340. None did without the pause.

**Cause.** A round does not wait for a slow voter. One late reply marked a voter as slow, and only a prompt reply in a
message of its own cleared the mark. A peer with traffic gets only carried pings, so the mark stayed.

**Fix.** Any prompt reply clears the mark. Setting it takes late replies over at least 0.2 s. After a late reply, the peer
gets pings in messages of their own until one is prompt, so the mark is always current.

**What failed.** At first the mark expired 2.5 s after the last late reply. A second model tester showed that sporadic holds
then all waited for a voter that had stayed slow, and failed (`TestSporadicConfirmationDoesNotWaitForVoterThatStaysSlow`).

**Test.** Each of the three cases of `TestVoterThatWasSlowEarlierOutvotesFastClock` fails without the fix. The tester's
script now finds 0 of 2,256.

**Cost.** About one ping a second to a slow peer. Beside a wrong clock, a write waits for a slow voter until its second late reply, rather than its first. A voter
whose link has just recovered still counts as slow until its next reply.
