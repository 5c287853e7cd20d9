# LOSS-34: import wrote the damaged lines of a gzip file

**Found by** the model tester of the operator's tools, as an untried lead. A unit test confirmed it.

**Symptom.** The import failed on the checksum, but had already written a changed value.

**Cause.** The checksum follows the data.

**Fix.** Compressed input is verified before any line is written. A pipe is copied to an unlinked temporary file meanwhile.

**Test.** `TestImportWritesNothingFromDamagedGzipFile` and `TestImportVerifiesGzipPipeBeforeItWrites`, which fail without the fix.

**Cost.** The input is decompressed twice. A compressed pipe needs temporary space, and none of its lines is written before it ends.
