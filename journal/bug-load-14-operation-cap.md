# LOAD-14: urgent flushes stall the log under a cap of operations

**Found by** the model that [judged the weakened tests](bug-test-2-weakened-tests.md), on a simulated disk of 800 operations a second. While flushes are urgent, syncs of over 25 ms take 76% of the log's time. It was not tried on real processes.

**Cause, by reading.** The log needs half of the operations, but urgent flushes are never paced below 60% of the peak. Stalls at that floor count as another program's, so pacing ends for 15 s.

**Open.** No fix was tried. The [floor exists](disk-scheduling.md) because starved flushes stop writes, so a fix must tell the two kinds of stall apart. `TestKnownBugUrgentFlushesStallLogUnderOperationCap` shows the bug.
