# HANG-40: a compressed store's snapshot was four times its estimate

**Found by** a model tester. Three disks of 1,000 MiB held 260 MiB of JSON rows each, written while the disks were busy. A voter that had missed the retained log never caught up: the offer estimated 268 MB, the stream had about 1.1 GB, and each transfer filled the disk and repeated. In two of three runs the node also deleted its intact store.

**Cause.** The estimate is the size of the sender's files. The stream was compressed only if the sender's disk had been contended within the last minute.

**Fix.** A stream is also compressed if its source has a compressed table, or one whose statistics Pebble has not loaded yet. The same voter is now current after 2 s, and after 3 s with only 200 MiB free.

**Test.** `TestFileStreamMatchesItsEstimateAfterContentionEnds`.

**Cost.** The sender of such a store runs Snappy, which was not measured. Every release reads those blocks.

**A stale reading.** An offer was compared with the periodic reading of free space, which could still count a failed transfer's files, so a replica could stop for a snapshot that fitted. Each offer now measures the disk. `TestOfferIsCheckedAgainstCurrentFreeSpace` fails without that.

**Limits that break no promise.** The estimate of a partly compressed store is too high. The receiver's compactions may decompress the store later, but [only while 1 GiB is free](bug-hang-43-reclaim-decompresses.md).

**Still open.** A sender of 729ebc2 still sends the larger stream, until it is upgraded or an upgraded node leads. `TestKnownBugUncompressedSnapshotExceedsItsEstimate` imitates its offer: the follower deletes its store, and has no snapshot after 10 s. The other voters hold all rows. No fix in the receiver was built, for these reasons:

- The offer does not say whether the sender's tables are compressed, so the stream's size is unknown until its end.
- A failed transfer gives only a lower bound, just above the free space. Planning by it would delete the store too.
- Never deleting a store for such a sender would bring back HANG-1 for all uncompressed stores.

**Since then,** nodes older than 7502f6a are [refused](supported-releases.md). That closes the cases above that need one, whose code and tests are deleted.
