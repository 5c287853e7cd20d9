# HANG-42: beside a broken link, upgraded nodes do not count a node of 7744f2b (open)

**Found by** the model tester of a609fb0, on real processes. In both cases `cluster status --wait` keeps waiting, and names no
cause. If the node at the link's other end then stops, the shards stop too. No write was lost.

| Case | Cause |
|---|---|
| The node of 7744f2b restarts, and cannot reach one upgraded voter | Since a609fb0. That voter still knows only the ended process, and so does not agree to the new one |
| A follower of a leader of 7744f2b is upgraded, and cannot reach the third voter | Older, and not traced. Its comparison of logs probably needs that voter's reply |

**No fix was tried.** In the first case, that voter cannot tell an ended process from a second copy that is cut off for a while.
a609fb0 stays, because [the bug that it fixed](bug-loss-9-earlier-release-on-old-copy.md) loses writes. In the second, the question
could be relayed only by the old node, which does not know it.

**Tests.** `TestKnownBugRestartOfEarlierReleaseBesideBrokenLinkIsNotCounted` and `TestKnownBugUpgradeBesideBrokenLinkCountsNoEarlierRelease`.
Neither shows the bug with the link intact.
