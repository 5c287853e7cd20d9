# LOAD-47: space did not return in three cases

**Found by** the model tester `engine`.

| Case | Cause | Fix | Test |
|---|---|---|---|
| A range delete of rows in level 0 freed nothing for 5 minutes | Pebble's estimate of what a tombstone hides omits its own level | The store reads the tombstones of each table of level 0 once, and measures their spans itself. That needs no state, so it also holds after a restart | `TestDeletedSpanReturnsItsSpace/level_0` |
| A follower with under 128 MiB free refused a range delete | The entry's idempotency row counted as an added row | Down to the 64 MiB at which a leader refuses deletions, an entry that deletes may store such rows | `TestExhaustedFollowerTakesDeletionsWithIdempotencyKeys` |
| Rows that expired after a split started no sweep | The forecast saw only the rows that the replica had applied | A replica of a shard with TTLs draws 64 samples from each new store's files, once its cores are not busy. That covers restarts, merges and snapshots too | `TestRowsFromBeforeASplitOrRestartStartASweep` |

**Cost.** Those samples read up to 64 tables' indexes in the background. Rows that are flushed before them count twice, which can start a sweep early. Neither was measured.
