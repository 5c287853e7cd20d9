# HANG-12: one damaged large value stopped a node's reads

**Found by** the model tester `storage`: `storage/corrupt-large-value-stalls-reads.sh`.

**Symptom.** After one bit of a 1 MiB value flipped, reads of all the node's shards timed out for minutes.

**Cause.** After a checksum mismatch, Pebble computes up to 327,680 more checksums of the block, to name the bit. Each retry started another search, until they filled the read tasks. Pebble has no option to skip it.

**Fix.** The table index compares the checksum itself. `tablefile.CheckedFS` does so for each block over 16 KiB before Pebble sees it, which covers compactions and `shard verify`. The script's key is now served within 1 s. This relies on Pebble 2.1.7 reading a local table one block at a time.

**Test.** `TestLargeDamagedBlockNeverReachesPebble` fails at 729ebc2. It also reads intact large blocks.

**Cost.** Pebble's reads of such blocks compute the checksum twice.
