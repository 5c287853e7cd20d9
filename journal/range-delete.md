# Range delete

Deleting an event took 480 transactions, and left a point tombstone for each row. The target was a million rows within 1 s, their space within minutes, and no slower lookups.

## How rows are removed

| Option | Result |
|---|---|
| The leader scans, and logs each key | Not built: tens of MB of log for a million rows, and not one entry |
| A list of (range, version) in the applied state, which readers apply | Not built: each reader, backups included, would filter, and scans would step over the rows until a sweep |
| Pebble's excise | Not built: it changes open snapshots, takes one span for each ingestion, and drops rows after a failed read |
| Range tombstones, from the memory table down | Chosen. Cuts, a split's runs, snapshots and captures carry them as they carry rows |

A flush divides tombstones at the same keys as rows, so a run still goes to one child. The table index reads them, including their sequence numbers, because a compaction under a snapshot leaves hidden rows in the tombstone's own table.

Pebble drops the tables inside a tombstone by itself, and its source shows that it does so without asking the compaction scheduler, even a paused one. So those compactions report their end separately, or the index would keep the files open, and the check of an export's MANIFEST allows for them.

## How a retry is recognized

| Option | Result |
|---|---|
| The retry table, with one write ID for all shards | Right through splits. After a merge, the left part's result would answer the right part's request |
| IDs and covered ranges in the applied state | Needs code in splits, merges, recovery and backups |
| A chain of idempotency rows | Chosen. Each part stores the next request in the partition of its first key, so whatever carries rows carries the record, and a merge needs nothing |

The chain makes shards work in turn, at one commit each. Two details came from its expiry. Later rows live twice as long, so a retry that finds the first finds all. The next key includes the part's version, because otherwise a key that is reused after 10 minutes would replay the old second part, and delete only the first.

## Locks and watches

A claim on the holders' partitions did not suffice: with 32 concurrent checkouts, the delete never found its range unlocked within 300 ms. It now claims the range.

A delete must not hide an expiry from a watch. Waiting until none is due could starve while holds expire, and scanning costs time for each row. The fetch instead reads the keys that the leader's expiry index has for the next second.

## Measurements

Three nodes and the client on four cores, values of 256 bytes, one shard of five million rows.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Delete a million rows, ms | 2.8 | 2.1 | 2.8 |
| The same, and a scan across them, ms | 4.0 | 3.2 | 6.9 |
| Until 256 of 280 MB are free, s | 2.0 | 10.1 | 10.1 |
| Gets/s of the next event, before | 110,000 | 107,000 | 121,000 |
| The lowest second meanwhile | 110,000 | 106,000 | 98,000 |
| Afterwards | 116,000 | 108,000 | 98,000 |
| Gets/s of deleted keys | 335,000 | 374,000 | 355,000 |

The benchmark first expected all space within a minute, and failed: its own load counts as a surge, which defers the rewrite of the tables at the range's ends. That rewrite is tested in the store, but was not timed on a cluster.

Neither the version cache nor the row cache can list a range, so a delete empties the shard's part of the first, and its flush that of the second. Skewed conditional writes ran at 68,000, 55,000 and 55,000/s beside 200 deletes of a key a second, and alternately at 60,000, 48,000 and 54,000/s beside 200 range deletes. A list of recent ranges in the cache was not tried. Range deletes alone reached 21,000/s, and a dry run of a million rows took 1.2 s.
