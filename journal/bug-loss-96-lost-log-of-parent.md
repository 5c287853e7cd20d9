# LOSS-96: a split hid that the archive's store had lost log

A model found it while reviewing the fix of LOSS-61, and wrote the fix and this entry.

**How it showed.** The archive's volume was unavailable while it returned to a snapshot, and a shard split meanwhile. The status was healthy, but `--as-of latest` exited with 9, and would have until the next base, 24 h later. Without the split, a new base followed at once.

**Cause.** Only a leader checks the predecessor of its upload, and a parent has no leader. Its children checked only the entries that they awaited. Nothing checked older files either.

**Fix.** A leader follows its keys from their latest bases, through all splits and merges, to its own position. It checks the pieces' sizes and the segments' names. It does so once its parents' logs have arrived, and then as often as the retention runs, at least hourly. If two checks in a row fail, the shard gets a new base. A check of the parent's last upload alone would have been shorter, but would not have found the older files.

**Tests.** `TestBaseFollowsLossOfParentsLogDuringOutage` and `TestBaseFollowsLossOfOlderFile`. The script passes.

**Cost.** For each shard and hour: a listing of the bases and of its log since its base, a read of that base, and a `HEAD` for each piece. A node checks one shard at a time. The time was not measured.

**A false loss.** Logs of the simulation showed 5 reports of a lost segment in 40 runs that lost none. A child whose parent's log arrived before its own first entry looked for its position in a segment of its own, and took a needless base. It now keeps awaiting that log until it has a segment. A repeat with more seeds had no such report, and `TestChildWithoutEntriesKeepsBaseOfParent` covers it.

**What remains.** Only a restore finds changed bytes in a file, or the loss of one that precedes the latest base.
