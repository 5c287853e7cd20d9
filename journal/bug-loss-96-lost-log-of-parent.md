# LOSS-96: a split hid that the archive's store had lost log

A model found it while reviewing the fix of LOSS-61, and wrote the fix and this entry.

**How it showed.** The archive's volume was unavailable while it returned to a snapshot, and a shard split meanwhile. The status was healthy, but `--as-of latest` exited with 9, and would have until the next base, 24 h later. Without the split, a new base followed at once.

**Cause.** Only a leader checks the predecessor of its upload, and a parent has no leader. Its children checked only the entries that they awaited. Nothing checked older files either.

**Fix.** A leader follows its keys from their latest bases, through all splits and merges, to its own position. It checks the pieces' sizes and the segments' names. It does so once its parents' logs have arrived, and then as often as the retention runs, at least hourly. If two checks in a row fail, the shard gets a new base. A check of the parent's last upload alone would have been shorter, but would not have found the older files.

**Tests.** `TestBaseFollowsLossOfParentsLogDuringOutage` and `TestBaseFollowsLossOfOlderFile`. The script passes.

**Cost.** For each shard and hour: a listing of the bases and of its log since its base, a read of that base, and a `HEAD` for each piece. A node checks one shard at a time. The time was not measured.

**A false loss.** Logs of the simulation showed 5 reports of a lost segment in 40 runs that lost none. A child whose parent's log arrived before its own first entry looked for its position in a segment of its own, and took a needless base. It now keeps awaiting that log until it has a segment. A repeat with more seeds had no such report, and `TestChildWithoutEntriesKeepsBaseOfParent` covers it.

## Changed bytes and older files

That check reads no content and starts at the latest base, so the status stayed healthy after a bit flip, or the loss of an older file.

**Fix.** Four times per retention, at a random phase, a leader runs the same check from the start of the retention, and then verifies the checksums of those bases and segments. Damage becomes a file in `damage/`. Each leader of the affected keys sees it in its hourly check, takes a new base, and reports it until the retention deletes it.

| Question | Chosen | Rejected (by reasoning, not built) |
|---|---|---|
| Who reads a parent's files | The descendant with its first key | Every descendant: 64 readings after a surge. One node for the cluster: it does not scale |
| How siblings and later leaders learn of it | A file in the archive | The log: it needs a cluster version, and reaches no sibling. Deleting the damaged file: one bad read would destroy a good one |
| Where the check starts | At the retention's start or the last known gap | At the oldest file, which misses the loss of that file. A longer retention looks like such a loss, so a first base is accepted if it precedes the node's first sight of the setting |

**Tests.** `TestArchiveStatusReportsChangedBytesAndEachDescendantGetsBase`, `TestStatusReportsDamageBeforeLatestBaseUntilItExpires` and `TestLongerRetentionIsNoDamage`.

**Cost.** Each stored byte is read about four times, by one stream a node that yields to other work. That was not timed. Damage to an old file also clears the restorable time until the new base.

**Limits.** With the default retention, changed bytes can go unnoticed for 42 h, and for longer if a node needs more than that for its shards. Files before a known gap are not read. The loss of a key's oldest base is missed if its next one precedes the leader's start.
