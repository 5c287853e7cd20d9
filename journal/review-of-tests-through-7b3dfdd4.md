# A model's review of the changed tests through 7b3dfdd4

This continues [the earlier review](review-of-changed-tests.md). A model that wrote none of these changes read their diffs, and ran none of the tests.

| Test | Verdict |
|---|---|
| `TestOldDiskRecoversChildrenThatComeBySnapshot`, `TestRestartedLeaderKeepsVoterThatItsMajorityNeeds`, `TestExpiredRecordIsNotServedWhileClocksAreUnknown` (5897deee) | The same assertions, with an easier set-up: each needs `confirm-disk` where the cluster used to resume by itself. The originals were not wrong; [availability was traded away](bug-recover-1-retired-majority.md#cost). `confirmMembership` does not assert that no replica is recovering |
| `TestRetiredMajorityServesNothingWhileNoLiveNodeAnswers` (5897deee) | Stricter: an expected failure became an assertion |
| `TestIntervalFollowsRateAndShards` (f5019435) | Forced by a new threshold. No row covers four cores at 10,000/s any more |
| `TestLargePutOnSlowLinksKeepsLeader` (449d134a) | Stricter assertions at three rates. It adds small writes, so it no longer has the original's exact workload |
| The simulated network (7bb23d92) | Stricter: the checkers see fragmented appends |
| `TestRestoresMatchHistoryUnderRandomFaults`, the former known bugs of ARCHIVE-1 and WATCH-1 (edcb4079) | Stricter: a gap needs evidence for its own first entry. Any entry that leaves a log while its disk is low still counts as destroyed |
| `TestFormatFileIsChecked`, `TestRandomOperationsMatchModel` (edcb4079) | As strict, and stricter |
