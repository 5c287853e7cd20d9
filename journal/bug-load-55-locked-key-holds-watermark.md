# LOAD-55: a write to a locked key holds its client's watermark

**Found by** a model that reviewed the fixes of LOAD-43 and LOAD-53. Another model fixed it.

**How it shows.** A key of a healthy shard is locked, and the lock's home has no majority. A TypeScript client puts that key once a second. It also runs 1,000 transactions a second in that shard, each with a get of one of 5,000 records of 30 KB. Nodes of 1 GiB rejected 16,037 of 22,002, and 17,330 with the client of v0.5.0. With the put in a second client, they rejected none. Nor did they with gets of one record, or with 20,000 small writes a second.

**Cause.** The put waits for another shard, which the client cannot know, and keeps its sequence until its timeout. The shard keeps every later result. The Go client assigns sequences alike, but was not measured.

**What failed.** With only a new sequence after each definite rejection, 3,400 of 22,000 were still rejected. The node holds each attempt for the first 3 s of an outage.

**Fix,** in both clients. Once 256 KiB of results have finished behind a write, new writes take another client ID, of up to 16 for each flow, and return when it has ended. A write that a lock has refused, and that is not in doubt, also gives up its sequence, so any number of those hold no ID for long. Small results never add an ID, so a sale adds none to a shard's table.

**Result.** The reviewer's script, once, on a shared machine: all 21,998 transactions applied, with a median of 12 ms. The Go client has only its tests.

**Limit.** The shard still keeps more while all 16 IDs have a waiting write, and for a plain gRPC caller that uses one ID.

**Tests.** `TestWriteToLockedKeyHoldsFewResults`, `TestWriteThatLockHasRefusedTakesNewSequenceUnlessInDoubt`, and two like them in clients/typescript/test/retries.test.ts.
