# HANG-77: a home with under 16 MiB free keeps its locks (open)

**Found by** the model that fixed [HANG-51](bug-hang-51-second-path.md), of which it is the rest. It has been shown only in the simulation.

**Cause.** Below 16 MiB, a shard logs nothing. It cannot log an abort, and its log time, which would end the attempt, stops. So the attempt's locks in healthy shards stay until the home has space.

**Why it stays.** A read could report the attempts that have committed, but not end the undecided ones.

**What changed.** If the home's leader refuses for lack of space, the error says so. It blamed a lost majority.

**Test.** `TestKnownBugHomeWithoutDiskSpaceKeepsLocks`.
