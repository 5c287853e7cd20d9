# LOSS-26: import kept a line that an expired one superseded

**Found by** the model tester of the operator's tools, with `operator/import-keeps-superseded-line.sh`.

**Symptom.** If a key's last line had expired, its earlier line stayed permanently.

**Cause.** Expired lines were dropped before the last line of a key was chosen.

**Fix.** An expired last line removes the record of an earlier line. Without `--overwrite`, that is conditional on the version that the import wrote. Any other record is kept and counted as a conflict. The first fix did not count it, so a repeated import exited 0 with the superseded record, as the model tester of transfers showed with `transfers/repeated-import-keeps-released-hold.sh`. By itself, an expired line still changes nothing.

**Test.** `TestExpiredLastLineRemovesOnlyTheImportsOwnRecord`, which fails without the fix.

**Cost.** One more load for such a key.
