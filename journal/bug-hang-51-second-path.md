# HANG-51: a broken link or a nearly full disk kept locks

**Found by** the model testers `audit` (the link between two leaders) and `leads` (a home with 40 MiB free). Reads of the locked seats failed for as long as the fault lasted, while every shard served.

**Cause.** Only a lock's leader resolves it, and its gateway reached the home's leader only directly. A leader with under 64 MiB free refused every write, resolutions included.

**Fix.** A resolution of any kind leaves a node that has been silent for 0.4 s beyond two round trips. It goes to another member, in a forward that the member may pass on once. While the leader is suspect, later resolutions take that path at once. v0.5.0 ignores the mark and sends the request back, so there is no gate. A leader admits resolutions down to 16 MiB, below which followers accept no entry, so that the shard has no majority for writes.

**Rejected.** A hedge in the transactions' sender needs a timer for each release, and pays its delay again in every round of a watched partition. Answering `KIND_DECIDE` as a read does not help an undecided attempt below 16 MiB, because log time stops there.

**Tests.** `TestLockIsResolvedAcrossBrokenLink` and `TestLockIsResolvedOnNearlyFullDisks`.

**Cost.** One more hop for resolutions while a leader is suspect.
