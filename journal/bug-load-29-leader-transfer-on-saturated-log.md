# LOAD-29: a leader takes a saturated log for a stalled store (open)

**Found by** the model that fixed [LOAD-27](bug-load-27-large-write-stops-quiet-shard.md), in the simulation only. 63 shards saturated three logs of 4 MiB/s. A quiet shard changed its leader with no fault, and one of its writes took 2.65 s.

| Put on the quiet shard | Seeds of 12 with a transfer of any shard | Seeds with a write of over 2 s |
|---|---|---|
| 50 bytes | 2 | 0 |
| 300 KB | 4 | 1 |
| 1 MB | 4 | 1 |

**Cause.** `leadership.StallDetector` reports a stalled store after 0.8 s without an applied entry, and the leader hands over. By reading, that includes the wait for its own log. The successor's log is as busy, so the transfer took 1.8 s to its first commit.

**No fix was tried.** A lead is to compare the wait with the other voters' sync times before a transfer.

**Test.** `TestKnownBugLeaderTransferOnSaturatedLogDelaysWrites`.
