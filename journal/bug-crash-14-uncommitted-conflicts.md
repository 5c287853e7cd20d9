# CRASH-14: uncommitted conflicts take a leader past its memory limit

**Found by** the model tester `record`: `record/uncommitted-conflicts-exceed-memory.sh`. Writes conflicted with records of 1 MB while the leader's packets were dropped for 2 s. With a limit of 512 MiB, it reached up to 682 MiB.

**Cause.** A fetch's rows were charged until their evaluation. A conflict's response holds its row until the commit, and only entries were charged, which omit such values.

**Fix.** The pipeline charges those values to `unapplied_entries` until the commit, or until it abandons the calls and drops them. A shard evaluates no further write while it holds 16 MiB of them.

**Tests.** `TestUncommittedConflictsAreChargedAndBounded`, and "conflicts of first attempts on large values of many shards" in `test/stress`. The script peaks at 361 MiB.

**Cost.** A shard answers at most 16 MiB of conflicts in each round of commits.
