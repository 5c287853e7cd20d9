# HANG-84: two prefix restores both failed, and left the prefix cleared

Found by a model tester of the operator's tools, by reading. Fixed by a model.

**Symptom.** A second `restore --prefix --replace`, from another backup, began while the first still verified its own. In half of such pairs both exited with 5, and the prefix rejected all requests.

**Cause.** A command looked for fences only before it read its backup. It then took them over, even without `--resume`, which ended the first run, and only afterwards refused because the sources differed. A `--resume` with the wrong backup did the same.

**Fix.** One function decides whether a run may continue from the fences. It runs on a read first, and only `--resume` then takes over. Two runs that fence at the same moment still compete by run ID, and the higher finishes.

By reading, that winner could release fences that the loser had cleared, if its own check of transactions then failed: it judged by its earlier read. It now reads them again. No test reaches that interleaving.

**Test.** `TestRefusedPrefixRestoreLeavesRunningOneAlone` fails without the fix. In the tester's script, one restore finished in each of ten pairs.

**Cost.** One more read of each shard for a resumed or refused restore.
