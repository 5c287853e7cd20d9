# TOOL-42: the retention of a full archive could not be shortened

Found by a model tester of the operator's tools. Fixed by a model.

**Cause.** `archive start` wrote a token, and a probe from each node, also when it only changed a running archive's settings. On a full volume that failed, so nothing could free it.

**Fix.** If the location holds this cluster's archive and that is running, the command writes nothing. A node that cannot write there appears in `archive status`.

**Test.** `TestRetentionChangesWithoutWriteToArchive` fails without it. The tester's script, on a full tmpfs, passes.

**What remains.** A model reviewer filled a volume of 24 MB, and a model repeated that. It held one base of 1.5 MB for the busy shard, 21 MB of its log, and 1.2 MB of free space. Only a later base lets that log expire, and each attempt failed for lack of space. Deleting the log first would give up every restorable time after the base, for a new base that may still not fit, so that was not built. `TestKnownBugFullArchiveWithOneBaseIgnoresShorterRetention` shows it, and that a larger volume ends it.

**Why no deletion is safe.** Another model looked for a fix. With one base, the latest restorable state needs that base and every later segment, and each earlier state needs a prefix of the same files. So no file can go while that state stays restorable, until a later base is complete. By the premise, none fits, and merging the base with its log writes one too. So every way that frees space first gives up the latest state, or the only base, without knowing that a replacement will fit. If the cluster is lost meanwhile, that was the last copy.

Only prevention is left, and neither form was built:

| Option | Result |
|---|---|
| Stop the log while the volume still has room for a base | It stalls archives that have room for more log, and a bucket does not report its quota |
| Keep a file of a base's size in reserve | Every archive pays for one more copy, and the log of another shard can take the space once it is freed |
