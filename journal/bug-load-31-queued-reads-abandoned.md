# LOAD-31: queued reads were abandoned although they would have finished

**Found by** the model tester `operator`, with `queued-gets-abandoned.sh` and `restore-resume-fails-on-slow-link.sh`. It was a regression of cca55da, a [fix of LOAD-7](bug-load-7-slow-link.md).

**How it showed.** Five concurrent gets of 1 MB need 7 s of their 10 s at 6 Mbit/s, but two timed out. `restore --resume` failed over 3 Mbit/s.

**Cause.** A read behind other frames left at half of its timeout, however few of them remained. Its response was then discarded, and its repeat shared the same link.

**Fix.** The response to an abandoned read finishes its call. The attempt ran within the call, so the result is linearizable. A read also leaves only if the responses ahead of it, at the size and rate of the current frame, would outlast its deadline.

**Results.** Both scripts pass. With 3 to 14 gets at 4 to 16 Mbit/s to all nodes, none failed in 12 runs. Nor did any in 12 runs with only the leader's link at 1 to 8 Mbit/s, the case of cca55da. Those runs had the client in a network namespace of its own. A filter by port at times shaped the nodes' new connections too, and gets failed in some of those runs.

**Tests.** `TestLateResponseOfAbandonedAttemptEndsTheRead` fails without the fix. `TestReadLeavesQueueOfSlowFrames` has a case for a queue that ends in time.

**Cost.** None was measured. Three of the 12 runs on a shared link still took 9.3 to 9.9 s, against 7.2 to 8.1 s for the others, probably for a needless repeat.
