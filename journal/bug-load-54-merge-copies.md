# LOAD-54: concurrent merges paused writes on throttled disks

**Found by** a model tester of the core. On disks of 15 MiB/s at 40% load, merging 16 shards paused writes for 2.3 to 3.5 s, with no fault.

**Cause.** Each parent could hold 8 MiB at its freeze, whatever the bandwidth. Up to eight children copied that as background I/O, beside the other merges' flushes.

**Fix.** The copy's pieces go ahead of all background I/O. Where the bandwidth is known, all merges of a node share 0.4 s of it, in the order of their IDs, so that every node prepares the same ones. A merge without a share does not flush yet. A flush starts at half of the limit, because all nodes must now be within it at once.

**Tests.** `TestCutoverWritesGoAheadOfFlushes` and `TestMergesOfOneNodeShareItsBandwidthInOrder`. The script's longest put took 0.41 s, on a shared machine. The two changes were not measured apart.

**Not built.** Equal shares: 16 parents would each get about a second of their own writes, and would rarely all be ready. A child that inherits the memory tables: [merge.md](merge.md#the-child) says why.
