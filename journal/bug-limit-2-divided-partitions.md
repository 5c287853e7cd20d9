# LIMIT-2: a read of a large partition could see half of a transaction

**Found by** the model that listed the promises: docs/guarantees.md excused it.

**How it showed.** A response ended inside a partition at 10,000 records, 2 MiB or 200,000 dead rows. A transaction deleted
`p#a` and `p#c` between two pages, and the scan returned `p#a` without `p#c`.

**Cause.** Each request read a new snapshot.

## Fix

- The node pins the snapshot (`storage.Pins`), within limits of time, count and memory. A store that closes drops its pins.
- A scan that sets `pin_snapshot` gets a `cursor` (`keys.Cursor`) that names the pin. A get names it in `snapshot_id`.
  The response repeats that ID, so a caller notices a release that ignores it, and no cluster version is needed.
- The cursor holds a CRC-64 of the keys and versions returned. A leader without the pin reads that range again. Versions
  never repeat, so after a match the earlier pages are also pages of the new snapshot. A mismatch is `snapshot_lost`.
- A caller that still holds all of the partition's records starts again (`partitionread`).

## What failed, or was not built

| Option | Result |
|---|---|
| Never end a page at dead rows of its first partition (the first fix) | Nothing bounded or cancelled a page's work. With cursors the bound is back, and counts bytes too: a partition loaded with 3,000,000 rows that expired took 15 pages, the slowest 89 ms |
| Pin the first page's snapshot as it is | Wrong: on an idle shard, later pages returned records that had expired before the scan began. The read now advances log time first |
| Hide those records by the clock | Not built: a write in flight may still extend one |
| The cursor inside `next_start`, so that existing programs get it | Wrong: [their pages became stale](bug-limit-2-stale-pages.md) |
| The digest alone | Not built: a partition that is written constantly could never be read |
| Read twice, and compare | Not built: a record that moves between two pages can be missed both times |
| Copy the partition's rows out of the memory tables | Not built: readers would no longer share that memory |

## What remains two reads

This is a definition, not a bug. *A read* is a first request and the requests that carry its `cursor` or `snapshot_id`. Any other
request begins a new read, which linearizability requires to be current, exactly as a second `Get` is. Two reads never shared a snapshot
in any release. The fault was that the manual's table of operations told callers to page by `next_start` alone, and that the client
itself continued in a later snapshot when a node ignored its cursor. The table now gives the cursor's protocol, and that fallback is
deleted with the releases that needed it. `TestEveryReaderTakesLargePartitionFromOneSnapshot` runs each documented way under
concurrent transactions. No server could do more:

- **Pages without a cursor.** No server can make them both current and untorn. Page 1 returns `p#a`. A transaction then
  deletes `p#a` and `p#c`, and is acknowledged. Page 2 is requested afterwards, and covers `p#c`. If it returns `p#c`, it
  misses an acknowledged write, so it is not linearizable. If it omits `p#c`, the pages hold half of the transaction, and
  page 1 cannot be recalled. Two choices are left. Failing page 2 takes away a `next_start` that programs keep and repeat,
  since every repetition must fail too. Delaying the transaction until page 2 blocks writes on a request that may never come.
  Only the caller knows whether its pages are one read, so they are current and set `divides_partition`, unless it sends
  the cursor. `TestPageFromNextStartIsCurrent` checks both.
- **A `get` on a stream without `snapshot_id`.** The node cannot tell it from a new read of the same keys, which must not be stale.
  One caller reads `p#a`, `p#b` and `p#c`, gets two records, and sends the rest. Another abandons that read, awaits the transaction,
  and then reads `p#c`. Both send the same bytes at the same times, but the first needs `p#c` present and the second absent.
  A retryable refusal only repeats the choice, and a final one fails the second caller's valid read. One response for the whole
  partition can take 10 GB. `TestStreamedGetContinuesSnapshotAndNewGetIsCurrent` checks both callers.

A cursor in *every* page that ends inside a partition, with the digest but no pin, would make `pin_snapshot` optional at little cost. It was
not built: clients and gateways of 7502f6a derive `DividesPartition` from an empty cursor, so their `scan --limit` would tear partitions.

## Cost

- A scan can fail where it used to return a torn partition, and also where the change to its returned records tore nothing.
- On a shard with TTLs, a large partition's first response is read twice, and waits for one log entry.
- `Scan` reads up to 32 pages before its first record, even if the caller then stops.
- Pins keep up to 11% of a node's memory and, for up to 5 minutes after an abandoned read, overwritten rows on disk.

## Tests

These fail with pins turned off, or without the rule that they name: `TestScanOfLargePartitionSeesWholeTransaction`,
`TestEveryReaderTakesLargePartitionFromOneSnapshot`, `TestScanAfterElectionContinuesOrReportsLostSnapshot`,
`TestLaterResponsesOmitRecordThatExpiredBeforeRead` and `TestAbsentRowsEndPageButNotSnapshot`.
`internal/storage/pins_test.go` covers the limits.

With the cursor still in `next_start`, one run of 100 s on three nodes of 512 MiB read three constantly written partitions (35,000 records, 9 MB and 80 MB) through
10 splits, 9 transfers and 9 kills of the leader. None of 2,124 successful reads was torn. Go's `Scan` lost its snapshot only
on the 80 MB partition, in 6 of 90 reads. Callers of single pages lost theirs 75 times. No node that ran at the end had exceeded 275 MiB.

## The resulting mechanism

If the response to a get, or to a scan with `pin_snapshot`, ends inside a partition, the node pins the store's snapshot for the [next request](../docs/api.md#large-partitions). A pinned snapshot's log time cannot advance, so on a shard with TTLs the read first waits for a new entry. A scan's cursor also holds a digest of the keys and versions returned so far. A leader without the snapshot reads those rows again, and continues in its own snapshot if the digest matches.

## The resulting limits

A node keeps a snapshot between the responses of a [large partition](../docs/api.md#large-partitions). It checks these limits four times a second, and drops finished reads' snapshots first, then those that no request has continued, then those whose readers advanced longest ago. A repeated request renews none.

| What | Limit |
|---|---|
| Time until the reader advances | 30 s after the first response, then 5 minutes; 10 s after the last response |
| Age | 1 hour; 10 s while the disk has less than 1 GiB free |
| Snapshots on a node | 4,096 |
| Flushed memory tables that they keep | half of the [memory tables' share](../docs/overload.md#memory). The last snapshot in that order may exceed that alone |
| Rows that a scan has passed, if it is to outlive its snapshot | 1,000,000; a row counts once more for each 512 bytes |

Until a snapshot is dropped, the disk keeps the rows that have been overwritten or deleted since.

A response ends inside a partition at 10,000 records, at 2 MiB, or after 200,000 deleted or expired rows. A scan whose snapshot has ended continues in a new one if the records that it has returned from the partition are unchanged there.
