# HANG-4: a split cut over without a follower that applied late

**Found by** the model tester `pause`, with `pause/cutover-without-lagging-follower.sh`. One crash after the split stopped both children for 25 s. The unsplit shard survived the same crash.

**Cause.** A replica creates the children only when it applies the commit entry. The cutover left a straggler after 2 s, although that acknowledged every entry of the parent.

**Fix.** Once a majority has built the children, the cutover waits for each live member that logs on time but lags in applying, and writes are paced for it [as for a majority](bug-hang-3-followers-apply-late.md). If after 15 s the rest would take over 3 minutes, the split aborts and names the node, because one very slow disk must not throttle the shard for hours. A member that neither applies nor flushes for 10 s has failed, and is left behind like one that is down or that has not logged the recent entries.

**Tests.** `TestChildrenSurviveCrashDespiteFollowerThatAppliesLate` (30 s without a write before the fix) and `TestSplitAbortsIfFollowerCannotApplyItsLogInTime` fail without the fix. `TestCutoverDoesNotWaitForFollowerThatAppliesNothing` guards the wait's end. The script's longest gap was 0.4 and 0.6 s in two runs.

**Cost.** The script's split takes 59 to 67 s instead of 2 s. In the whole run, 65,000 to 73,000 of about 270,000 writes failed, because more is offered than the slow follower can apply.

**Failed.** A new leader cannot know a backlog's age for a second. Awaiting every backlog of over 256 KiB in that time delayed cutovers over slow links, where commits come in bursts: `TestBusyShardCutsOverDespiteSlowReplication` failed in 5 of 45 runs. The threshold for that time is now 32 MiB.

**Not built.** Children that vote before they have a store would need no pacing, but every part of a replica assumes a store.

**With credits and home gateways**, the script failed once, with a gap of 6.9 s, on a machine whose load average was 100. Six further runs beside 7502f6a passed: the longest gap was 0.3 to 0.5 s in five and 3.1 s in one, against 0.3 to 0.6 s in five and 3.1 s in one. [LOAD-51](bug-load-51-pause-beside-lagging-follower.md) traces such gaps.
