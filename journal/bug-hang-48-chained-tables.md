# HANG-48: ascending keys stopped a shard's writes for good

**Found by** the model tester `engine`, without a fault, within a minute. A model wrote this fix.

**Cause.** The pressure counts sublevels. Pebble scores level 0 by the tables over one key (`calculateL0FillFactor`). A chain of tables that each overlap their predecessor has 96 sublevels and a score below 1, so writes stopped and nothing compacted.

**Fix.** If the backlog is due, for any reason, and Pebble neither runs a compaction nor waits for one, the store compacts the first key of its deepest table. Pebble extends that to the whole chain in level 0 (`Version.Overlaps`), but to little of the other levels.

**Options not built.** Measuring depth as Pebble does hides the sublevels, which every iterator still opens, and leaves the backlog of disk space. Compacting level 0's whole span would rewrite all levels up to the state row.

**Test.** `TestChainOfOverlappingTablesCausesNoLastingPressure`. Both scripts pass with no failed write.

**Cost.** A chain is one compaction, which needs space for its output.
