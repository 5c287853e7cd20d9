# LOSS-71: `--restart` was ignored beside a checkpoint, and a finished import exited with 130

**Found by** the model tester `field`. A restarted import lacked 107,544 of 1,500,000 records, and 62 of 201 repeats of interrupted imports undid a delete. All exited with 0.

**Cause.** `openRoot` followed the checkpoint before it looked at `Restart`. And the command could still fail after it had deleted the root, when a repeat is a new import.

**Fix.** `--restart` empties the checkpoint first. Once the root's deletion is sent, only a recovery fails a run without a checkpoint. If that deletion's outcome is unknown, the run succeeds with a notice and keeps the other marks, so the worst case is that the next import of this input only compares.

**Not fixable this way.** A kill between that deletion and the exit looks like a finished import. Keeping a finished root for some minutes would make a deliberate second import write nothing. A checkpoint resolves it.

**Tests.** `TestRestartAbandonsImportOfCheckpoint`, `TestImportSucceedsOnceItsRootMayBeDeleted`.
