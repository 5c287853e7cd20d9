# TEST-2: tests that had been weakened

**Found** in the journal and the history. A model that wrote none of the twelve changes judged each.

## Restored

| Test, commit | What was lost | Now |
|---|---|---|
| `TestEachActionLowersThePotential`, 9b62acd | The planner no longer saw the throttled readings of saturated nodes | It does again. The old form failed after 129 cases, but was wrong: it took the potential from served writes, which a relief raises. The potential is now that of the demand, and 20,000 cases pass |
| The stress test's split, e588415 | Any error was only logged | A refusal is retried until the split begins, and any other error fails the test |
| The directory's packet model, 75b8cae | Random delay and reordering | Both are back, and its three tests pass |
| The client's throttle, 5ab2235 | That one flow's refusals spare other shards and timeouts | `TestRefusalsLimitNoOtherShardOrTimeoutClass` checks it. Otherwise the replacement is stricter: refusals below 10% instead of 25%, at up to ten times the capacity instead of two |

## Hid a bug, since fixed

`TestCapOfOperationsIsFound` (efd7f15) exempts urgent flushes. With them, the log stalled for 76% of the time, against a limit of 2%. That was [LOAD-14](bug-load-14-operation-cap.md).

## Confirmed

| Test, commit | Reason |
|---|---|
| Two scenarios on uniform disks, cb88216 | No assertion changed. With slow steps, each fails 1 of 300 seeds, and only in its set-up. In `TestRestartWithStoreAheadOfCommitIndex`, the commit index was synced before the crash. In `TestLowDiskKeepsDamagedReplicasLogUntilOthersHoldIt`, the entries pinned no old segment, so there was nothing to release |
| `TestBusyShardCutsOverDespiteSlowReplication`, b748b3a | 2 s is the promise, and was this test's limit from its first commit. 1.5 s held only for the 11 minutes after 1f29812 lowered a shared constant. The links alone take up to 1.2 s of it. The system does not meet 1.5 s: 22 of 30 runs exceed it, by up to 0.36 s |
| Two contended-disk variants, cb648ce | They tested rounds of files and deferred flushes, which that commit removed. A replica now uses the disk's contention only to compress entries, which half of the random seeds do |
| `TestUncommittedEntriesStayWithinTheNodesPool`, 33365c8 | The sizes, the count and the limit are the same, and the pool does not depend on partitions |
| The Spin model, a44ed6b | The original search, of two children with the write, is unchanged, and that of five is additional. Three with the write were the default for 10 minutes. That search was run again, and all properties hold in its 13.7 million states |

## Right, but with a gap

- **Catch-up pacing, 1c5c938.** The deleted test covered a deleted function, and the scenario keeps its limit of 2 s. The log's reads go through the disk's scheduler, which `TestSequentialReadsYieldToRandomOnes` covers. The simulation has no such scheduler, so no test shows that a catch-up which it paces ends in time when the majority needs that follower.
- **The partition injector, de10d90.** The old one let a connection continue after a gap, which TCP never does. Raft's lanes and the simulation still lose messages silently, so safety is tested as before. But TCP may also deliver late without breaking, so the pauses that `TestCutoverPauseWithBriefFault` measures can be too short.
