# HANG-42: beside a broken link, a restarted node does not count during an upgrade

**Found by** the model tester of a609fb0, on real processes, with `restart-beside-broken-link.sh` and `upgrade-beside-broken-link.sh`.
In both cases `cluster status --wait` kept waiting, and named no cause. If the node at the link's other end then stops, the shards stop too. No write was lost.

| Case | Cause |
|---|---|
| The node of 7744f2b restarts, and cannot reach one upgraded voter | Since a609fb0. That voter still knows only the ended process, and so does not [agree to the new one](bug-loss-9-earlier-release-on-old-copy.md) |
| A follower of a leader of 7744f2b is upgraded, and cannot reach the third voter | Its own recovery needs replies from a majority without itself. A reboot beside a broken link waits in the same way, with no upgrade |

**Fix of the diagnosis.** The nodes reported these reasons, but the command asked them only once no shard was degraded. `cluster status` and `--wait`
now ask up to three nodes whose load reports list an unavailable replica, and print one reason of each. In both scripts, that names the node at the link's other end.

**Cost.** While a shard is degraded, a text status can take 1 s longer.

## The wait remains

**Tried, and removed, for the first case.** A voter that suspects the old node took the boot ID of a guard's query as if from a ping: it replaced its own guard,
and replied. The script and the expected failure then passed. But boot IDs have no order, so a query can also revoke the process that still runs.
Two simulations that serve today then had no leader: `TestEarlierReleaseThatRunsOnTwoCopiesLosesNoWrite/restarted`, and
`TestQueryWithOutdatedBootIDRevokesNoConfirmation`, which needs no second copy. Each upgraded voter would also have to verify the old node's connection again.

**The second case** needs its wait. Until the third voter has stored the follower's new epoch, it can form a majority with an older copy of that disk.
Only the leader reaches both, and 7744f2b relays no epoch.

**Tests.** `TestStatusNamesCauseOfDegradedShard`. `TestKnownBugRestartOfEarlierReleaseBesideBrokenLinkIsNotCounted` and
`TestKnownBugUpgradeBesideBrokenLinkCountsNoEarlierRelease` are expected to fail. The first used to fail for another reason too:
the simulated old node waited in this release's recovery. It now skips that wait, as 7744f2b does.

**Since then,** nodes older than 7502f6a are [refused](supported-releases.md). That closes the cases above that need one, whose code and tests are deleted.
