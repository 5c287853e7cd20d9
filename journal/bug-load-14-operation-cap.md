# LOAD-14: urgent flushes stalled the log under a cap of operations

**Found by** the model that [judged the weakened tests](bug-test-2-weakened-tests.md), on a simulated disk of 800 operations a second. While flushes were urgent, syncs of over 25 ms took 76% of the log's time. It was not tried on real processes.

**Cause.** The log needs half of the operations, but urgent flushes were never paced below 60% of the peak. Stalls at that floor counted as another program's, so pacing ended for 15 s. Also, pieces shrank with the rate, so a rate below 64 MiB/s saved no operations.

**Fix.** The [floor exists](disk-scheduling.md) because starved flushes stop writes, so the fix tells the two kinds of stall apart: a node's own stalls end when it paces further.

- A new estimate descends as far as 25% of the peak, whatever the urgency, until an interval has no stall. The floor then stays below 80% of that rate.
- An estimate older than 5 s that fails at its floor is measured again at once, because the log may need more operations than before.
- Pieces are sized for at least 60% of the peak.

**Tests.** `TestUrgentFlushesDoNotStallLogUnderOperationCap` and `TestUrgentFlushesYieldToLogThatNeedsMoreOperations` fail without the fix, with 76% and 78%.

| Simulated cap, operations/s; the log needs 400 | Stalled share, before and after | Urgent flush, MB/s, before and after |
|---|---|---|
| 1,200 | 0%, 0% | 217, 217 |
| 800 | 76%, 0% | 185, 113 |
| 650 | 79%, 0% | 149, 74 |
| 550 | 82%, 0% | 125, 47 |
| 450 | 85%, 81% | 102, 94 |

In the last row the log alone needs nearly the whole cap. Flushes keep their quarter, so its syncs wait for the cap's next period of 100 ms.

**Cost.** Flushes no longer get the log's operations, as the table shows. Beside another program's random stalls of 20 ms, urgent flushes get 1 to 4% less (means of 20 simulated minutes at each of five frequencies).

**Failed.**

- No higher floor for urgent flushes at all. With a foreign stall every 0.2 s, they got 51% of the disk.
- A floor of 60% of the highest rate without a stall. With one every 0.1 s, they got 66%, and the cap of 650 still stalled.
