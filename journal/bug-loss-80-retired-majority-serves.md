# LOSS-80: a retired majority that was not powered off serves again

**Found by** the model tester `recovery`. It is what remains of RECOVER-1. A model checked the argument; the bug is open.

**Symptom.** Two processes were killed and retired, and started while they could not reach the survivor. After 2 s they gave away a seat that the recovered shard had sold.

**Why no rule prevents it.** A recovery changes only the nodes that answer it. Retired nodes that reach none of those have the same disks, clocks and messages as if those had failed and nobody had run the command. In that history they are a majority, and must serve. [RECOVER-1](bug-recover-1-retired-majority.md#what-no-node-can-detect) has the cases.

| Option | Result |
|---|---|
| Wait without limit after a restart or pause | Built in 5897deee. A restart of two nodes beside a failed third then needs an operator. Nodes that never stopped still serve |
| A longer wait | It only moves the moment. A partition outlasts any timeout |
| A lease that a majority needs from the minority | Every shard stops with one failed node |
| An external witness or power control | It works, and is a new dependency. Step 1 of the procedure is that power control |

**What can be known is now used.** The operator must name each node to retire (LOSS-60). The command refuses while one of them answers at an endpoint, accepts connections, or is heard by any node. A Go client that has a route of the recovery is refused by every retired node (LOSS-70). A client that has none cannot tell.

**Test.** 454948e7 had reduced the test of restarted and resumed nodes to 1.5 s of silence. `TestKnownBugRetiredNodesThatReachNoLiveNodeServeAgain` is the form without a limit, and adds nodes that never stopped.
