# CRASH-22: keys with a long common prefix exceeded the memory limit

**Found by** the model tester `engine`. 200,000 keys of 4 KB that differ only at their ends took a node of 512 MiB to 511 MiB, and to 675 in a rerun.

**Cause.** Such separators cannot be shortened, so an index block of 4 KiB held one. A table's top-level index was then as large as its data, about 30 MiB. Heap profiles showed who held it:

| Holder | Fix | Peak of the script, with the rows above |
|---|---|---|
| The table index: one page for each row, and a whole top level for each concurrent load, whose buffer a pool kept | A page continues across blocks until it is 16 times its last separator. Requests load large indexes one at a time, into a buffer of their own | 536 MiB |
| A compaction: the top level of every input in level 0 | A flush ends an index block by the same rule, for separators from 512 bytes | 376 to 400 MiB; 442 with 300,000 keys |
| Pebble's writer: the index, and three copies of the top level | Compactions write index blocks of 12 KiB | 410 MiB with 300,000 keys |

These are single runs on a shared machine. The collector lets the process approach its limit of 410 MiB, so the last figure is no measure of the live heap.

**Tests.** `TestIndexOfKeysWithLongCommonPrefixIsSmall` and `TestTopLevelIndexOfLongKeysIsSmall`.

**Cost.** In a compressed table from a compaction, a miss of the table index now reads a block of up to 12 KiB instead of 4. That was not measured. The tables of such keys still take over twice their rows.

**Not built.** Pebble fixes a store's block sizes when it opens it, so they cannot follow the keys. Larger data blocks in flushes would shrink these tables a hundredfold, which the next compaction would undo without the space for it.
