# LOSS-31: a load of an interrupted command applied after the next run

**Found by** the model tester of the operator's tools, with `operator/interrupted-import-applies-after-rerun.sh` and `operator/interrupted-restore-applies-after-resume.sh`.

**Symptom.** A stalled node forwarded the load after the repeated command had exited 0. It replaced a sale, or recreated released holds.

**Cause.** `--overwrite` was unconditional, no run waited for its predecessor's loads, and a cancellation hid the unknown outcome.

**Fix.** A resumed restore, or import on an earlier release, waits until the earlier loads have settled. `--overwrite` loads conditionally on the version that it has read, and unconditionally only after four conflicts or on nodes of 7744f2b. An interrupted command waits 3 s for its load, and otherwise exits with 7 and the time at which it settles.

**Test.** `TestDelayedOverwriteReplacesNoLaterRecord`, which fails with unconditional loads, and `TestSuspendedRestoreStopsAfterAnotherTookOver`.

**Cost.** `--overwrite` of existing records takes five to six times as long (see LOSS-12).

## Imports without a checkpoint

Such an import knows of no predecessor, whose last load could still recreate a deleted key for 69 s. `imports/killed-import-recreates-key.sh` shows that with a proxy that delays the load.

**Fix.** An import's load carries a version that its shard has reported. A probe, which every import and restore sends to every shard before it writes, takes a higher version, and the leader then refuses each load that carries a lower one. The refusal reports the counter, so an import that still runs repeats its request; a killed one cannot. A resumed import probes instead of waiting 19 s or 69 s.

The fence is not stored. A new leader, or a child of a split, starts with the shard's counter as its fence, which is at least the version of every committed probe. A reported version is committed before its response is sent, so every later probe exceeds it. The retry table is consulted first, so a load that has applied is never reported as refused. Only the leader evaluates requests, so the log's format is unchanged. The version is an extra element of `expected_versions`, which makes both earlier releases reject the load rather than ignore its fence.

**Test.** `TestProbeFencesEarlierSessionLoadsUnderEveryLeader` and `TestImportFencesDelayedLoadOfEarlierImport` fail without the fence, and `TestDelayedLoadWithoutCheckpointRecreatesNoKey` if the import does not use it.

**Cost.** The first request to each shard, of up to 1 MiB, is sent twice, and so is the first after a change of leader, a split or a probe. LOSS-37 has the times.

**Still open.** After a node of an earlier release has rejected a load, the import sends plain ones (`TestKnownBugDelayedLoadWithoutCheckpointRecreatesKeyOnEarlierRelease`). Those nodes refuse a delayed load only after its deadline, or below its client's watermark. These designs were rejected, and not built:

- One client ID for all imports would let the watermark fence them, but would discard the results of an import that still runs.
- Waiting for the deadline would add 69 s to every import during an upgrade.

A resumed restore still waits, because its predecessor may be alive, and would repeat a refused load.
