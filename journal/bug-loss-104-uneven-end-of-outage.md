# LOSS-104: an outage of the archive that ended unevenly left a permanent gap

Found by a model tester of the operator's tools. Fixed by a model.

**How it showed.** A replica moved during an outage of the volume, and its new node led. The volume returned there first, and on the others over a minute later. They still had the entries, but never uploaded them. `node remove` of the former leader exited with 0 after 60 s.

**Cause.** The leader took a minute without uploads as proof that no node had the entries, and dropped their span from the position. That released the voters' holds, and a drain took "no span" for "archived".

**Options.**

- Ask every node what it holds before giving up. A node that is down cannot answer, so this needs a timeout again.
- Keep the span for ever. Then entries that are really lost would hold the whole log of every replica, and suspend the checks of the lineage.
- Chosen: after the minute, the span moves to the position's `gaps`. Everything that the leader did on giving up stays. But a node whose log reaches into a gap keeps it, and uploads it when it can. The leader lists the gap's segments every 5 s, and removes what has arrived, so a node that has only a part is released too. A gap ends with the retention.

A node without replicas reports the entries that it stores, and a drain waits while they overlap a gap.

**Tests.** `TestVotersCloseGapWhenOutageEndsFirstOnNewLeader`, which also restarts the voters, failed without the gaps. `TestGapThatNoNodeCanCloseHoldsNoLogAndExpires` and `TestDrainWaitsForNodeThatMayFillGap` cover the rest. Both forms of the tester's script pass.

**Cost.** Cluster version 4. A permanent gap takes a listing of about 1,000 names every 5 s until it expires. A position keeps its latest 32 gaps. The scrub does not cover the times of a gap that was closed later.
