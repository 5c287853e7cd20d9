# TOOL-48: a prefix restore refuses because of a partition that was only read (open)

A model noted it for archives. Another model reproduced it on real processes, also with a backup.

**How it shows.** A transaction gets `account/1` and increments the bounded counter `seat/sold`. The restore of `seat/` then names `account/1` as written, and needs `--force`. The refusal changes nothing.

**Cause.** The first partition stores the result, so the decision lists it as a participant, and both get links. Neither says whether that partition has written a record.

**Why it is open.** Omitting the link may not be safe: [the check of a replay](bug-loss-83-undone-write-replayed.md) takes the versions of the homes from the links. Decisions and links would need a new field.

**Test.** `TestKnownBugPrefixRestoreRefusesForFirstPartitionThatWasOnlyRead`.
