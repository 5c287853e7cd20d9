# One delayed round of pings extended holds by its delay

**How it showed.** On real processes with crowded cores, one node cut off and another just restarted, one hold expired at least 1.088 s
late, in 1 run of 6.

**The first guess** was that a slow round leaves the late end of the leader's time range high for later writes. It does not for long: each write
with a TTL waits for a round of its own, and the bounds are the intersection of all results.

**Experiment.** In the simulation, with one voter isolated, a hold was sent every 50 ms through 12 faults of 0.5 to 2.5 s, for 5 seeds. The table
has the most by which an expiry time exceeded the acknowledgement plus the TTL, in ms. The grace of every TTL is 200 of them.
The figure in parentheses is for holds that were answered within 0.5 s.

| Fault | Before | As of the round's start | At most 0.5 s after it (chosen) |
|---|---|---|---|
| The follower restarts | 200 (200) | 200 (200) | 200 (200) |
| It restarts, and is then paused | 852 (651) | 207 (206) | 700 (651) |
| It is paused | 286 (286) | 199 (199) | 286 (286) |
| The leader is paused | 201 (201) | 200 (200) | 201 (201) |
| Replies to pings are held | 221 (202) | 212 (199) | 212 (202) |
| Pings to the follower are held | **2,721** (650) | 781 (247) | 781 (650) |

Only a delay of the pings alone exceeded the promised 1 s.

**Cause.** A reading's upper bound assumes that the clock was read when the ping left. If the ping was delayed, the bound as of the round's end
is ahead by that delay. The shared bounds resist this, through the intersection and `acceptLateResult`. But a write that waited for the round got the
raw bound as its confirmed time, and its TTL counted from the later of the two. The guarantee's exception for a slow majority covered that, needlessly.

**Fix.** The confirmed time only has to be no earlier than the request, and every clock in the round was read after that. So the bound
is safe as of any time from the round's start on. It is now taken at most 0.5 s after that start.

Taking it at the start is tighter, but fails `TestFreezeShorterThanTheRoundTripIsNotHiddenByOlderSamples`: on a leader that was frozen, with slow
*replies*, a TTL would count from its request and no longer from its evaluation. A leader cannot tell that case from delayed pings. The cap
keeps the stronger behaviour for every round trip that the guarantee assumes.

**Test.** `TestOneDelayedRoundExtendsNoHold`.

**What remains.** The original run left no trace of its pings, so this cause fits it but is not proved for it. If rounds *stay* slower than 0.5 s, the
shared bounds are that wide, and the exception applies.
