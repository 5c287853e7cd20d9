# Four leads of the testers

Model testers reported these from reading the code, or from single runs.

| Lead | Cause | Fix | Test |
|---|---|---|---|
| A scan was quadratic in range deletes: 16 s for 3,000 rows | At each bound of a tombstone, it sought and read a block again in every table | It keeps its cursors through an interval. It still compares keys with every table at each bound | `TestScanReadsNoBlockAgainAtEachTombstone`, which made 16,728 reads and now allows 500 |
| If `shard split --verify` found wrong rows in a child that had merged meanwhile, they stayed | The search followed the catalog's parent IDs, which a merge's child lacks | It stops every local replica that has some of those keys, in that generation or a later one. A child that is still being built at that moment is missed | `TestMergeOfChildThatDiffersFromItsParentIsRebuilt` |
| `shard merge` began moves toward a node that was down | The directory learns of a failure later than the shards' leaders | It refuses if the target shard's leader has lost that node | `TestMergeBeginsNoMoveTowardANodeThatIsDown` |
| A frozen parent's leader confirms no recovery | It proposes nothing after its commit entry | [HANG-80](bug-hang-80-frozen-parent-confirms-no-recovery.md), later. By reading, it matters with five replicas, one rebooted and another down: the first then gets snapshots after the parent retires. A fix needs entries after the cutover | `TestLeaderOfFrozenParentConfirmsRecovery` |
