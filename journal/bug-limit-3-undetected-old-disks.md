# LIMIT-3: three old disks went undetected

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

### The hypervisor reports the restore: fixed

Peers can [lack all evidence](#what-no-node-can-detect), so it must come from outside the machines.

| Source | Verdict |
|---|---|
| VMGenID | Linux's driver only reseeds the kernel's generator, and exposes no ID. Its `NEW_VMGENID` uevent was added by kernel commit ad6bcdad2b67 and reverted by 3aadf100f93d. Either that or the line in the kernel's log arrives after the process has resumed |
| A jump of the wall clock | Some hypervisors restore the clock too, and NTP corrects it later |
| `disruption_marker` of `/dev/vmclock0` | Also changes at each live migration |
| `vm_generation_counter` of `/dev/vmclock0` | Built. The hypervisor changes it before the processors resume, and a process can map it |

The layout is that of `include/uapi/linux/vmclock-abi.h`: the counter is at offset 104, and flag `1<<8` says that it exists.

The node loads the counter after it has built each message, before each batch of requests, and once a second. If it has changed, the process
executes itself again. The counter is part of the detector's stamp, so that start, or a later one if no process was running, counts as a reboot.

Recovering within the process was rejected by reasoning. Its gateway and leaders still hold the requests of the snapshot's moment, and would execute
a write without an ID a second time. Exiting would stop a node that has no supervisor at every suspension to a snapshot, which changes the counter too.

A message that had passed the check at the snapshot may still be queued, and may have been sent since. On its old connection, TCP discards the repeated bytes.
A new connection is used only after another check.

**Cost.** One load from memory, which took 1.4 ns on a mapped file. The device's own page was not measured.

**Tests.** `TestReportedRestoreCountsAsReboot`, `TestProcessSendsAndAnswersNothingAfterReportedRestore`, `TestReportedRestoresUnderLoadLoseNoWrite`, and
`TestNodesRestartAndRecoverWhenGenerationCounterChanges`, in which real processes map a file. No real virtual machine was restored.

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

At first only a start after a reboot waited. A copy on its original machine, whose detector still confirmed it, served at once although
the members were about to reach it. Now every start waits, except that of the process that founds the cluster.

**Cost.** A cluster of one node serves 3 s later after a restart. One more ping a second in the whole cluster.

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

Releases before 7502f6a send no such epochs, which no upgraded node could make up for. They are now refused.

The recovery reply of a damaged or pending replica carried no epochs at first. A restored node that recovered from it accepted
an old copy (`TestRecoveryReplyOfDamagedReplicaRelaysEpochs`). It now carries them.

**Rejected, by reasoning.** Sending the epochs only to a new learner misses a copy that starts between the snapshot and
the promotion. Making recovery wait for learners would let a failed learner stop a shard after a power loss.

**Tests.** `TestOldCopyDoesNotElectReplicaThatNeverHeardFromNewerCopy`, `TestOldCopyElectsNoLeaderAmongFiveVoters` and
`TestDeposedLeaderDiscardsAcknowledgementOfOldCopy` fail without the fix.

**Cost.** About 13 bytes for each member on those messages. A leader of more than three voters, which includes joint consensus,
steps down if it hears of a voter's reboot from a third node first.

## What no node can detect

Each proof gives two runs in which the nodes that must decide have the same memory, disks, clocks and messages. In one they must serve, so they serve in the other.

**A machine restored with its memory, unreported, beside a voter that has not heard from it since.** Voter C is cut off from before the snapshot. In one run, A and B
commit a write, A fails, and B returns to the snapshot. In the other there is no write, B is only suspended for the same time, and A fails. B and C are then a majority of intact
voters. It does not matter whether B was the leader. That A may soon return changes nothing, because no wait for it has a bound. Only acknowledging on all three voters would exclude
it, which tolerates no failure.

The same holds if C did hear from B, but B got no reply, and the resumed B sends as many messages again before it reaches C. Pings of a restored clock can be the same bytes, and
then C holds what it would from an intact B. Rounds count those messages, and do not compare their timestamps. A restart of B loses the count within its last round.

**A one-node copy that no member reaches.** Its disk, flags and machine name no other node, and it has no message. That is the state of a one-node cluster that restarts,
which must serve after some bounded wait. A partition, or a change of address, outlasts any such wait. Only giving up unattended restarts of such clusters would exclude it.

**The rule** in docs/guarantees.md removes one premise of each. A boot, or a reported restore, makes the replicas recover, which needs A or a leader's majority. Another member in `--join`
makes a sole voter wait for that member's answer.
