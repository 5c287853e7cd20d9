# LOAD-55: a write to a locked key holds its client's watermark

**Found by** a model that reviewed the fixes of LOAD-43 and LOAD-53. It stays open.

**How it shows.** A key of a healthy shard is locked, and the lock's home has no majority. A TypeScript client puts that key once a second. It also runs 1,000 transactions a second in that shard, each with a get of one of 5,000 records of 30 KB. Nodes of 1 GiB rejected 16,037 of 22,002, and 17,330 with the client of v0.5.0. With the put in a second client, they rejected none. Nor did they with gets of one record, or with 20,000 small writes a second.

**Cause.** The put waits for another shard, which the client cannot know, and keeps its sequence until its timeout. The shard keeps every later result. The Go client assigns sequences alike, but was not measured.

**What failed.** With a new sequence after each definite rejection, 3,400 of 22,000 were still rejected, probably because the node holds each attempt. That change was not kept.

**Test.** `TestKnownBugWriteToLockedKeyHoldsWatermark`.
