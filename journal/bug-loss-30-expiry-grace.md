# LOSS-30: a hold expired early although all clocks were correct

**Found by** the model tester `outcomes`. Two voters moved from nodes that were 95 ms slow to nodes that were 95 ms fast, and a second cart got the seat before the first one's TTL had passed.

**Cause.** A TTL was extended by 100 ms, the error of one correct clock. One clock can start it and another end it, and they differ by up to twice that.

**Fix.** The extension is 200 ms.

**Cost.** Records expire 100 ms later, which is within the promised second.

**Test.** `TestTTLCoversTheOffsetBetweenCorrectClocks` in `internal/shard/kv`.
