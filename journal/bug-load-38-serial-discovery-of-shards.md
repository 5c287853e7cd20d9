# LOAD-38: a new client's `BatchGet` timed out on an idle cluster

**Found by** a model tester, on real processes. With a round trip of 100 ms, `get` of one key in each of 128 shards was rejected after 10 s.
729ebc2 answered in 14 s, because its timeout applied to each request and not to the whole call.

**Cause.** Up to 256 keys without a known route form one part. A response brings one shard's records and route, so the part took a round trip for each shard.

**Fix.** After such a response, a read halves the keys that still have no route, at the end of a partition, and sends both halves. The tester's script takes 4 s.

Loads are unchanged. A half can divide a shard, and the proof that a restore has not written a record needs one load at a time in each shard.

**Test.** `TestBatchGetDiscoversShardsInParallel` counts each key's round trips, and fails without the fix.

**Cost.** A shard can get more than one request of such a call.

**Still open.** Another model tester showed the same timeout for a `BatchGet` whose client holds the route of the shards' parent, and for a new client's `Load`
(`TestKnownBugBatchGetDiscoversChildrenSerially`, `TestKnownBugLoadDiscoversShardsSerially`). So did 32 concurrent calls of `BatchGet` on a new client. Fetching the keys' routes before dividing them should cover all three, and was not tried.

**The rest is fixed.** After a shard has handled only a prefix, the client asks for the routes of the remaining keys, and sends their parts side by side. That replaces the halving. With 128 shards, each key is sent at most twice, for a `Load` and for new children too.
