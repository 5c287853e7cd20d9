# HANG-70: a merge committed without a replica that was catching up

**Found by** a model tester of the core. A restarted node lacked 100 MiB of one parent's log. The merge committed without it, and one kill then stopped both ranges for 17 to 21 s.

**Cause.** Only the left parent's leader decides, and it saw only its own followers' logs. It also left any unready replica after 2 s, as a split does. But a merge's child is a durable copy of the memory tables, so a node that has not flushed gets it late.

**Fix.** The right parent's leader withholds its claim while one of its members is behind, by the split's own measure. A node reports the bytes that it must still flush, and the commit waits for every such report. The 2 s for other stragglers start only after the last catch-up, and apply to slow nodes too. After 15 s the merge aborts and names the node or the shard. A node that is down, cut off, full or failing is still left behind, as the one fault.

**Tests.** `TestOneFaultBesideCatchUpPausesMergeBriefly` and `TestMergeWaitsForFlushOfEveryLiveNode`. In both variants of the script the node needs about 20 s, so the merge aborts, and the put after the kill takes 25 ms.

**Cost.** No merge completes beside a node that needs over 15 s to catch up and flush.

**Not chosen.** Waiting for every live node: one broken link or full disk would prevent all merges. A longer timeout: a running merge keeps both parents from splitting in a surge.

**LOAD-51.** Its pauses of 3.1 and 6.9 s were at a split, which this fix does not change. They did not recur in one more run of that script, whose longest gap was 0.37 s, and were [traced later](bug-load-51-pause-beside-lagging-follower.md). Its 4.6 s in a merge [may have had two full disks](merge.md#full-disks-and-changes-of-the-replica-count), and was not run again.

A reviewing model then simulated a split beside a follower whose flushes take 0.2 to 0.9 s, with 12 runs of each case. The longest gap between applied writes was 0.7 s, and 2.1 s if the leader was also killed 0.5 s after the cutover, which is a second fault. Neither shows LOAD-51.
