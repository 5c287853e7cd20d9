# TOOL-10: a listing of shards exceeded the message limit

**Found by** the model tester of guards, with `guards/shard-list-exceeds-message-limit.sh`.

**Symptom.** With long split keys, `shard list` and `node remove` always failed.

**Cause.** `ListShards` had no pages.

**Fix.** A request with `allow_partial` gets about 16 MiB and `next_start`, and the client joins the pages. Without that field the response is whole, so that an older client never takes a part for all.

**Test.** `TestListingExceedsTheMessageLimit`.

**Cost.** Each page queries all remaining shards.
