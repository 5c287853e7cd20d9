# HANG-20: a power loss during the first join left both nodes waiting

**Found by** the model tester of `membership/`, with `membership/power-loss-during-first-join.sh`.

**How it showed.** Node 1 waited for node 2, an ID that no disk had stored. The new node waited for node 1's system shard.

**Cause.** A sole voter waits for every registered node, and nothing could answer for that ID.

**Fix.** A joining node stores each token in `FORMATION` before it sends it, lists them all in each request, and erases them
once it has stored an ID. The registry has each ID's token. The node that receives the request no longer waits for those
IDs, and the leader removes the earlier ones, unless they have reported to it or hold a replica. No token is ever reused.

A node to which the request is forwarded does the same, but only for the tokens of earlier processes, because it does not learn
when the current one stores its ID. The first fix lacked that, as the model tester of commands showed with
`commands/interrupted-join-through-other-node.sh`.

**Safety.** The sole voter asks each node whether it knows a newer descriptor. Only the process that sent a token can get
its ID, so a directory that lists the token is the only one that could have become that node, and it did not. That is the
answer "none", from the party that was asked. It counts only in the processes that received it. Every other sign of a node
still counts: other registered IDs, stored epochs, the rollback detector, and the join addresses, now including that of the unused ID.

The statement is false if the joining directory is itself a copy from during its join. If the sole voter is then a copy from
the same time, on a rebooted machine and without join addresses, every byte equals that after the power loss, so no rule
that ends this wait can tell them apart.

**Rejected.** Waiting only for nodes that have reported once: a copy from before that report would lead alone, on no evidence.

**Tests.** `TestSoleVoterServesAfterPowerLossDuringFirstJoin`, `TestForwardedJoinRulesOutOnlyItsEarlierIDs`, and for safety `TestCopyFromInterruptedJoinWaitsOnceClusterHasGrown`.

**Cost.** Two more writes of `FORMATION` for each join. If the new node's directory is emptied, or the node never returns, the
sole voter still needs `node confirm-disk`.
