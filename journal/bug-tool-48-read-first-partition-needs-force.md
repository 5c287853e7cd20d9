# TOOL-48: a prefix restore refuses because of a partition that was only read (partly open)

A model noted it for archives. Another model reproduced it on real processes, also with a backup.

**How it shows.** A transaction gets `account/1` and increments the bounded counter `seat/sold`. The restore of `seat/` then names `account/1` as written, and needs `--force`. The refusal changes nothing.

**Cause.** The first partition stores the result, so the decision lists it as a participant, and both get links. Neither says whether that partition has written a record.

**Fix**, by a model. A participant that stores the result and has only shared locks is marked `is_read_only`. The home does not link to it, and an archive's reader skips it. Its own release never made a link. No check depends on that link: [that of a replay](bug-loss-83-undone-write-replayed.md) needs the links to homes, and a recovery's report those between writes. `TestPrefixRestoreNeedsForceOnlyIfFirstPartitionOfCounterWasWritten` has the original case, on real processes. Like the result's lock, the mark exists only at cluster version 4.

**What remains.** Without a bounded counter, the first partition is the home, also if it only read. The link from a written partition to its home cannot be omitted, because three things follow it: the restore to the other written partitions, the check of a replay to the home's version in the backup, and a recovery's report to a lost home.

| Option | Result |
|---|---|
| Link the written partitions in a ring, in place of the home | Not built. A recovery that loses the home and one participant could miss the survivors that are not its neighbors, and the replay's check would lack the home |
| Mark links whose home wrote nothing | Not built. The restore would still have to refuse unless the home's links, which are joined with those of other transactions, show no other writer |
| Make a written partition the home | Not built. Each such transaction would take a lock to store its result, to spare a rare restore a flag |

**Test.** `TestKnownBugPrefixRestoreRefusesForFirstPartitionThatWasOnlyRead`.
