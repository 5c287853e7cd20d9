# HANG-32: a sole voter waited for a removed node, at every restart

**Found by** the model tester `elections`: `elections/sole-voter-waits-for-removed-node.sh`.

**Symptom.** A node joined a frozen cluster of one node, and was removed. The first then served nothing after any restart, until `confirm-disk`.

**Cause.** The stored peer epochs and the rollback detector still named the removed node.

**Fix.** `ListOtherNodes` omits the nodes that the stored registry marks as removed.

**Why it may vote.** A removal is final, so a node that a copy knows as removed has received no replica since. The detector named only its latest peer, so a removed node could have hidden one that joined after the copy. It now names the highest ID, which such a copy lacks.

**Tests.** `TestSoleVoterAwaitsNoRemovedNode` fails without the fix. It also requires that a copy from after the removal waits once the cluster has grown.

**Cost.** None. A removed node's address in `--join` is still awaited.
