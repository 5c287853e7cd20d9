# LOSS-98: v0.5.0 resumed a newer restore, and recreated deleted keys

**Found by** the model reviewer of LOSS-89's fix, which caused it. `restore --resume` of v0.5.0 exited with 0. The manual asks for the same release, but the marker's version exists to enforce that.

**Cause.** The marks' IDs had gained the guard's ID, while the marker kept format version 2. The old command found no mark, and loaded every absent key.

**Fix.** The marker has version 3, which v0.5.0 refuses. This release still resumes version 2.

**Test.** `TestOnlyEarlierAndOwnMarkersAreResumed`.
