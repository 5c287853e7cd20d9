# LOSS-25: restore --resume refilled an emptied cluster

**Found by** the model tester of the operator's tools, with `operator/restore-resume-refills-emptied-cluster.sh`.

**Symptom.** After clients had deleted every restored record, `--resume` wrote them all again.

**Cause.** An empty cluster counted as one that had never been restored.

**Fix.** A restore leaves every version counter above 2^44. `--resume` refuses an empty cluster with such a counter.

**Test.** `TestResumeDoesNotRefillEmptiedCluster`, which fails without the fix.

**Cost.** Such a cluster needs `restore` without `--resume`.
