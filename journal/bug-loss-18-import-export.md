# LOSS-18: six defects of import and export

**Found by** the model tester of backups, with `backup/import-export-small-defects.sh` and `backup/import-false-conflict.sh`.

**Symptom.** `export --resume` destroyed an unrelated file of one unterminated line. `import` accepted the empty file of a failed export, reported a conflict that a later line had resolved, named such a key, refused a byte order mark before a blank line, and ignored SIGTERM before the first byte of a pipe.

**Cause.** Only whole lines were compared. The file was created before its marker. Conflicts were counted as they arose, and the checkpoint kept the count without the keys. The test for a blank line preceded the removal of the mark. The first reads were outside the cancelable part.

**Fix.** Without a marker, the whole file must be a prefix of the export. The marker is created first. Conflicts are counted at the end, from each key's last state. Every read of the input is cancelable.

**Test.** `TestResumedExportKeepsUnterminatedLineOfAnotherFile`, `TestExportThatCannotCreateItsMarkerCreatesNoFile`, `TestImportAcceptsByteOrderMarkBeforeBlankLine` and `TestCancellationEndsImportThatWaitsForInput`, which fail without their fixes, and `TestReimportReportsOnlyKeysThatDifferFromTheirLastLine`.

**Cost.** One scan of the index at the end of an import.
