# ARCHIVE-2: the wait for missing entries counts steps, not time

## How it showed

`TestRestoresMatchHistoryUnderRandomFaults` failed 2 of seeds 1 to 250 at baf6bd40. Repeat one there with `-seed 109 -seeds 8`. No restore had wrong data.

| Seed | Observation |
|---|---|
| 109 | After full disks, 12 entries were missing. Two minutes after the faults, their range still had no new base, and its leaders reported a lag of 138 s. It had split at 91 s and 101 s |
| 155 | Entries from 9 s were missing, and the new base came at 85 s. The leaders then reported the present as restorable, but a restore to the latest time was refused |
| 155 | Another shard's leader logged that it gave its entries up at 16.6 s, every 10 ms, and once more at 84 s |

## Causes, by reading

- A leader gives entries up after `maxFailedPollCount` steps. That count is in one node's memory, for one shard, so a child or a new leader starts again.
- With a backlog, steps follow each other at once. The count can then run out before a follower has had its turn to upload. No run was shown to have lost entries in that way.
- `findLatestTime` takes the earliest end of all logs. Just after a new base, that can lie inside the gap.

## Fix

- Each missing span carries the time for which it has stalled while the store was available. It is logged with the position, so children and new leaders continue it.
- A new base no longer waits until the entries are given up. It starts after five upload intervals, and the entries may still arrive for a minute.
- A leader uploads the entries that an earlier leader lacked.
- The position has the time of the base that ended the gap, and `archive status` reports no restorable time until every shard has passed it.
- The refusal names the last time before the gap.

`TestBaseFollowsGapPromptlyDespiteSplits` is the test. `findLatestTime` is unchanged: until every log has passed the new base, the latest common time lies in the gap, and a restore to it is refused.

With the strict checker, 199 of seeds 1 to 200 passed, on top of 7cb25151. Seed 147 failed before any restore: after repeated power losses of all three nodes, node 1's replica of the system shard waited two minutes for node 3 to answer its disk check. That was [HANG-46](bug-hang-46-checksum-of-shrunk-entry.md).
