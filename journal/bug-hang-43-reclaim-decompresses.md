# HANG-43: reclaiming garbage decompresses a store on a short disk

**Found by** a model tester, in one run. Three disks of 1,000 MiB held rows that were compressed while the disks were throttled. After a restart without the throttle, deleting a tenth of the rows grew each store from 192 to 705 MiB, and puts were refused. 729ebc2 passes, so this is a regression of HANG-1's fix.

**Cause,** from reading. Below 1 GiB free, `CompactGarbage` rewrites each table that a deletion overlaps, and `ChooseCompression` compresses only while the disk is contended.

**Still open,** without a test. The likely fix is to compress every flush and compaction while the disk is short, in `newPebbleOptions`. HANG-1's fix stays, because a full disk was never swept without it.
