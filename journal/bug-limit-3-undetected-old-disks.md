# LIMIT-3: three old disks go undetected (open)

**Found by** the model that listed the promises: docs/guarantees.md assumes that they do not happen.

**How it shows.** In each simulation below, a read misses an acknowledged write.

## A virtual machine restored with its memory: no fix is possible

`TestKnownBugMachineRestoredWithItsMemoryLosesWrite` restores the disk and the detector; the process starts anew.

Voter C is cut off. In one run, leader A and voter B commit a write, A fails, and B returns to a snapshot from before
the write. In another, there is no write, B is only suspended for the same time, and A fails. When C reconnects, B and
C have the same memory, disks, clocks and messages in both runs. In the second they must serve, as a majority of intact
voters. So they serve in the first too. Only evidence from outside the machines could separate the runs, such as a
hypervisor's generation ID, or else acknowledging on all three voters, which tolerates no failure.

## A one-node copy without `--join`: no fix is possible

`TestKnownBugOneNodeCopyWithoutJoinAddressServesAlone`.

The copy's disk, flags and machine name no other node, and no message reaches it. That is exactly the state of a
one-node cluster that restarts, which must serve. Only giving up unattended restarts of such clusters would exclude it.

## An old copy beside replicas that never heard from the newer one: fixed

**How it showed.** On real processes, node 2 moved to another machine. While it was stopped, node 4 replaced node 3.
Nodes 1 and 2 acknowledged a hold and failed. Node 2's original directory then elected node 4, and the seat was held twice.
The simulation lost a write among five voters too, with no move: one voter refused the old copy, but voted for a
candidate that counted it.

**Cause.** A node learned a peer's disk epoch only from that peer.

**Fix.** These messages carry the highest epochs that their sender knows for the shard's members:

- votes, pre-votes, their requests, recovery replies and snapshot offers;
- appends with a change of members, also for the members that the change lists;
- every message of a replica whose shard is moving or has more than three members.

The receiver appends a raised epoch to its log before it handles the message. If it leads or campaigns, and may hold a
response of the older copy in an incomplete majority, it first returns to follower.

**Safety.** The newer copy acknowledges nothing until a set R of voters has stored its epoch: a majority of some
descriptor G, or all of G's other voters.

1. A majority of G, or of a configuration next to G, that includes the old copy also includes a member of R. If that
   member leads, campaigns, or is asked by the old copy, it refuses it. Otherwise its response tells the leader or
   candidate, which discards the old copy's.
2. A change of members after G commits with such a majority. So its leader knows the epoch before it proposes the next.
3. A node gets a later descriptor only in an entry or a snapshot, from a node that has it. By induction the sender knows
   the epoch, and the message carries it. A child has its parent's members, and the epochs belong to the node.

Earlier releases ignore the field and send none, so the argument holds only for moves and elections among upgraded nodes.

**Rejected, by reasoning.** Sending the epochs only to a new learner misses a copy that starts between the snapshot and
the promotion. Making recovery wait for learners would let a failed learner stop a shard after a power loss.

**Tests.** `TestOldCopyDoesNotElectReplicaThatNeverHeardFromNewerCopy`, `TestOldCopyElectsNoLeaderAmongFiveVoters` and
`TestDeposedLeaderDiscardsAcknowledgementOfOldCopy` fail without the fix.

**Cost.** About 13 bytes for each member on those messages. A leader of more than three voters, which includes joint consensus,
steps down if it hears of a voter's reboot from a third node first.
