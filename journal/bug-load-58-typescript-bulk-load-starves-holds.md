# LOAD-58: a TypeScript bulk load starved its client's small writes

Found by a model tester of the clients, by reading. Fixed by a model.

**Symptom.** Beside 96 concurrent loads of 1 MiB over 12 shards, 88 of 124 small puts to an idle shard were rejected, as were about 100 loads.

**Cause.** All flows shared a connection's 8 MiB, and one with nothing in flight could send while one byte was free, so eight flows of large writes filled it. Waiting flows were served in their order of arrival, so those eight took each freed byte.

**Fix.** Large writes and all other requests have 8 MiB each. A flow that has sent goes to the end of the waiting ones.

**Test.** "large writes to many shards delay no small write, and take turns" fails without it. In the tester's script, none of 127 puts and 5,045 loads failed; the puts took 20 ms at the median and 49 ms at most.
