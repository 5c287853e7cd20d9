# TOOL-19: the manual gave the wrong exit code for an import's bad line

**Found by** the model tester `operator`, with `operator/import-bad-line-exits-1.sh`.

**Symptom.** The manual said that a bad line after imported ones exits with 3. The command exits with 1.

**Cause.** Commit 5cad6e4 changed the manual, to resolve a contradiction that the code did not have. In 729ebc2, exit code 3 means that nothing changed, and such an import exits with 1.

**Fix.** The manual makes that promise again. Exiting with 3, as the script expects, would tell programs written for 729ebc2 that nothing changed, so the script still fails.

The code did break that promise in one case. It chose 3 whenever the count of imported records was zero, although an expired line, which is not counted, can delete a record of an earlier run. It now also requires that the run has sent no record.

**Test.** `TestBadLineIsUsageErrorOnlyIfImportChangedNothing` fails without the fix.

**Cost.** None.
