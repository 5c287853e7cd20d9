# TOOL-20: one endpoint that was in no cluster failed every administrative command

**Found by** a model tester of the operator's tools. The first of three endpoints was starting, or had not joined.
`cluster status --check`, `shard list` and `shard split` exited with 4 on every repeat, and advised `cluster init`.

**Cause.** The client left an endpoint only if that reported itself as cut off, which a node without a cluster does not.

**Fix.** Such a node counts as cut off, so it is used only if no other endpoint is in a cluster.

**Test.** `TestCommandsLeaveAnEndpointThatIsInNoCluster` fails without the fix. The tester's script passes.

**Cost.** `cluster init` first asks all endpoints, which takes up to 1 s if one is silent.
