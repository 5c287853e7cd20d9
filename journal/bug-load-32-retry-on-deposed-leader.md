# LOAD-32: a retry returned to a child's deposed leader

**Found by** a model: one of 400 trials of `TestCutoverPause` paused for 1.538 s, against a limit of 1.5 s. The parent's leader could receive from its peers, but not send to them, from just after the cutover.

**Cause.** A child's route has term 0 until the child exists on a majority. A client sent a write with that route, and then learned the same leader's real term. When that leader was deposed and failed the write, `hasNodeBeenElected` took the higher term for an election of that node. So the retry returned to it, and its forward was lost. If the client's probe had just brought a stale route, the next probe was a second away. The election was on time. This was traced in the simulation; the real trial's logs do not record attempts.

**Fix.** A node counts as elected only if the attempt's route did not already name it.

**Test.** `TestRetryReturnsOnlyToNodeElectedDuringAttempt` fails without the fix. The longest write in 1,000 simulated cutovers with that fault:

| | Below 0.7 s | 0.8 to 0.9 s | 1.56 to 1.64 s |
| --- | --- | --- | --- |
| Before | 976 | 16 | 8 |
| After | 1,000 | 0 | 0 |

With relays and the three kinds of partition, the longest of 1,200 simulated cutovers after the fix was 1.07 s.

**Cost.** A leader that fails an attempt and is elected again gets that client's requests through another member for one second.

**Not changed.**

- A probe has no generation, so its response omits the siblings' routes. A provisional leader may also answer it with a stale route. In both cases a write can wait for its attempt's timeout of 1 s.
- With `-relays` on saturated cores, one of 120 real trials took 1.435 s. The parent and then a child held an election, while ordinary writes took over 100 ms each.
