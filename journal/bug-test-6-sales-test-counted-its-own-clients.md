# TEST-6: the test for leaks counted its own clients

**Found by** a model's run of all tests. `TestSalesLeaveNothingBehind` then failed or stalled in one of six further runs.

**Cause.** Its helpers opened two clients in each round, and closed them only when the test ended. A connection can cost a node four descriptors, with its event loop. A listing of the nodes' descriptors showed those of event loops growing, and no others.

**Fix.** The helpers close their clients. The limits are unchanged, and the selling client stays open. Ten runs of ten passed, before `loadSeats` closed its client too.
