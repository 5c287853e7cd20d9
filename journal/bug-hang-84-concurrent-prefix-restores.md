# HANG-84: two prefix restores both failed, and left the prefix cleared

Found by a model tester of the operator's tools, by reading. Fixed by a model.

**Symptom.** A second `restore --prefix --replace`, from another backup, began while the first still verified its own. In half of such pairs both exited with 5, and the prefix rejected all requests.

**Cause.** A command looked for fences only before it read its backup. It then took them over, even without `--resume`, which ended the first run, and only afterwards refused because the sources differed. A `--resume` with the wrong backup did the same.

**Fix.** One function decides whether a run may continue from the fences. It runs on a read first, and only `--resume` then takes over. Two runs that fence at the same moment still compete by run ID, and the higher finishes.

By reading, that winner could release fences that the loser had cleared, if its own check of transactions then failed: it judged by its earlier read. It now reads them again. No test reaches that interleaving.

**Test.** `TestRefusedPrefixRestoreLeavesRunningOneAlone` fails without the fix. In the tester's script, one restore finished in each of ten pairs.

**A second form**, which a model reviewer found by reading. If the first run cleared its keys between the second's read and its fence, the fence took them over. A refusal by the second check of transactions then left them cleared, with the message that nothing was changed. A shard now refuses a fence over another run's cleared one; only a takeover replaces that. `TestOnlyTakeOverEndsRunThatHasClearedKeys` failed without it.

A `--resume` can still end a run that has only fenced, and then be refused for a transaction. It releases the fences, and no record has changed. Refusing before the takeover would leave the fences of a dead run with no way out but `--force`.

**Cost.** One more read of each shard for a resumed or refused restore.
