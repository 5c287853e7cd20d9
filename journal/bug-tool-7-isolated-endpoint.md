# TOOL-7: one node's view was reported as the cluster's

**Found by** the model tester of status commands, with `status/isolated-endpoint-reports-outage.sh`, and that of membership with `membership/status-after-split-without-system-shard.sh`.

**Symptom.** An isolated first endpoint gave a false outage. Without the system shard, a finished split's range showed as not serving.

**Cause.** The client kept any endpoint that answered. A node learned of children only from the directory's feed.

**Fix.** `GetNode` says whether the node is cut off, and the client then probes the other endpoints. A cached cluster status also makes it move on. After "has split", the gateway asks the answering node for the range's routes. A status query that has no answer after 0.4 s also goes through the shard's other voters, because one broken link showed that leader's shards as unavailable. Only the leader's own answer counts.

**Test.** `TestCommandsLeaveAnIsolatedEndpoint`, `TestStatusQueryFindsChildrenWithoutTheDirectory`, `TestStatusQueryReachesLeaderDespiteOneBrokenLink`.

**Cost.** While the system shard is down and an endpoint is silent, choosing an endpoint takes up to 1 s longer.
