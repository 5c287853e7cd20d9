# Five replicas

**Problem.** Two failures stop a shard of three, and orders and the system shard should survive them.

The count is a policy in the directory's settings, which only placement, drains and status read. The Raft groups, the guard of old disks and the clocks already counted majorities, and did not change.

| Option, rejected on paper | Why not |
|---|---|
| A count in each descriptor | It needs a log command, and a child outside the prefix would inherit five |
| A count for each prefix, the longest winning | A shard spans several prefixes and needs their highest count anyway. A list of the prefixes with five has no conflicts |
| A separate count for the system shard | With fewer than another shard, it could not repair that one after two failures |

**Assumptions of three.** Diversity acted only on an unused zone, so it accepted three of five voters in one of three zones. Relief split in multiples of three, and took a fourth machine for a spare one.
Drains and the count of degraded shards used the constant.

**Cost.** See [Performance](../docs/performance.md#five-replicas). 100 seeds of `TestFiveReplicasUnderRandomFaults` passed. Relief and zones were tested only on placement's model.
