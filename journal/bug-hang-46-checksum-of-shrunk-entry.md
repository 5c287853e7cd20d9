# HANG-46: a shard never recovered, because a replay invented a checksum

**Found by** `TestRestoresMatchHistoryUnderRandomFaults -seed 147 -seeds 8`, in 1 of 200 seeds. After a power loss of all nodes, node 1's replica of the system shard waited for node 3 without end.

**Wrong guess.** The membership check, which also waits after a reboot. A trace of the shard's messages showed that node 3 did answer, with a conflict: its checksum of entry 7 was zero.

**Cause.** Node 3 had truncated through entry 7, and a shrink had dropped the entry's data from its segment. The next replay appended the entry without data, met the truncation, and kept the checksum of no data as that of the last truncated entry. Node 1's log ended at that entry, so the two [logs seemed to differ](bug-limit-3-resumed-leader.md), and each dropped the other's recovery messages. An idle shard with one lagging replica, a shrink and a restart suffice.

**Fix.** A zero checksum of a truncated entry counts as unknown, as it already did in the applied state. An entry that really is empty loses nothing by that: two zero checksums match either way.

**Test.** `TestReplayOfShrunkSegmentInventsNoChecksum` and that seed fail without the fix.
