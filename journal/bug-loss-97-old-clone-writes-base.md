# LOSS-97: an old clone wrote bases into the original's archive

A model found it while reviewing the fix of LOSS-63, and wrote the fix and this entry.

**How it showed.** A clone started from a disk that was older than the retention. Its shard had been split since. The original's `--as-of latest` then exited with 0, and had the clone's records.

**Cause.** The retention had deleted the shard's whole log, so the clone had nothing to compare. It took that for a loss by the store, and wrote a new base, which was the latest of its keys.

**Fix.** A leader that finds no segment at its position looks for a later base of its keys by a shard with a higher ID. If there is one, the archive is ahead of it: it uploads nothing, and the status says so. It does not stop its node's archiver, because a deposed leader can see the same.

**Test.** `TestOlderCopyWritesNothingIfRetentionHasDeletedItsShard`. The script passes.

**Cost.** A listing of the bases when a new shard starts to upload. The clone's followers can still upload segments of the old shard, which no restore reads.
