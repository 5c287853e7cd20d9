# TOOL-21: `cluster status --wait` succeeded beside a node that had just hung

**Found by** a model tester of the operator's tools. During an upgrade from 7744f2b, a node hung 0.2 s before the command,
which exited with 0 after 6 s. The upgrade's next stop ended all writes. With idle shards, it also returned at once in a
cluster of this release.

**Cause.** A leader counts a silent follower as current for 2.5 s or more. Since f7203be, the command skipped a node that it
could not ask, and returned the status from before those timeouts. At cluster version 2, it asked no node.

**Fix.** At every version, the command asks each live node. One that does not answer is an obstacle until a status from
7 s after its first failure is still healthy. That tells a hung node from one behind a load balancer.

**Rejected.** Waiting whenever an endpoint cannot relay the question: a node of an earlier release never answers it.

**Test.** `TestStatusWaitNeedsLaterStatusForSilentNode`; the former check returned no error for such a node. The tester's
script passes.

**Cost.** One connection to each node for the last poll, and 7 s more if a node can be asked neither directly nor through an endpoint.
