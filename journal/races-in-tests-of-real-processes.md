# Races in the tests of real processes

**Problem.** One intermittent failure refuses a whole run of CI. A model repeated each test of `test/operations`, `data`, `compatibility`, `kubernetes`, `monitoring`, `security` and `stress`, 10 to 26 at a time on six cores with `GOMAXPROCS=32`.

**What found failures.** The first 2,000 runs, half of them with random stops of one process for up to 200 or 400 ms, all passed. Random delays between a test's commands found nothing either. Stops of up to 1.5 s, which cause elections, found most of the rest. Two causes were in the product: [TOOL-52](bug-tool-52-drain-beside-stopped-node.md) and [TOOL-54](bug-tool-54-command-during-leader-transfer.md).

| Test | Cause | Change |
|---|---|---|
| `TestRetentionChangesWithoutWriteToArchive` | Its archive's directory was removed while the node still wrote to it | The harness removes temporary directories after the nodes have exited |
| `TestMergeWaitsForProposedChangeOfMembers` | A node acknowledged an entry after `SIGSTOP` had been sent to it | It waits until the process has stopped |
| `TestConnectionEndsWithItsCertificate` | A write that took 1 s counted as a closed connection | Only an error of the connection counts |
| `TestRolesOnRunningCluster` | It expected readiness and a line of the log without a wait | It waits for both |
| `TestRetiredNodesOfPreviousReleaseFormNoMajority` | The put reached the survivor and rightly succeeded, or it preceded the notice, which v0.4.0 does not wait for | It waits for the notice, and stops the survivor during the put |

**Unchanged.** These failed only with stops of up to 600 ms or 1.5 s.

| Test | What the stop caused |
|---|---|
| `TestGrpcurlUsesAnyNode` | An election made a unary write unknown |
| `TestUpgradeWithAllNodesStoppedLosesNothing` | v0.3.0's split ended as unknown |
| `TestPrepareRange` | One node led two of the four shards |
| `TestNoCallerFollowsAddressIntoOtherCluster` | Only one endpoint of each cluster answered in time |
| `TestNodeStatusNeedsNoAdvertisedAddress` | The node did not describe itself in time |
| `TestJoinMoveDrainAndRemoveUnderLoad` | A new leader of the system shard had no report of the node, so the drain ended early, and the removal was refused |

`TestTransfersWorkAroundLostShardUntilItsDocumentedRecovery` showed a third, [TOOL-56](bug-tool-56-late-rejection-hides-outage.md).

**A nearly full disk.** Nine runs failed within three minutes, with cancelled moves and repairs that never began. The first guess was a new commit, but the product had not changed. A build cache had left under a tenth of the file system free, and placement keeps a twentieth in reserve. The free space at those moments was not recorded.
