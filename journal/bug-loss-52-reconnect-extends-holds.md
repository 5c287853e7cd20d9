# LOSS-52: during a reconnection, a fast clock extended holds by an hour

**Found by** the model tester of the fixes of LOSS-50 and LOSS-51, on real processes. One follower's clock was an hour fast, and
a proxy closed the connections to the other. Holds of 1 s that arrived before the leader had reconnected lasted an hour.

**Cause.** A broken connection makes the peer suspected at once, and a round waited for no suspected voter.

**Fix.** If two readings contradict each other, a round waits for such a voter until 0.6 s after the connection broke.
The round's ordinary repeat replaces the lost ping.

**Test.** `TestVoterThatReconnectsOutvotesFastClock` fails without the fix. The tester's script passes.

**Cost.** Only beside a wrong clock: writes that depend on the time wait for up to 0.6 s after a follower's crash.
