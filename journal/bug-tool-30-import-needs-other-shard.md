# TOOL-30: an import failed because of a shard without its keys

**Found by** the model tester `field`.

| Cause | Fix |
|---|---|
| A child's mark lay at a shard boundary | It lies at the shard's first key of the input |
| A full shard refused the epoch's probe | It is skipped and named, as one that is down |
| The probe for expiries always went to the first shard | It goes to a shard that accepts writes, if the epoch has skipped that one |
| The epoch's probe could meet a stuck lock on a shard's first key (by reading) | After 2 s it uses another key |

**Tests.** `TestImportKeepsMarksOnlyAtKeysOfItsInput`, `TestResumedImportNeedsNoFullShardWithoutItsKeys`.

Truncated gzip data now also exits with 3, as other bad input does.
