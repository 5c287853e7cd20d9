# LOSS-31: a load of an interrupted command applied after the next run

**Found by** the model tester of the operator's tools, with `operator/interrupted-import-applies-after-rerun.sh` and `operator/interrupted-restore-applies-after-resume.sh`.

**Symptom.** A stalled node forwarded the load after the repeated command had exited 0. It replaced a sale, or recreated released holds.

**Cause.** `--overwrite` was unconditional, no run waited for its predecessor's loads, and a cancellation hid the unknown outcome.

**Fix.** A resumed import or restore waits until the earlier loads have settled. `--overwrite` loads conditionally on the version that it has read, and unconditionally only after four conflicts or on nodes of 7744f2b. An interrupted command waits 3 s for its load, and otherwise exits with 7 and the time at which it settles.

**Test.** `TestDelayedOverwriteReplacesNoLaterRecord`, which fails with unconditional loads, and `TestSuspendedRestoreStopsAfterAnotherTookOver`.

**Cost.** `--overwrite` of existing records takes five to six times as long (see LOSS-12). An import that resumes with a load in doubt waits 19 s, or 69 s.

**Limit.** An import without the same checkpoint knows of no predecessor, whose last load can still create an absent key, or replace a record if it was unconditional, for 69 s.

**Rejected, for that limit.** A deleted key keeps no version, so no condition of the late load can tell it from one that never existed. The next import could fence the load with its predecessor's write ID, or outwait it, but only if it knew of that predecessor. A lease key for every import would show in scans, exports and backups, and make parallel imports wait for each other. Waiting unconditionally would add 69 s to every import.
