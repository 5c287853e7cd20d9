# HANG-78: one unavailable home filled a healthy shard's lock table

**Found by** a model's review of [HANG-52](bug-hang-52-starved-requests.md)'s fix; v0.5.0 has it too. A hundred clients sent 600 checkouts a second, with tickets of 15 KB, whose home had two frozen machines. Within 15 s, a healthy shard held 32 MiB of their locks. It then rejected a tenth of the unrelated transactions, and nine tenths in a run of v0.5.0.

**Cause.** Coordinators kept preparing, and sent each commit to a silent node. Its outcome was unknown, so its locks had to stay.

**Fix.** After one such commit, a coordinator asks that home before it prepares, until the home has answered once. In the same script, the locks stopped at 407, or 6 MiB, and no unrelated transaction failed. These are single runs on a shared machine.

**Test.** `TestSilentHomeGetsNoFurtherLocks`.

**Cost.** One more round trip for the transactions that begin while a commit of their home is unknown.

**What remains.** The transactions that begin before a coordinator's first unknown commit still keep their locks: those of about 0.7 s here.
