# TOOL-52: a drain fails after a change of the system shard's leader, while a node is stopped

**Found by** a model that repeated the real-time tests beside random pauses of their processes. `TestIdleClientOutlivesItsEndpoints` failed 2 of 12 runs, and `TestWipedNodeGetsNewIDAndDeadNodeIsRepaired` 1 of 12.

**How it showed.** `node drain` and `node remove` exited with 4: "the system shard's leader did not answer". Each call had begun within 250 ms of a new leader's start. A drain of the leader's own node causes that change, so no fault is needed.

**Cause.** A new leader drops `SetNodeState` and `Scatter` until every node has reported, or for 4 s. The call's timeout was 4 s too, and its gaps doubled, so its last repeat came after 2 s.

**Fix.** These two calls wait 4 s longer, and repeat at each tick.

**Test.** `TestNodeStateChangesThroughElectionBesideStoppedNode` fails without it.

**Cost.** While the system shard is down, they fail after 8 s instead of 4.
