# CRASH-23: one damaged byte in a retained entry stopped the node

**Found by** a model that reviewed [log-retention.md](log-retention.md) and the weakened tests. A catch-up, a watch or the archive read a damaged entry that the node itself no longer needed. The node exited, and deleted the segment's index file, so its next start refused the whole log. 359fb202 had made the simulation accept that exit.

**Cause.** Every failed read of an entry failed the log, although the scrub already had a repair.

**Fix.** A read that fails twice, by a checksum, a short file or a media error, marks its segment as the scrub does, and returns an error. The index file stays. The truncation through that segment now also drops urgent holds, and lets a frozen parent retire early; either would have kept the segment, and a follower waiting.

Raft panics at an error of its storage. A request for a follower therefore gets no entries until the truncation. If the replica itself has yet to apply the entry, Raft gets a placeholder, all further output is discarded, and only that replica stops for a snapshot. It is not reinstated while the entry is unreadable.

**Tests.** `TestReadOfDamagedHeldEntryOnlyDropsTheHold` and `TestDamagedUnappliedEntryStopsOnlyItsReplica`. 359fb202 is reverted. `TestDamagedEntryIsNeverServed` and `TestOpenSkipsIndexedSegmentUntilAReadFindsItsDamage` expected the failure, and now expect the repair.

**Cost.** Older retained entries of all shards go too. A start still refuses damage in a segment without an index file, because that may have held a vote.

A model reviewer found one read that bypassed `readEntries`: that of an entry which is evicted just after the test for it. It now takes the same path. No test reaches that race.
