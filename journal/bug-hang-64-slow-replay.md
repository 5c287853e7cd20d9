# HANG-64: slow replays of an archive

The model testers `archive` and `contracts` found it. A model wrote the fixes and this entry. The figures are from single runs of their scripts, on a shared machine; "before" is theirs.

| Case | Cause | Fix | Before | After |
|---|---|---|---|---|
| 20,000 range deletes | `RangeSet.Add` and a flush for each | Deletions join the batch, which writes their union and the rows that survive them. `keys.NewRangeSet` sorts once, also for homes and links | 46 s | 0.26 s |
| 16 shards merge, and log 32 MiB | One traversal for each base | One traversal for all. A merge's child waits for its parents, and the tables of locks are divided and joined as on a replica | 514 MiB read | 32 MiB |
| `--force` on a prefix, with 400 MiB of later log | The only check ran under the fence | The log is read before the fence too | unavailable for 11 s | no failed poll |

Passing each deletion to Pebble was rejected by reading: it fragments nested tombstones, as from trimming a queue, in quadratic space.

**Tests.** `TestRangeDeletesTakeLinearWork`, `TestRangeDeletesRemoveExactlyTheEarlierRows`, `TestMergedLogIsReadOnceAndKeepsIntentsOfAllParents`. Only the script covers `--force`.
