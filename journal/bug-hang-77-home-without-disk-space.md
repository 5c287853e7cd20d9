# HANG-77: a home with under 16 MiB free kept its locks (open below 1 MiB)

**Found by** the model that fixed [HANG-51](bug-hang-51-second-path.md), of which it is the rest. It has been shown only in the simulation.

**Cause.** Below 16 MiB, a shard logged nothing. It could not log an abort, and its log time, which would end the attempt, stopped. So the attempt's locks in healthy shards stayed until the home had space.

**Fix.** A model let the steps that change no row go on down to 1 MiB: decisions, queries, forgets and aborts. Each adds about 100 bytes to the log. A follower takes such entries, a new leader's empty one, and once a second an append that has no quorum without it, since a decision cannot pass that.

**What remains.** An abort must be durable: the coordinator's commit can still arrive at a later leader. With no space there is no such promise, as without a majority.

| Option below 1 MiB | Why not |
|---|---|
| Answer as a read, once the attempt's deadline has passed | A later leader with a slow clock would still commit. Atomicity rests on no clock today |
| Write into the log's preallocated segment | A copy-on-write file system needs space for that too. A failed write of the log stops the node, and so the reads of all its shards |
| Delete a ballast file | The program that fills the disk takes that space as well |

If the home's leader refuses for lack of space, the error says so.

**Tests.** `TestHomeThatChangesNoRowStillDecides`, and `TestKnownBugHomeWithoutDiskSpaceKeepsLocks` at 512 KiB.

**A bug of that fix.** A tester (a model) saw by reading that the release of an aborted attempt can report 2 MiB of [postponed events](bug-hang-65-postponed-events.md), although it counted as 100 bytes. In the simulation, with 1.2 MiB free on each voter, the shard then lost its leader, and served no read. Such a release now needs the 16 MiB of any other that logs rows (`TestAbortWaitsForDiskSpaceOfPostponedEvents`). Until then, the locks of that partition stay.
