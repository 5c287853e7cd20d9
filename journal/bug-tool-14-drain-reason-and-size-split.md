# TOOL-14: a silent drain, and a shard that stayed above its split size

**Found by** model testers, without a script.

**Symptom.** A drain without a live target gave no reason. A shard whose first partition held over half of its bytes never split by size.

**Cause.** The progress line described only the shard. The median, aligned to its partition's start, was the shard's own start.

**Fix.** The line names a member that is down, or the lack of a target. A shard above `--auto-split-size` splits after that partition if any row follows it. `node status ID` dialed only the node's advertised address, and so failed behind a load balancer. If that address does not answer, an endpoint now asks the node over their peer connection. The direct call comes first, because it also reaches a node that is cut off from its cluster.

**Test.** `TestDrainOfDeadNodeSaysWhyItWaits`, `TestShardSplitsAfterItsLargeFirstPartition`, `TestNodeStatusNeedsNoAdvertisedAddress`.

**Cost.** None.
