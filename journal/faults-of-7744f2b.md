# Each known fault has a test that fails on release 7744f2b

## Problem

The fixes came with tests, but few of those had run against the release. A test that passes
before its fix, or fails only because a flag is missing, proves nothing.

## Method

Tests of real processes ran with `-binary`, on today's client and the release's nodes and commands.
The others (marked *ported*) were copied into the release's source, with only names and imports
changed, and the lines dropped that set a field which it lacks. The unknown write was read after 20 s instead of 3 s. All use seed 1.

| Fault | Test | On 7744f2b |
|---|---|---|
| The original directory returns after its copy ran | `TestOriginalDirectoryRecoversAfterItsCopyRan` | the second hold of the seat applies |
| A copy from a cluster of one node leads alone | `TestOneNodeCopyWaitsForItsJoinAddressesAfterReboot` | the same |
| Another cluster takes an address | `TestNoCallerFollowsAddressIntoOtherCluster` | no node names its cluster, and the other cluster applies a put that names the first |
| A backup mixes moments | `TestBackupHoldsNoSoldSeatWithoutItsOrder` | 64 sold seats have no order |
| A version repeats after a restore | `TestVersionFromAfterBackupNeverMatchesAfterRestore` | the stale condition holds |
| The same after an import | `TestVersionAssignedAfterExportConflictsAfterImport`, `TestSourceVersionMatchesNoKeyAfterImport` | the stale condition holds; both clusters give a key version 2 |
| An import of an expired hold deletes the sale | `TestImportKeepsNewerRecords` | the import succeeds instead of keeping the sold seats |
| A scan sees half of a transaction | `TestReadsOfOnePartitionSeeWholeTransactions` | its two keys have versions 4 and 8 |
| An accepted record cannot be restored | `TestAcceptedRecordsSurviveEveryTransfer` | `restore` refuses a version as out of range |
| An export resumes with another range | `TestResumeWithOtherArgumentsIsRefused` | it exits with 0 |
| Input is reinterpreted | `TestNoInputIsReinterpreted` | the sale gets a TTL, `010` adds 8, and the condition's value is ignored |
| A replay is unmarked; an example is wrong | `TestReplayedResultSaysSo`, `TestGoExample`, `TestHelpExamples` | no mark; the count of holds does not expire with them |
| A restore forgets idempotency keys | `TestRestoreKeepsIdempotencyKeys` | the counter is 2 |
| An unknown write appears after a later read | `TestReadAfterDeadlineSettlesUnknownWrite`, ported | the value changes after the read |
| A connection outlives its certificate's CA | `TestConnectionEndsWithItsCertificate` | it still works after 2 minutes |
| An unknown log command is skipped | `TestUnknownControlCommandIsNeverSkipped`, ported | it decodes without an error |
| A leader that receives nothing delays the cutover | `TestCutoverPause`; `TestAnyOneFaultPausesCutoverBriefly`, ported | pauses of 1.76 s and 1.59 s |
| A repair pauses writes | `TestWritesResumeAfterStallDuringRepair`, ported | a stall of 1.25 s pauses a write for 3.05 s; see [repair.md](repair.md#why-a-repair-paused-writes) |
| Clocks that are wrong in turn expire a hold | `TestClocksThatAreWrongInTurnExpireNothing`, ported | the hold is gone |
| A writer is suspended with the leader | `TestWriterFrozenWithLeaderDoesNotShortenTTL`, ported | the hold is gone early |
| A replaced `MANIFEST` empties a child | `TestSplitRebuildsReplicaWithReplacedManifest`, ported | a written key is absent, with either cut |
| A damaged `MANIFEST` blocks a cut | `TestSplitRebuildsReplicaWithDamagedManifest`, ported | the parent is still there after 2 minutes |
| A leader with a full disk delays the cutover | `TestAnyOneFaultPausesCutoverBriefly`, ported | writes still wait after 3.2 s |
| A move gives one machine a majority | `TestNoCommandGivesOneMachineAMajorityByDefault` | it exits with 0 |
| A valid request makes an entry too large to send | `TestTransactionThatKeepsTooManyBytesIsRefused`, `TestEntryEndsAtItsEvaluatedSize`, ported | 35 MiB of effects are not refused; 60 small requests make a message of 3.5 MB |

## What the run found

Six tests at first failed for another reason than their fault. They now check the wrong answer before
the new behaviour. Two of them, those of old disks, gave `put` a flag that never existed and accepted any
exit code but 0, so their check that no write succeeds was empty.

About 70 other odd inputs to the data commands found no wrong result. A new fuzzer's seeds found one more way in which a
revoked certificate stayed valid: `pem.Decode` skips a list that is truncated, follows a byte order mark, or was
appended to a file without a final newline.
