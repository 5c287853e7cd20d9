# TOOL-42: the retention of a full archive could not be shortened

Found by a model tester of the operator's tools. Fixed by a model.

**Cause.** `archive start` wrote a token, and a probe from each node, also when it only changed a running archive's settings. On a full volume that failed, so nothing could free it.

**Fix.** If the location holds this cluster's archive and that is running, the command writes nothing. A node that cannot write there appears in `archive status`.

**Test.** `TestRetentionChangesWithoutWriteToArchive` fails without it. The tester's script, on a full tmpfs, passes.
