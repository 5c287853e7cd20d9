# A link cut whose cost does not multiply

**Problem.** On [the fleet](fleet.md), the cut of a shard of 14 GiB into 27 children took a fifth of its leader's CPU. A checkpoint of Pebble copies the parent's whole MANIFEST, with its history, and appends the deletion of the tables outside the child. Each child then decodes all that. A model made this change.

| Option | Result |
|---|---|
| Cut in halves, recursively | Not built. It decodes less, but opens twice as many stores |
| Bounds that need no excision, as in a merge | Not built. A child would count the whole of each table that it shares as its size |
| **List the tables once from Pebble's memory, and write each child a MANIFEST of its own** | Built, with the encoder that snapshots and merges use |

Each child still compares its bounds with every table, which the last row below includes.

`BenchmarkCut` in `internal/storage/database`, on tmpfs and three cores, gave these milliseconds of CPU for all children together, in three alternating runs. On the disk, other work made the small cases vary severalfold.

| Tables | Children | Before | After |
|---|---|---|---|
| 4 | 2 | 3.1, 4.3, 2.9 | 3.1, 2.6, 3.2 |
| 4 | 64 | 98, 104, 69 | 96, 57, 75 |
| 500 | 2 | 46, 48, 42 | 20, 13, 16 |
| 500 | 27 | 732, 641, 598 | 57, 46, 55 |
| 4,000 | 27 | 5,075, 3,438, 2,514 | 147, 103, 148 |
| 4,000 | 64 | 9,682, 7,837, 6,420 | 216, 162, 208 |

A child takes four fewer syncs. It also links only the newest state table. The fleet was not run again.

**What went wrong.**

- A first version opened an empty Pebble database for each child, to get its other files, and small shards took up to 1.7 times the CPU. A node now builds those files once.
- A second numbered the children's new files from 100 above the parent's. The split's estimate of its buffer tells by name which files the parent still has, so it counted every replayed run, and `TestLoneSlowFollowerDropsStagingAndHoldsNobodyBack` failed in every seed. The numbers now follow without a gap, as before.

**A damaged MANIFEST.** A link cut no longer reads the parent's, so it neither inherits [that damage](checkpoint-proof.md) nor finds it: the children are right, and the parent is deleted. Three scenarios had required a repair after the split. Two new ones require the right rows with no repair, and the three now hold the cutover of a copy cut, whose checkpoint still finds the damage.

**Tests.** `TestChildrenTogetherDecodeEachTableOnce` and `TestChildGivesNoNumberOfSharedIndexToNewFile`.
