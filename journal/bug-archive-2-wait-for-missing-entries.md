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

## Remaining

Nothing is fixed. A time in each missing span, logged with the position, would remove the first two causes. The refusal should also name the last time before the gap as restorable.
