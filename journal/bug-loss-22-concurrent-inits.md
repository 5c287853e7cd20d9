# LOSS-22: concurrent inits founded two clusters

**Found by** the model tester `operator`. Six empty nodes had the same `--join` of nodes 1 to 3, and `cluster init` ran at once through nodes 4, 5 and 6.

**How it showed.** All three commands exited 5, two clusters served, and a seat was held in each.

**Cause.** Inits met at the lowest disk ID among each one's own founders. Those include the node that runs the command, so the commands could have different arbiters. A founder acts on a stored plan, even if others have refused it.

**Fix.** The step that describes the founders also reserves them, in memory. An init stores nothing until it has all, so any two that share a founder exclude each other. A contested node asks the holder's node whether that init still runs, so there is no release and no timeout. The loser tries again after a random delay, and then finds the cluster. The first copy of the plan now goes to a `--join` node, where a later init through another node finds an interrupted one. A founder's `--cluster-id` is checked with the descriptions too: it used to refuse the plan after the others had stored it, so a single command exited 5 and founded a cluster.

**Rejected.** Only choosing the arbiter among the join addresses: lists that overlap need not be equal. Storing in the order of disk IDs: the loser keeps its plan on the nodes before the first common one.

**Cost.** None without contention. No stored format changes.

**Tests.** `TestConcurrentInitsThatShareOneFounderFoundOneCluster`, `TestInitThatOneFounderRefusesChangesNoOther` and `TestInterruptedInitLeavesNoPlanThatAnotherNodeWouldMiss` in `internal/cluster/bootstrap`.
