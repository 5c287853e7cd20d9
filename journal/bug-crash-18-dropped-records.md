# CRASH-18: a response kept the records that it had dropped in memory

**Found by** a model tester, on real processes.

**Symptom.** 4,000 concurrent unary scans of 1 MB records took a node with a limit of 512 MiB to between 513 and 1,258 MiB.

**Cause.** A full page drops its unfinished partition by truncating a slice. The backing array and the block of records still
referenced those values, while the response was charged only for the rest. A batch read truncated its records the same way.

**Fix.** Both reset the dropped records. The same load peaked at 335 MiB, in one run.

**Test.** `TestResponseRetainsNoValueOfDroppedPartition`, which fails without the fix for both kinds of read.

**Cost.** One reset for each dropped record.

**Second cause.** With this fix, one run on 32 shared cores still peaked at 555 MiB: see [garbage](bug-crash-18-garbage.md).
