# HANG-90: a move was given up while its second source sent at full rate

**Found by** the model tester of limits. A model wrote this fix.

**How it showed.** The disk of a move's source hung at 70% of a snapshot that takes over three minutes. Another voter [took over](source-races.md), but two minutes later the leader logged "made no progress", and both copies were deleted.

**Cause.** A move's progress was that of the attempt with the most bytes. The stalled one is never cancelled while it is ahead.

**Fix.** A new maximum of the bytes of all attempts is progress too. The plain sum would let a challenger that keeps failing hold a move for ever.

**Test.** `TestChallengerOfStalledSourceCountsAsProgressUnlessItKeepsFailing`. The tester's script passed, in one run.
