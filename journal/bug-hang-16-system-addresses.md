# HANG-16: the system shard elected no leader after its nodes changed addresses

**Found by** the model tester of `membership/`, with `membership/system-voters-change-addresses.sh`.

**How it showed.** The three members restarted at new addresses. Each reached the other three nodes, but no other member.

**Cause.** Only the registry passed addresses on, and it needs the system shard's leader.

**Fix.** The reply to a search for the leader carries the members' addresses. A node that is cut off takes one for a member
that has been silent for 4 s, and tries it for as long. Two members must also ask the same third node. So a node that is cut
off asks the nodes at its join addresses, and a member asks all nodes in turn, which works even if no join address is valid
any more. A wrong address is harmless, because each connection verifies the cluster and the node ID.

**Test.** `TestSystemMembersFindEachOtherAtNewAddresses`.

**Cost.** In an outage of the system shard, each member contacts one more node each second, and each node without a relay
one join address. Earlier releases ignore the new field, and send none.
