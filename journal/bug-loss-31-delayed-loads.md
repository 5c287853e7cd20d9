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

A resumed restore still waits, because its predecessor may be alive, and would repeat a refused load.

## On nodes of earlier releases

After such a node has rejected a load, the import sends plain ones, which no probe fences. They apply until their deadline.

**Fix.** Before each plain load, and within its deadline, the import writes the key `\x00unfenced-import/SESSION` with a TTL of 2 minutes. It deletes the key when its input ends. Every import scans that prefix before it reads or writes a record, and waits 69 s if it finds another's key. The evidence is in the cluster, so it also reaches an import on another host, or one that only upgraded nodes answer.

**Test.** `TestDelayedLoadWithoutCheckpointRecreatesNoKeyOnEarlierRelease` fails without the wait. On a real node of 729ebc2, and one of 7744f2b, a proxy held a killed import's load until a second import had finished and a client had deleted the key. The key came back before the fix, and stays absent now.

**Cost.** Only where an earlier release has answered: one more write in the first shard for each load, a key that scans of the whole key space see, and 69 s for an import that starts beside such an import or within 2 minutes of its interruption.

## Still open: the `import` command of an earlier release

It sends plain loads, and writes no such key (`TestKnownBugDelayedLoadOfEarlierImportCommandRecreatesKey`).

**Tried, and not landed.** The leader rejected a plain load whose `sent_micros` preceded the log time of the last probe. On one real node, behind a proxy that held the killed command's load:

| | Without | With |
|---|---|---|
| A key that was deleted after the next import, for the commands of 729ebc2 and 7744f2b | came back for both | stayed absent |
| Imports of 300,000 lines by 729ebc2 that completed while this release imported one unrelated line | 3 of 3 | 0 of 3; each exited with 3 |

That breaks programs which follow the manual of 729ebc2, and it trusts the client's clock.

**Why no fence can do better.** Those clients change only `watermark` and `in_doubt` between attempts, and echo nothing from a refusal. So the retries of a command that runs
can equal the delayed attempts of one that was killed, and a leader must apply both or neither. Only waiting out the longest write deadline in every import would exclude the load. That was not built.

## Other options

**Rejected, and not built.**

- One client ID for all imports would let the watermark fence them, but would discard the results of an import that still runs.
- Waiting after every refusal would add 69 s to each import during an upgrade, and miss a load that a stalled old node holds while upgraded ones answer.

**Since closed** by [the sorted import](sorted-import.md), which also replaced the tests named here.
