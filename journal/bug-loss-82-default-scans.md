# LOSS-82: a scan with default fields could show half of a transaction

**Found by** a model's reading of the manual, which permitted it. A model wrote this fix.

**Cause.** A page of a partition above 10,000 records or 2 MiB ended inside it, and a caller that followed `next_start` read the rest from a new snapshot.

**Fix.** Without `pin_snapshot` and `limit`, the shard rejects such a page, and names the remedies. A watch's start still takes it, because the log joins its pages.

**What remains.** With a `limit` and no cursor, the pages can still be torn. [No server can prevent that](bug-limit-2-divided-partitions.md#what-remains-two-reads) without making the second page stale, and refusing the first would forbid reading a partition's first records. The page says `divides_partition`.

**Tests.** `TestScanWithDefaultFieldsDividesNoPartition`, and `TestKnownBugPagesWithLimitAndNoCursorTearTransaction` for the rest. `TestPageFromNextStartIsCurrent` and three stress workloads now name the largest limit, which keeps their load on large partitions. The directory scanned with default fields too, which became [HANG-72](bug-hang-72-long-history-stops-directory.md).

**Cost.** A program that scans a large partition with default fields now fails until it sets one of them. A partition with over 200,000 expired or deleted rows counts as large until it is swept.
