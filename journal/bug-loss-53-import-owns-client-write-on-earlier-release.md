# LOSS-53: on an earlier release, an import took a client's write for its own

**Found by** the model tester of 124fd6a, which introduced it as part of the fix of LOSS-38. On nodes of 729ebc2, a repeated
import deleted a client's record of equal value, and a resumed one replaced it. Both exited with 0.

**Cause.** The import gave such a leader the version before a tagged one. That leader skips no tagged version, so the next
write fell within the versions that identify the load, and the 16th got the next chunk's tag.

**Fix.** That part is undone. LOSS-38 remains on those releases, where the import keeps the record and exits with 5.

**Test.** `TestResumedImportKeepsNextWriteOfEqualValueOnEarlierRelease` fails without the fix. Both of the tester's scripts pass.

## One load in 16 still had the bug

**Found by** repeating that test, which failed in 15 of 300 runs, by the import's random offset.

**Cause.** If the version after the sent one is tagged, the import also takes the one after that for its load's, because this release skips it. An earlier release gives it to the next write.

**Fix.** A load without a session is never sent with the version before a tagged one, so all releases assign the same. The test now sets the counter, and fails in every run without that.

On a real node of 729ebc2, the resumed import replaced the client's record in 4 of 80 runs without this fix, and in none of 80 with it.
