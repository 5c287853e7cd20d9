# TOOL-38: unrelated writes made a restore omit the rest of a shard

**Found by** the model reviewer of LOSS-89's fix, which caused it. A client wrote 601 keys under `health/` during a restore of `seat/`. The restore exited with 5 after 8,168 of 100,000 records, and `--resume` cannot restore a key that counts as written. v0.5.0 restored all.

**Cause.** At 1,024 guards, a write marked its whole guard. Writes under one prefix leave all other prefixes of the shard in the first and the last guard.

**Fix.** From 1,024 guards on, a write marks a prefix of its key. That starts at 32 bytes, and loses a byte for every 16 more guards, so one writer's keys soon share a guard. The count stays below 1,536. The same rule now bounds the keys that a range delete stores. Joining the closest guards, as links do, was not built: after an abandoned restore, it would log a change for each new key.

**Limit.** Writes spread over dozens of prefixes can still reach the empty prefix.

**Test.** `TestManyWritesOfSomePrefixesLeaveOthersUnwritten`.
