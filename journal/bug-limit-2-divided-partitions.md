# LIMIT-2: a read divided a partition silently (partly fixed)

**Found by** the model that listed the promises: docs/guarantees.md excused it.

**How it showed.** A page ended after 200,000 deleted or expired rows, even inside a partition of two records. It also
ends at 10,000 records or 2 MiB. The next page is another snapshot, and nothing told the caller.

**Cause.** The bound on a page's work applied to its first partition too.

**Fix.** Dead rows end a page only between partitions. Where records divide one, the Go client sets
`Record.DividesPartition`, and `get`, `scan` and `export` warn. Both follow from the existing response.

**Cost.** A page's work is no longer bounded within its first partition. One with so many dead rows that passing them
outlasts the request's timeout cannot be scanned whole until compactions drop them, and each attempt occupies one of
the node's tasks for scans. This was not measured.

## Open

A partition of 10,000 records or 2 MiB is still several snapshots. The mark is a warning, not a fix, and a unary
`BatchGet` has none. A fix is possible. These were considered, and none was built:

| Option | Obstacle |
|---|---|
| One page for the whole partition | A response's memory is unbounded |
| Read twice, and compare | Wrong: a record that transactions move between two pages can be missed both times |
| The first page carries a digest of the rest, and a mismatch fails the scan | A partition that is written constantly could never be scanned or exported |
| The leader keeps the snapshot between pages | The right design. It needs a cursor in the protocol and in relays, a bound on pinned memory tables, and an error once a failover or a split loses it |

**Tests.** `TestAbsentRowsDivideNoPartition` and `TestReadsReportDividedPartition`;
`TestKnownBugScanOfLargePartitionSeesHalfOfTransaction` shows the open part.
