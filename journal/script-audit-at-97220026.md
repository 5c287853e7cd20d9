# The bugs' scripts at 97220026

A model ran the scripts of LOSS-1 to 86, SEC-1 to 7, HANG-48 to 66 and CRASH-19 to 23, eight at a time on a shared machine. 113 of 114 passed. The other is LOSS-80's, which cannot be prevented. Those of HANG-49 and HANG-56 ran separately, as their entries say.

Some ran as adapted copies, which another model checked. Those of recoveries pass `--lost-nodes`, those of upgrades accept cluster version 4, and LOSS-63's expects the archive to stop.

| Check | Commit | Result |
|---|---|---|
| The core's recorded history, 60 s, seed 9173, without the exemptions for TTL starts and watches, and with withheld counters | d91ef8da | no violation |
| The history of wrong clocks | d91ef8da | no violation |
| `splitkv demo` | d91ef8da | no wrong answer |
| `bench/fleet/surge.sh`, one run | 91fd628b | no failed request or violation; worst second 745 ms for the sale, 148 ms for the others |
| The ten replay tests that need a minute, and `TestTransactionHistoryThroughMerges` | 6cdb23a3 or shortly after | passed, once each |

This is not the audit after the last fix: its author wrote some of the fixes.
