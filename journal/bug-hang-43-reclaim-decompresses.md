# HANG-43: reclaiming garbage decompressed a store and filled the disks

**Found by** a model tester. Three disks of 1,000 MiB held JSON rows that were written while the disks were busy, and so compressed. After the contention had ended, a client deleted a tenth of the rows. Each store grew from 194 to 705 MiB, and the cluster refused all puts. 729ebc2 passed the same case, so this was a regression of HANG-1's fix.

**Cause.** Below 1 GiB free, a store reclaims garbage from 1/32 of its size, which rewrites every table that a deletion overlaps. The output was compressed only while the disk was contended.

**Fix.** Below 1 GiB free, every compaction compresses its output. Pebble asks for each output table, so a running compaction changes over too. The rule ignores whether recent flushes shrank, because they say nothing about a compaction's inputs. In the same case, run once, each store now shrinks from 198 to 152 MiB.

**Test.** `TestCompactionCompressesOnShortDiskAfterContentionEnds`.

**Cost.** Such compactions, and the reads of their tables, run Snappy, which was not measured. Every release reads those blocks.

**Not chosen.** Compressing whenever a store has a compressed table would make one minute of contention permanent. Pebble also does not know a table's compression just after a restart.

**Limits,** from reading the code.

- With more than 1 GiB free, a compaction on an idle disk still decompresses its inputs, until about 1 GiB is free.
- Flushes on an idle disk stay uncompressed. They rewrite no table, and the memory table bounds their size.

## The copy cut

**Found by** reading the code, and then shown on three real nodes with disks of 1,000 MiB. A compressed shard of 104 MiB passed the split's space check with 849 MiB free. The copy, on idle disks, was uncompressed. Free space fell to 470 MiB, 9 probing puts failed, and the split aborted.

**Fix.** A copy is compressed if its source may have a compressed table, as [a snapshot](bug-hang-40-compressed-store-snapshot.md) is. The same split completes with 744 MiB free, and no put fails. Each was run once.

**Test.** `TestCopyMatchesCompressedParentAfterContentionEnds`.

**Cost.** Such a copy runs Snappy. So do the first files of any copy, until Pebble has loaded the statistics of its source.
