# LIMIT-3: three old disks went undetected (partly fixed)

**Found by** the model that listed the promises: docs/guarantees.md assumed that they do not happen. A second model then
held a seat twice in each way, on real processes.

## A machine restored with its memory: fixed where a peer has evidence

**How it showed.** Node 2's directory and its file in `/dev/shm` returned to a snapshot. Node 3 had missed only the last
hold, and had heard from node 2 long after the snapshot. The two elected a leader.

**Cause.** The restored detector confirms the restored disk, so the epoch stays, and peers compared only epochs.

**Fix.** Within an epoch, a log's synced position never falls. Each message with an epoch now carries it, and peers keep the highest.

| The restored machine | Evidence | Result |
|---|---|---|
| starts a new process | its start position is below one that another process announced | the peer raises its record of the epoch by one, so it refuses the node and relays that |
| resumes its process | a peer's message echoes a position that the log has not reached | the node drops the message and recovers |

A node announces only positions that its detector holds, and starts a new epoch if its log is behind the detector. So
neither check can accuse an intact disk, however messages are delayed.

**Tests.** `TestPeerRefusesMachineRestoredFromBeforeItsLastMessage`, `TestOnlyOverlappingProcessesProveRestore`, and
`TestResumedProcessLearnsOfItsRestoreFromPeer`, which imitates the resumed process. No real virtual machine was restored.

**Cost.** About 30 bytes on each replica message and ping. A node saves the positions in its identity when it stops, and
after a peer has logged 16 records: at most once a second and 32 KiB/s, and not on a full disk.

### What remains

`TestKnownBugMachineRestoredWithItsMemoryLosesWrite`: the rest of the majority has not heard from the node since the snapshot.
**No fix is possible.** Voter C is cut off from before the snapshot. In one run, leader A and voter B commit a write, A
fails, and B returns to the snapshot. In another, there is no write, B is only suspended for the same time, and A fails.
When C reconnects, B and C have the same memory, disks, clocks and messages in both runs. In the second they must serve,
as a majority of intact voters. So they serve in the first too. That A may soon return changes nothing, because no wait
for it has a bound. Only evidence from outside the machines could separate the runs, such as a hypervisor's generation
ID, or else acknowledging on all three voters, which tolerates no failure.

This proof does not cover [a resumed leader](bug-limit-3-resumed-leader.md), or the next case.

### A peer that crashes before it saves the position: fixed

**How it showed.** In the simulation, C was killed with a position that only its memory held. Its next process elected the restored machine.

**Fix.** C stores each position beside its rollback detector, in shared memory, before it handles the message. That needs no sync.

**Safety.** If C's next process finds that the detector confirms its disk, it has every position. Otherwise, as after a reboot, its
replicas recover: each waits for a leader's majority or for A, and then refuses a log that lacks the write. A position that cannot be
stored, or a kill inside an update of several words, invalidates the detector. The positions are those that C would have held had it kept
running, so they accuse no intact disk.

**What failed.** At first C also adopted the positions of a detector that did not confirm its disk. A node that had rejoined under a new ID
then echoed its predecessor's rounds, and made an intact peer recover (`TestWipedNodeDoesNotVoteAndRejoinsUnderNewID`).
The file was also created only at the first message. A model tester filled `/dev/shm` at that moment, so the next clean restart counted as a reboot.
Its first page is now allocated with the detector.

**Tests.** `TestCrashedPeerDoesNotElectRestoredMachine`: the kill fails on 5 of 5 seeds without the fix, and the power loss was already safe.
`TestPeerPositionsSurviveProcessButNotReboot` and `TestDetectorThatLacksPeerPositionConfirmsNoDisk` cover the file.

**Cost.** A second file in `/dev/shm`, of 4 KiB for up to 85 peers, and one more lock for each received message. The time was not measured.

## A one-node copy without `--join`: fixed where a member can reach it

**How it showed.** A cluster grew from one node to three. Node 1 rebooted, started on a copy from when it was alone, and
acknowledged a second hold before its running peers had redialed. In the simulation, a copy whose replicas had
moved to other nodes was never contacted, and kept serving.

**Fix.**

- A recovering sole voter that knows no other node waits until 3 s after the start for one to reach it.
- The system shard's leader pings the registered node with the lowest ID each second. IDs only grow, so no other can have been alone.
- A running sole voter recovers when it hears from a node that its registry lacks.

**Test.** `TestMembersReachOneNodeCopyWithoutJoinAddress`.

**Cost.** A cluster of one node serves 3 s later after a reboot. One more ping a second in the whole cluster.

### What remains

`TestKnownBugOneNodeCopyWithoutJoinAddressServesAlone`: no member reaches the copy before it serves. **No fix is
possible.** Its disk, flags and machine name no other node, and it has no message. That is exactly the state of a one-node
cluster that restarts, which must serve: at once after a process restart, and after some bounded wait otherwise. A
partition can outlast any such wait. Only giving up unattended restarts of such clusters would exclude it.

That test passed for a while by accident. The simulation delivered packets that were in flight before the partition to the
copy's new process, so a member did reach it. The test now starts the copy after they have arrived.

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
`TestKnownBugReplicaAddedByEarlierReleaseAcceptsOldCopy` shows the rest. **No complete fix is possible.** The other two voters may return to 729ebc2
after the copy has stopped. The added replica then hears only from nodes that send it no epoch, whether or not a newer copy has
run, and without a newer copy the two must serve. Recovering at each start beside 729ebc2 would cover only a
copy that has seen that release, and would make such a restart wait for a third voter. It was not tried.

The recovery reply of a damaged or pending replica carried no epochs at first. A restored node that recovered from it accepted
an old copy (`TestRecoveryReplyOfDamagedReplicaRelaysEpochs`). It now carries them.

**Rejected, by reasoning.** Sending the epochs only to a new learner misses a copy that starts between the snapshot and
the promotion. Making recovery wait for learners would let a failed learner stop a shard after a power loss.

**Tests.** `TestOldCopyDoesNotElectReplicaThatNeverHeardFromNewerCopy`, `TestOldCopyElectsNoLeaderAmongFiveVoters` and
`TestDeposedLeaderDiscardsAcknowledgementOfOldCopy` fail without the fix.

**Cost.** About 13 bytes for each member on those messages. A leader of more than three voters, which includes joint consensus,
steps down if it hears of a voter's reboot from a third node first.
