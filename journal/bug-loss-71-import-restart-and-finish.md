# LOSS-71: `--restart` was ignored beside a checkpoint, and a finished import exited with 130

**Found by** the model tester `field`. A restarted import lacked 107,544 of 1,500,000 records, and 62 of 201 repeats of interrupted imports undid a delete. All exited with 0.

**Cause.** `openRoot` followed the checkpoint before it looked at `Restart`. And the command could still fail after it had deleted the root, when a repeat is a new import.

**Fix.** `--restart` empties the checkpoint first. Once the root's deletion is sent, only a recovery fails a run without a checkpoint. If that deletion's outcome is unknown, the run succeeds with a notice and keeps the other marks, so the worst case is that the next import of this input only compares.

**A kill during the cleanup.** After the root, the command deletes all other marks, which takes up to 10 s, and a kill in that time looked like a finished import. A cleanup mark now precedes the root's deletion, and is deleted last. A run that finds it without a root only compares. That costs three more small requests. `TestRepeatOfImportKilledInItsCleanupUndoesNoDelete` shows it.

**What no fix can cover.** The manual promises that an import after a finished one writes its keys again. So the command has some last action that changes what the next run does, and a kill between that action and its exit leaves exactly the state of a success. That holds for a checkpoint's deletion too. The window is now one commit and a listing of routes. Keeping a finished root for some minutes would close it, but a deliberate second import would then write nothing.

**Tests.** `TestRestartAbandonsImportOfCheckpoint`, `TestImportSucceedsOnceItsRootMayBeDeleted`.
