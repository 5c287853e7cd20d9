# CRASH-10: ENOSPC from a directory's fsync was a panic

**Found by** the model tester `crashes`: `crashes/directory-sync-enospc-panics.sh`.

**Symptom.** In a split, all three nodes exited with 2.

**Cause.** `HaltingFS` let ENOSPC pass, because a retry rewrites the file. Pebble panics at any error in syncing a directory.

**Fix.** Every failed sync of a store's directory halts the node, with exit code 1. Concurrent callers of `Halt` now wait for the first, so that a second child's error cannot reach Pebble before the exit.

**Test.** `TestFullDiskHaltsOnlyInSyncOfDirectory` fails without the fix.

**Cost.** Such an error also ends the process where Pebble would have returned it.
