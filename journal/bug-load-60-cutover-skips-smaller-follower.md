# LOAD-60: a cutover did not wait for a healthy follower with fewer cores

**Found by** a model tester's reading of the fix of [LOAD-39](bug-load-39-starved-voter-leads.md). A model reproduced it in the simulation, and wrote the fix.

**How it showed.** Cuts took 60 s, and 5 s more on a node with half the cores. The leader cut over without it. When the third voter died at that moment, writes paused for 5.4 s, against the promised 2 s.

**Cause.** The leader did not wait for a follower with clearly fewer available cores than its own. That was meant for a starved node, but also matched a smaller machine.

**Fix.** The exemption also requires that the follower gets clearly fewer cores than it has.

**Test.** `TestCutoverWaitsForFollowerWithFewerCores`. It was not run on real processes.

**Cost.** Beside a smaller machine, a cutover again waits for up to 2 s, or a tenth of the split's age.
