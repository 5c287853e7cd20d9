# LOSS-34: import wrote the damaged lines of a gzip file

**Found by** the model tester of the operator's tools, as an untried lead. A unit test confirmed it.

**Symptom.** The import failed on the checksum, but had already written a changed value.

**Cause.** The checksum follows the data.

**Fix.** A compressed file is verified before any line is written.

**Test.** `TestImportWritesNothingFromDamagedGzipFile`, which fails without the fix.

**Cost.** The file is decompressed twice.

**Limit.** A pipe cannot be read twice, so its damage still shows only at the end.
