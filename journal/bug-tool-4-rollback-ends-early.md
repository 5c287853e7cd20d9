# TOOL-4: no node could roll back, although the cluster version stayed 1

**Found by** the model tester of `upgrade/`, with `upgrade/rollback-refused-at-version-1.sh`.

**How it showed.** An upgraded node failed, and the last node was then upgraded. The version stayed 1, but 7744f2b refused
every running node's directory.

**Cause.** The step that marks the disks needed only one report from each node, however old. The next step waits for all.

**Fix.** The first step needs every node live, and a report from each that arrived after the step became possible. A node
can still fail between the steps; `cluster status` then says that no node can roll back.

Liveness alone was tried first. In the script, the failed node still counted as live, and the disks were marked.

**Test.** `TestFailedNodeKeepsRollbackPossible`.

**Cost.** The version rises one report interval later.
