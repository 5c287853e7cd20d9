# LOSS-55: a checkpoint's temporary file replaced the import's input

**Found by** a model tester of the operator's tools. `import orders.tmp --checkpoint orders` destroyed its input, imported nothing and exited with 3.

**Cause.** The checkpoint was written to its path plus `.tmp`, which was truncated if it existed. An export's marker was written the same way.

**Fix.** Both use a new file with a random name. A backup keeps the fixed name, because its directory holds only its own files.

**Test.** `TestCheckpointOverwritesNoOtherFile`.

**Cost.** A kill during that write leaves a small file `.splitkv-*.tmp`, which no later run removes.
