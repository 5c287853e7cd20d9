# LOSS-109: the row of an undone range delete could outlive the record of the restore

A model reviewer found it by reading, and a model fixed it. It was not run on real processes, where it takes over 20 minutes.

**Cause.** Each replay of a range delete renews its row. After a split, the shard that rejects the replay can be another one, whose record of undone writes expired after 20 minutes. Once a later restore or a backup had dropped that, the retry reported *applied*.

**Fix.** A shard that rejects the check of a replay renews its record, at most once a minute. Not renewing the row was rejected, because its shard cannot know the answer, and the renewal keeps a part from being deleted twice.

**Test.** `TestUndoneWritesOutlastEachRejectedReplay` failed without it.

**A regression**, which a model reviewer found on real processes. The first fix renewed only the retried keys, so each retry added two entries, and each change copies the list. After 30,000 rejected retries, a split took 11 to 12 s, and a put to another prefix 7.2 s. The shard now renews each overlapping entry whole, so a retry keeps the record of the other keys longer too. In the reviewer's script the split then took 54 ms, and the slowest put 40 ms. `TestRejectedReplaysDoNotFragmentUndoneWrites` failed without it.

**What remains.** Replays whose checks do not reach the shard renew only the row. The record is then dropped too early only if that lasts until it expires, and a restore or a backup precedes the next check.

`TestKnownBugUncheckedReplaysOutlastUndoneWrites` shows that with two evaluators. The row can be renewed without limit, so no longer expiry closes it. The row would have to keep the time of its first write, and a shard the time through which it has dropped records. Neither was built.
