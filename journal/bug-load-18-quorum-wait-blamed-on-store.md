# LOAD-18: a leader handed over because its quorum had been slow

**Found by** a model that fixed other bugs, when `TestChildrenOfSaturatedShardQueueNoMoreThanTheirParent` failed on 4 of 16 seeds.

**How it showed.** With all three disks saturated, the leader called its disk stalled and handed over, which aborted a split command.

**Cause.** The stall detector kept its count when entries committed. Ticks that had waited for a quorum then counted as
ticks in which the store applied nothing.

**Fix.** A commit that ends the wait for a quorum restarts the count. Three of the four seeds then passed. Seed 14, which
CI does not run, still had its split command fail.

**What failed.** Postponing the saves of peer positions while the log has a backlog changed no result.

**Test.** `TestWaitForQuorumDoesNotCountAgainstStore`.

**Cost.** A stalled store is noticed later by the time of one commit.
