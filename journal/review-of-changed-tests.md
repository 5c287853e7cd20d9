# A model's review of the tests changed since 729ebc2

A model that wrote none of the changes read each line removed or changed in the tests, checkers, harnesses and seeded bugs of
729ebc2, and the lines inserted into their functions, as of 156fcf7. The Spin model is unchanged. Changes that only follow a signature,
extract a helper or add a check are not listed, nor are those [judged earlier](bug-test-2-weakened-tests.md).
The repairs below are the reviewer's own, and [a second model](#since-156fcf7) has checked them.

## Repaired

| Test | What was wrong | Now |
|---|---|---|
| `TestEpochFromBeforeRollbackDoesNotStopRepair` | Its fix narrowed the set-up, and the original still fails | The original is an expected failure again, so [HANG-15](bug-hang-15-rollback-lowers-epoch.md) is partly open. A new variant shows that pings correct the epoch, which had only been claimed |
| `TestRollingRestartOnBusyDisksFailsNoWrite` | It passed with kills | Another node must lead before each process exits. It catches the new seeded bug `stop-precedes-handover` |

Of the 55 [seeded bugs](seeded-bugs.md), 53 were caught. Newer safeguards hid the other two, and both are caught again:

| Patch | Hidden by | Repair |
|---|---|---|
| `stale-commit-index-trusted` | HANG-21's rule, in 2 of 10 seeds, including the default | In a new variant, the restored log ends in the heartbeat's term. It catches the bug in 10 of 10 |
| `restored-disk-votes-at-once` | By reading, the peers' record of log positions: the patched node announced its detector's position | The patch makes it announce its log's, as a node that trusts its disk would. The test is unchanged |

## Forced by a change of behavior

| Test | Change, and why it stands |
|---|---|
| `TestTTLWriteWaitsForNoPingIfWritersClockAgrees`, `TestLoneWriteNeedsLittleMoreThanItsAppends` | They required the shortcut that caused LIMIT-4. The first is inverted. The second allows 8.5 messages with a TTL, and still 4.5 without |
| `TestSplitRebuildsReplicaWithReplacedManifest`, `TestReplicaWithReplacedManifestSendsEveryRow` | A store that verifies now returns without a snapshot (LOSS-3). The originals time out waiting for one, in 5 of 6 and 1 of 16 runs. The checks of rows remain, and catch `checkpoint-index-not-proven` |
| `TestCutThatKeepsFailingEndsInRebuild` | The child is rebuilt, not the parent (HANG-25). Without its wait for a corrupt parent, the original passes 16 of 16 seeds, even if its fault stays |
| `TestOnlyRepeatedFailuresAreReportedAsCorruption` | It required the cause of LOSS-3, and is inverted. The hook's single report is still checked |
| `TestCutoverDoesNotRecreateChildThatCameBySnapshot` | It required TOOL-15's false success |
| `TestBusyLeaderLeavesTheSnapshotToAFollower`, `TestLearnerNamesItsSource` | A replaced replica is no longer the source (LOSS-17), so they make another follower the source |
| `TestReplicaEndsOnlyOnLastingEvidence` | Removal now needs a confirmation (HANG-5). The delays are the same, and a new test covers its absence |
| `TestWindowBoundsQueuedResponses` | A conflict without memory is rejected (LOAD-23). An applied write must still end as unknown |
| `FuzzResumeExport` | The last partition is read again (LIMIT-2). The appended bytes are now compared exactly |
| `TestRepeatedImportsDoNotAccumulateOffsets` | The limit grew by ten steps of 2^20 between loads. One accumulated offset is at least 2^36 |
| `TestBackupIsConsistentWhileShardsSplitAndLeadersFail` | Its last step required a resumed restore to undo a delete (LOSS-13). `TestResumedRestoreWritesOnlyUnwrittenRecords` interrupts a real restore instead, and compares every record |
| `TestRequestOfEmptyMutationsIsRefusedUndecoded` | The refusal moved to the server, and its limit is now that of a load. `TestRefusalAllocatesNoElements` checks it on each transport |

## The test was wrong

| Test | Verdict |
|---|---|
| `TestPacketLimitCausesNoCollapse` | As strict: 85% of the offered writes, instead of their nominal rate |
| `TestOfferOlderThanLogIsRefusedBeforeTransfer` | The original counts 43 chunks of the intact system shard. As strict for the damaged shard, whose offer must now be seen |
| `TestOnlyOneWaitingCallPollsForConnection`, `TestReportsStoppedPeerAndReconnects` | The same assertions, with races removed from the set-up |
| `TestBothEndsShareOneConnectionAndLoseNothing` | Weaker in one respect: simultaneous dials may close both connections, up to three times, which breaks no promise. No loss, no reported failure and one final connection are still required |
| `TestSeedReplaysExactly` | The trace omits one table's name in an error, which Pebble takes from the iteration of a map |

## Since 156fcf7

A second model, which wrote none of the changes, judged those of b01712d and from 156fcf7 through afc3444.
A verdict that names no run is from reading.

**`TestCaptureDoesNotSlowWritesOnSaturatedDisk` is deleted.** `TestCaptureDoesNotSlowWritesOnSimulatedSaturatedDisk` is as strict.
It has the same limit, shards, interval and durations, at a sixteenth of each size. It also requires that no write fails, and that the capture ends.

| Build | Seeds that pass | Longest write, ms |
|---|---|---|
| Unchanged | 10 of 10 | 97 to 277 |
| With a random value instead of a repeated byte | 10 of 10 | 123 to 272 |
| Without LOAD-5's fix, by `capture-copies-memory-tables.patch` | 0 of 10 | 1,068 to 1,270 |

It models the disk scheduler, so no test now times a capture on the real one. Its node has one core, so the limit on small flushes
is left to `TestConcurrentSmallFlushesHoldLittleOfTheMemory`, which failed with the earlier formula.

| Test | Verdict |
|---|---|
| The repairs above | They stand. Each of the three seeded bugs failed its test, and HANG-15's expected failure showed |
| `TestOnlyOneWaitingCallPollsForConnection` | The same assertions. The client now has a route, so all 100 writes wait in the queue under test |
| `TestBacklogOfSlowShardStaysInClientAndIsNeverInDoubt` | The same load, timeout and assertions. The clock is frozen only during the submission |
| `TestNewNamesWhyItCannotConnect` | Stricter: a second case, whose context ends after its deadline |
| `TestReadLeavesQueueOfSlowFrames` | Forced by LOAD-31. Both assertions remain for five frames, and a read behind three must now stay |
| `TestLargeWriteDoesNotStopSmallWritesOfQuietShard` | Stricter: more kinds of write, and every outcome. The original also passed |
| `TestSmallWriteThatLogsLargeRowDoesNotDelayTheNext`, `TestLargeStoredValuesEndFetchesAndEntriesEarly` | Forced by LOAD-30, which makes their writes large ones. The assertions are the same, and `TestLargeExcessOfSmallEntryDoesNotDelayTheNext` covers the earlier path |
| `TestResumedImportKeepsNextWriteOfEqualValueOnEarlierRelease` | Stricter: four fixed counters, including the one that it drew in one run of 16 |
| `TestOverloadOfLargeValuesFailsNoSmallWrite`, `TestSlowResponseLinkPausesCutoverBriefly`, `TestLateClientsLeaveCappedRelay` | Former expected failures, with the same loads and limits |
| `TestEarlierReleaseThatRunsOnTwoCopiesLosesNoWrite` | A former expected failure, with the same fault in three variants |
| `TestPeerDialOutlastsTheUserTimeout`, `TestReplacesConnectionWhoseFramesAreNotAcknowledged`, `TestSlowLeaderIsReplaced/packet-loss` | As strict where the kernel permits a socket filter. Elsewhere the fault cannot be injected, and they are now skipped |
| The simulated client | It reports the node's time to its selector, as the real one does |

## Later commits

Model testers, who wrote none of these changes, judged them by reading.

| Commit | Verdict |
|---|---|
| ee337d9, 336df8a, 8855837 | As strict |
| bcdc4a5, 30f6cea, dfccc09, 7d34272, 96fdf49 | They only add tests |
| 5f02fe0 | Stricter |
| 3e548bc | HANG-42's expected failure keeps its final condition and gains an assertion. Its set-up is easier, since it confirms a disk |
| fa4c4d8 | Stricter: an expected failure became an assertion |
| 41db7a8, 0210854, bc22e1a, fed47c4, ce8cf0c, 0d8cda3, 5700434, 27db989, 72749f0, 3b91842, 4f8c672, 029e25f, 5f54ffe | They only add tests |
| 51fd8af, a14df3f, and the changes of b51fefe to 6808619 | As strict: they follow a signature, extract a helper or add a check |
| 2d0cb14, bbc5932 | Stricter |
| c8aa17c, 8dd3fa4 | They only add tests |
| e33d0fa, 353c85d | As strict, and stricter |
| 1ca92f1 | The same assertions. The 20 concurrent writes of that new test no longer share a key, which had made its checker take over a minute |
| 6f1457c, 12e27e2 | Each undoes a fix, and removes its tests. An expected failure shows the bug instead |

## Since 7502f6a

A model that wrote none of these changes listed every test that 7502f6a has and 708e769 lacks, and read the changed lines of the simulation, `test/faults`, `test/replay` and
`test/operations`. It compared the deleted unit tests of import, relays and the client with their successors by name only.

| Test | Verdict |
|---|---|
| `TestKnownBugUncorrectedEpochOfShardMemberStopsRepair` (HANG-15) | **Restored.** Its successor lets all nodes run first, and the original history still waits. The upgrade's steps now say that a shard may wait for all its voters. `TestUncorrectedEpochStopsShardOnlyUntilVoterReturnsOrDiskIsConfirmed` requires that the wait is reported, that both remedies end it, and that nothing is lost |
| `TestRandomFaults` | **Restored.** Gateways had gone from two seeds in three to one, and no seed had a threshold that only a surge passes. Now three in six use them, one with that threshold, and one keeps direct clients |
| `TestDiscardedProposalsOfIntactNodesLoseNoWrite` | **Restored** at cluster version 2. That it had to forge a conflict was the sign of a [real regression](bug-limit-3-resumed-leader.md#third-fix-the-entries-that-no-checksum-covered) |
| `TestWrongClockAndCongestedVoterDoNotMoveExpiry` | Looser in 2 of 16 variants, with cause. "Never early" is checked as before. The manual of 7502f6a already allowed expiry late by the clock's error beside so slow a voter, and that text is unchanged. The old limit needed the writer's clock, which was LIMIT-4 |
| The simulated client waits four times as long on a live node | It follows the Go client. No limit on a pause changed |
| The other known bugs of LIMIT-3 | Three became passing cases. The proofs for the other two hold. The manual claimed more than they leave, because messages in one direction are not always evidence, and is corrected |
| The known bugs of LIMIT-2 and LIMIT-6 | Their behavior is now a definition, which tests assert or the assumptions state |
| Tests that need a node of 729ebc2 or 7744f2b; the count of cutovers in `TestReinstatedParentDoesNotAppointOldCopyAgain` | They went with those nodes' guards. Tests of the refusal and of the stopped upgrade replace them |
| `TestIdempotentConflictsDoNotFloodLog` | It measures entries and not padded syncs, with 10% of slack. As strict for its promise |
| `TestRetryDoesNotApplyTwiceAfterBackupOfReleasedNode`, `TestOnlyRepairDoesNotYieldToSplit`, `TestLargeBacklogIsReplayedFasterThanItArrived` | Forced by a change of behavior. The second required SIZE-3 |
| `TestClientsReturnToLeaderAfterSurge` | Its successor requires far less, because small clients now stay on their homes by design |
| Import's tests | An expired last line under `--overwrite` now keeps an existing record. That is a change for users, and the changelog has it |
| The known bugs of LOAD-28 and LOAD-33 | Deleted with the client's probes while the README still listed both. Their author has since closed both; the reviewer did not reproduce that |
| a52ef94 | It lowers the bound of `TestHomeClientsLeaveLeaderOnlyDuringSurge` on direct writes from 20 of 400 to 5. That is still above the 1% that the surge allows |
| The known bugs of LOAD-12 and CRASH-18 | They became ordinary tests |
| `TestRandomFaultsWithWatchers`, `TestRandomFaultsWithFollowerReads` | Both are new, and went from 8 default seeds to 4 for CI's time. No failing seed was dropped, by their author's run |

## Through 4eb16e6

Another model, which wrote none of these changes, judged them briefly and ran none. Each row says what it read.

| Test | Read | Verdict |
|---|---|---|
| `TestSurgeOnBusyClusterFailsNoRequest` | The test | **Weakened after a failure.** 1.4 times the capacity failed 4,422 requests, and 1.2 was kept. Nothing shows that the harder test was wrong: [the full surge fails too](figures-at-4eb16e6.md). The floor went from 0.8 to 0.6 of what few clients get. That is 80% of what thousands get only by a ratio that the test assumes, and it applies to the mean, so it adds little to "no request fails". The lowest second and the worst p99 are only logged. It guards against the collapse of 7502f6a, and does not show that SURGE-1 is fixed. The harder load should return as an expected failure |
| `TestReliefOfMildOverloadFailsNoWrite/network` (LOAD-12) | The test, not its predecessor | It requires that every write applies, and that relief ends. It allows 30 s, against 20 s for CPU and disk, because the first leader still counts as slow. By its author, the original passed unchanged on 20 seeds |
| Index budgets of `TestRandomFaults` (d7d2636) | The diff | It stands. They are 256 times smaller, because the index is now charged by page, so they force evictions again. No random draw changed |
| `TestOnlyRepairDoesNotYieldToSplit` (be19603) | The diff | Forced: it required SIZE-3. A swap in progress must still not yield. The case of a member without progress is gone, since `CanYield` now sees only the descriptor |
| The simulated client waits eight times as long on a live node | The constant | It stands: the simulated client and the Go client share `LiveTimeoutFactor` |
| `TestWritesLeaveOnlyANodeThatAnswersNoPing` | Its author's note | **Looser:** a busy client may send 8 pings a second, not 2. The test is new, and the note gives no reason. [Two were tried again](home-gateways.md#lossy-and-capped-nodes-behind-gateways-open), and failed a fault test |
| `TestCopiesOfLargeRecordsStayWithinCollectorLimit` | Its author's note | Two tests merged, with the stricter limit of 80% |

## From 46aac38 through d5c8363a

A model that wrote none of these changes read the diff of every changed or deleted test, and of the simulation's checkers. Those not listed only follow an interface, or add cases.

| Test | Verdict |
|---|---|
| `TestRestoresMatchHistoryUnderRandomFaults` (9fbaf103) | **Weakened after a failure, and [restored later](bug-watch-1-returning-replicas.md#archive-1).** The gap after returning replicas needs no fault of a node, so it is a bug: ARCHIVE-1, now with a known-bug test. The exemption counts events of any shard and time. It covered 126 of seeds 1 to 250, of which 4 met a gap in their random restores. That one full disk suffices was not reproduced: in the seed that was read, three had filled. Wrong data still fails every seed. Two seeds [fail all the same](bug-archive-2-wait-for-missing-entries.md) |
| `TestSizeCountsEveryKindOfLoad` | **Restored.** It was deleted with the shedder's file, but its function is in use |
| Admission's three tests of overload | They moved to the sender's queue with the rule. Goodput and delay are as strict. **Looser:** refusals may go on for up to 270 ms after an overload, not 50 ms, because a request is now refused after its wait |
| `TestInFlightLimitFollowsTheRateOfAnswers` | Looser by a change of behavior: refusals may begin at 0.9 of the timeout. A new test requires them by 0.95 |
| `TestFullWindowHoldsBackOnlyTransactionsOfItsShard` | Its workload changed with the behavior: it states a timeout of 10 s, because an unstated one counts as 200 ms. It no longer covers a caller without a timeout |
| The shedder's test, `TestOverloadedLeaderRefusesNoRequestWithCredit`, the assertions on `CopyPolicy` | Their mechanism is gone. `TestOnlyOverloadedFlowShedsUndecodedWrites` covers class, timeout and generation, but not a frozen parent |
| The tests of entry spacing, `roundPacer` and the loop's interval | Their mechanisms are gone, and the tests of `flow/rounds` and `TestPacerDelaysReadsButNotWakes` cover the successor |
| `TestWrongClockAndCongestedVoterDoNotMoveExpiry` | It stands. The assertions are the same, and the wait for recovery now starts when the fault has really ended |
| The directory's network model | It stands: TCP keeps one connection's order |
| The simulation accepts a late stop for log damage (359fb202) | It stands, as it accepts only a segment that the run has corrupted. Such damage used to stop the start, and now stops a running node |
| `Check` omits `checkOwners` after `shard recover`; a node may exit as retired | Both concern only the new command. Linearizability is still checked there |
| `TestWritesLeaveOnlyANodeThatAnswersNoPing` | It stands: the frozen clock waits for queries in flight, and no limit changed |
| The tests of suspended and resumed restores | Stricter: they suspend at every marked request. Two match an error's text instead of its identity, because it now crosses a response |
| `TestStreamsBeyondTheMemoryLimitRewriteRows` | Its successor measures the heap, which is the promise |
| `TestRandomFaultsWithWatchers`, `TestRandomFaultsWithFollowerReads` | They stand. They add range deletes, and the second adds transactions and selecting clients |
| `TestVariablesSetOnlySettings`, `FuzzReadPiece`, `BenchmarkWatchers` | `archive start` falls under the other branch; the fuzzer moved; the benchmark, which `go test` did not run by default, is deleted |
| The known bugs of LOAD-13 and LOAD-37 | The first has four times the load. The second became a stricter ordinary test |
