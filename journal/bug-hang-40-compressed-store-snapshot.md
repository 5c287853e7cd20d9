# HANG-40: a compressed store's snapshot was four times its estimate

**Found by** a model tester. Three disks of 1,000 MiB held 260 MiB of JSON rows each, written while the disks were busy. A voter that had missed the retained log never caught up: the offer estimated 268 MB, the stream had about 1.1 GB, and each transfer filled the disk and repeated. In two of three runs the node also deleted its intact store.

**Cause.** The estimate is the size of the sender's files. The stream was compressed only if the sender's disk had been contended within the last minute.

**Fix.** A stream is also compressed if its source has a compressed table, or one whose statistics Pebble has not loaded yet. The same voter is now current after 2 s, and after 3 s with only 200 MiB free.

**Test.** `TestFileStreamMatchesItsEstimateAfterContentionEnds`.

**Cost.** The sender of such a store runs Snappy, which was not measured. Every release reads those blocks.

**Limits.**

- A sender of an earlier release still sends the larger stream.
- The estimate of a partly compressed store is too high.
- The receiver's flushes and compactions compress only while its own disk is contended, so its store may grow later.
- Free space is measured periodically. An offer just after a failed transfer may still count that transfer's files, and delete a store that could have stayed.
