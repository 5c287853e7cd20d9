# LOAD-39: a split gave load to a starved voter

**Found by** the model tester of overload. With one voter at a third of its core and another dead, a shard served 96,000 requests/s unsplit, and failed 20% of them after a split into four.

**Cause.** A follower needs too little CPU to count as slow, so the starved voter led two children. As a leader, it took the whole core for its own load, and so expected any peer to wait as long. Placement compared nodes by their work alone, and refused the healthy one, whose children were saturated through the starved follower.

**Fix.** One [estimate of available CPU](available-cpu.md), which the split, hand-overs and placement use.

**Tests.** `TestStarvedVoterLeadsNoChild`, `TestAssignLeadersFollowsAvailableCPU`, `TestLeaderThatSaturatesItsShareOfTheCoresYieldsOnlyToMoreCPU`, and those in internal/cluster/placement/available_cpu_test.go.

**Result.** The tester's script passed three runs of three, with no failed request and a median second's p99 of 86, 103 and 88 ms.

**Cost.** One number in health samples and reports. A voter whose estimate dips at the cutover leads no child until relief or balance gives it one.

**What failed.** The split's rule alone passed the simulation, but 692,732 requests failed in the tester's script, because placement then moved two leaders to the starved voter.
