# CRASH-17: a waiting request kept its whole batch in memory

**Found by** a model tester, on real processes.

**Symptom.** Two streams sent batches of 30 puts of 100 KB, each with one small put for a shard without a majority.
A node with a limit of 512 MiB peaked at 1,527 to 1,803 MiB.

**Cause.** The parts of a batch alias one buffer, but each is charged and released separately.

**Fix.** The decoder copies a part that is under half of a batch above 64 KiB. The same load peaked at 280 MiB, in one run.

**Test.** `TestPartsDoNotAliasLargeBatch`, which fails without the fix.

**Cost.** One more copy of such a batch. Its effect on throughput was not measured.
