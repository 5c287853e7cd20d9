# LOSS-60: `shard recover --all` retired a node that was rebooting or paused

**Found by** the model tester `recovery`. A model wrote this fix.

**Symptom.** A fourth node rebooted between the dry run and the command, and was retired with an acknowledged write. Two paused nodes with full accept queues were retired too.

**Cause.** The default of `--lost-nodes` was the silent members of the selected shards. With `--all`, a node's silence selected its shards, and so declared it lost.

**Fix.** There is no default. A recovery needs every silent node in `--lost-nodes`, and the dry run and the refusal print the flag. This breaks scripts that ran the command without it: they now exit with 5, and change nothing.

**What cannot be known.** A kernel whose accept queue is full drops a SYN, as does a machine that is off, or a firewall. A node that restarts refuses the connection, as does a killed one. So "refused" and "timed out" each cover a lost node and one that will return, and no timeout separates them. A probe of another port would show that the machine runs, but not that the node does. An operator who lists such a node retires it. `TestKnownBugPausedNodeWithFullAcceptQueueCountsAsOff` shows the paused case.

**Tests.** `TestRecoveryIsRefusedUnlessNodesAreLost` and `TestRecoverClusterFromItsLastNode`.
