# LOSS-73 and HANG-57: a partial export hid its gaps, and stopped at a stuck lock

**Found by** the model testers `field` and `recovery`. A resumed file lacked a shard with exit code 0, and one lock whose home was down stopped `export --partial` for good.

**Cause.** The gaps were only in memory. Every bulk command repeated a lock's timeout as an overload, without limit.

**Fix.** The marker stores each gap before the export passes it. A file with a gap resumes only with `--partial`, which names all. A failure with `locked_partition` ends the repeats; `--partial` makes that partition a gap. A prefix restore that meets one releases its uncleared fences, which a tester had suspected to stay.

**Cost.** The first stuck partition takes up to 10 s, and each further one up to 3 s.

**Tests.** `TestResumedExportNamesGapsOfEarlierRun`, `TestExportEndsAtStuckLockUnlessItIsPartial`, `TestStuckLockLeavesNoFenceOfPrefixRestore`.
