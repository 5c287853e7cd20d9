# LOSS-89: a restore recreated a key that a client had deleted before its load

**Found by** a model tester of the operator's tools. The restore exited with 0.

**Cause.** A deletion leaves no row, and a load sees only presence.

**Options.** A fence would reject clients, but an abandoned restore would leave the whole cluster fenced, and the command itself reads and writes keys. Comparing the shards' counters cannot say which key was written, so one write would end the restore for good. Neither was built.

**Fix.** Before its first record, the restore sets a write guard in each shard's transaction table, which splits, merges and snapshots keep. Every write without a mark notes its key there. The restore's marks start with the guard's ID, and count an absent, noted key as a conflict. A guard refuses nothing, so a leftover is harmless. It needs cluster version 4; below that, the command warns.

**What failed.** My first version missed the fast path for an empty range, which the tester's script did not take. The process test did.

**Cost.** One length test for each written key. On a crowded machine, three nodes took a median of 8.7 s of CPU for 480,000 plain writes, and 8.3 s with v0.5.0; the runs ranged from 7.8 to 10.2 s, and one disturbed pair is omitted. `BenchmarkEvaluate` took at least 486 ns with the test and 478 ns without (medians of 42 runs: 779 and 742). Beyond 1,024 ranges in a shard, a guard covers unwritten keys too, which the restore then omits, with exit code 5; [TOOL-38](bug-tool-38-guards-cover-whole-shard.md) narrowed that.

**Tests.** `TestRestoreRecreatesNoKeyThatWasDeletedBeforeItsLoad`, `TestWriteGuardsStayBoundedAndOmitNoWrite`.
