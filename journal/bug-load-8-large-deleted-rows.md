# LOAD-8: large deleted rows were not freed

**Found by** the model tester `storage`, with `storage/large-deleted-rows-not-freed.sh`. After 62 MiB of a 68 MiB shard were deleted, the store kept all of it.

**Cause.** Pebble estimates what tombstones hide as their count times the mean row size. The deleted rows were 128 KiB among many small ones.

**Fix.** A store with deletions picks 64 rows from its files in proportion to their size, and looks each up. The share that is gone is its garbage. That also replaces the sample of the last 16 deleted keys, which decided on a flush.

Carrying that older sample past the flush would not survive a restart or a split, and misses a few large deletions among many small ones. Sized tombstones would need the size of each deleted row in the log.

**Test.** `TestLargeDeletedRowsAmongSmallOnesAreReclaimedAfterARestart`.

**Cost.** At most every 10 s, a store that has changed, and has deletions or a short disk, reads 64 rows and the filters and indexes of up to 64 tables. The time was not measured.
