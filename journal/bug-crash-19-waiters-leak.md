# CRASH-19: requests that timed out behind a stuck lock leaked memory

**Found by** the model tester `transactions`. At 5,000 reads/s of a key whose home had lost its majority, the healthy leader grew by 3 MiB/s and passed its memory limit.

**Cause.** Each waiter stayed in the lists of up to 64 blockers until the lock went.

**Fix.** A blocker drops its ended waiters whenever its list has doubled. Removing each at its end would search lists of thousands, 64 times a call. After 3 s, requests no longer wait for such a lock at all; see [HANG-52](bug-hang-52-starved-requests.md).

**Test.** `TestEndedCallsLeaveLockThatStays`. The tester's script now peaks at 188 MiB, against 382 to 552.
