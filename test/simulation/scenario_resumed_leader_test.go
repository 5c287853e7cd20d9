package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/storage/raftlog"
	"github.com/finchline/splitkv/test/knownbugs"
)

// snapshotLeader returns a second run of s's seed, which is in the same state if s is new.
// Its leader is a snapshot of s.leader's machine, with the memory of the process.
func (s *scenario) snapshotLeader() *scenario {
	snapshot := newScenario(s.t.(*testing.T), s.options.Seed, []scenarioOption{func(o *Options) { *o = s.options }})
	s.Equal(s.TraceHash(), snapshot.TraceHash())
	return snapshot
}

// resumeLeader replaces s.leader, which has lost power, with the leader of snapshot.
// That process proposes restore.writeCount writes before it reaches s's other nodes, and a few more from that moment.
func (s *scenario) resumeLeader(snapshot *scenario, restore leaderRestore) {
	if snapshot.Network.Isolate(snapshot.leader); restore.isReported {
		snapshot.leader.ReportRestore()
	}
	for range restore.writeCount {
		snapshot.sendOnce(snapshot.leader, NewPut(rightKey, "2"))
		snapshot.RunFor(5 * time.Millisecond)
	}
	if restore.endLeader != nil {
		restore.endLeader(snapshot.leader)
		snapshot.leader.Start()
	}
	// The snapshot's TCP connections cannot continue, and the transport reports a new one before its first message.
	pendingCount := 0
	for _, m := range s.Machines {
		if m.IsRunning() {
			pendingCount++
			m.Call(func(n *node.Node) { n.NotifyPeerConnected(s.leader.ID, true); pendingCount-- })
		}
	}
	s.RunFor(maxLinkDelay)
	s.WaitUntil("the peers know of the new connections", func() bool { return pendingCount == 0 })
	forwardPackets := func(from, to *scenario, match func(*Packet) bool) {
		from.Network.Drop(func(p *Packet) bool {
			clear(from.monitor.shards) // It sees the messages of only one run.
			if match(p) {
				message := from.Network.decodePacket(p)
				if restore.hasReleasedPeers && message.Replica != nil {
					message.Replica.EntryChecksum, message.Replica.IsConflict = nil, false
				}
				to.FindMachine(p.toID).Call(func(n *node.Node) { n.Receive(p.fromID, []*peerpb.Message{message}) })
			}
			return false
		})
	}
	firstReplyTime := s.Elapsed() + 50*time.Millisecond // The last writes reach the peers before any can tell the leader.
	forwardPackets(s, snapshot, func(p *Packet) bool { return p.To == s.leader && s.Elapsed() >= firstReplyTime })
	forwardPackets(snapshot, s, func(p *Packet) bool { return p.From == snapshot.leader })
	var advanceSnapshot func()
	advanceSnapshot = func() {
		snapshot.Scheduler.RunFor(time.Millisecond)
		s.After(time.Millisecond, advanceSnapshot)
	}
	advanceSnapshot()
	for range 8 { // A follower that accepts them can have a longer log than the forgotten one.
		snapshot.sendOnce(snapshot.leader, NewPut(rightKey, "2"))
		s.RunFor(5 * time.Millisecond)
	}
}

func (s *scenario) transferLeadershipThroughOther(target *Machine) {
	s.executeCommandThrough(s.other, &peerpb.Command{
		ShardId: s.parentID, Action: &peerpb.Command_TransferLeaderNodeId{TransferLeaderNodeId: uint64(target.ID)},
	})
	s.RunFor(time.Second)
}

// readFromEachLeader returns the values of leftKey that each voter serves as the leader.
func (s *scenario) readFromEachLeader(snapshot *scenario) (values []string) {
	for _, m := range []*Machine{s.follower, s.other, s.leader} {
		s.transferLeadershipThroughOther(m)
		if m == s.leader {
			s.NotNil(snapshot.getLeaderStatus(snapshot.leader, s.parentID))
		}
		values = append(values, string(s.executeThrough(s.other, NewGet(leftKey)).Records[0].Value))
	}
	return values
}

// leaderRestore describes how a leader acknowledges a write of "1" to leftKey, and then returns to a snapshot.
type leaderRestore struct {
	writeCount int
	// forgottenCount is the number of writes between the snapshot and the restore. It defaults to 3.
	forgottenCount int
	// isImmediate means that those writes directly follow the snapshot, and the restore follows them.
	isImmediate bool
	// isVoterDown means that s.other lacks the write, and s.follower is down during the restore.
	isVoterDown   bool
	restartsOther bool
	rebootsPeers  bool
	// endLeader, if set, ends the resumed process before it reaches a peer.
	endLeader func(*Machine)
	// isReported means that the hypervisor changes the machine's generation counter.
	isReported bool
	// cutsAllPower makes both peers lose power together with the leader.
	cutsAllPower bool
	// hidesDisconnection means that no peer sees its connection to the leader end.
	hidesDisconnection bool
	// isOtherUninformed means that s.other hears nothing between the snapshot and the restore.
	isOtherUninformed bool
	// reachesOnlyOther means that s.other leads at the restore, and s.follower is down.
	reachesOnlyOther bool
	// isOneWay means that the leader gets no message from s.other between the snapshot and the restore.
	isOneWay bool
	// hasReleasedPeers means that the peers neither send nor get checksums, like nodes of 7502f6a.
	hasReleasedPeers bool
	// truncatesPeers means that the peers elect no leader, and restart with empty logs.
	truncatesPeers bool
}

func (r leaderRestore) listOptions() (options []scenarioOption) {
	if r.truncatesPeers {
		options = append(options, withLogHoldBytes(2<<10))
	}
	if r.hasReleasedPeers {
		options = append(options, func(o *Options) { o.InitialVersion = ids.ClusterVersion2 })
	}
	return options
}

// freeParentSegments reboots m, which logs a few records each time, until no segment holds an entry of the parent.
func (s *scenario) freeParentSegments(m *Machine) {
	s.waitForSuccess("the log knows only the ID of its last entry", func() error {
		reboot(m)
		m.Start()
		s.RunFor(2 * time.Second)
		log := s.openLogCopy(m).Group(ids.ShardID(s.parentID))
		if _, err := log.GetEntryChecksum(log.LastEntry()); err == nil {
			return fmt.Errorf("the log has the checksum of entry %v", log.LastEntry())
		}
		return nil
	})
	m.Kill()
	m.Start()
}

// restoreLeader returns the result of readFromEachLeader.
func (s *scenario) restoreLeader(restore leaderRestore) []string {
	snapshot := s.snapshotLeader()
	if restore.isOneWay {
		s.Network.Block(s.other, s.leader)
	}
	if restore.isOtherUninformed {
		s.Network.Isolate(s.other)
	}
	if !restore.cutsAllPower && !restore.isImmediate { // A periodic save would record a later round.
		s.RunFor(time.Second)
	}
	if restore.isVoterDown {
		s.Network.Isolate(s.other)
	}
	s.executeThrough(s.leader, NewPut(leftKey, "1"))
	for count := 1; count < cmp.Or(restore.forgottenCount, 3); count++ {
		s.executeThrough(s.leader, NewPut(rightKey, "1"))
	}
	if restore.truncatesPeers { // They learn of the last commit.
		s.RunFor(time.Second)
	}
	if s.leader.LosePower(false); restore.isVoterDown {
		s.follower.Kill()
	}
	s.Network.Heal()
	if !restore.hidesDisconnection {
		s.Network.breakConnections(s.leader)
	}
	rebootPeers := func() {
		for _, m := range []*Machine{s.follower, s.other} {
			m.LosePower(false)
			m.Start()
		}
		s.RunFor(5 * time.Second)
	}
	if restore.cutsAllPower {
		rebootPeers()
	}
	if restore.truncatesPeers {
		s.Network.Isolate(s.other)
		s.freeParentSegments(s.follower)
		s.freeParentSegments(s.other)
	}
	if restore.restartsOther {
		s.other.Kill()
		s.other.Start()
	}
	if !restore.isImmediate {
		s.RunFor(5 * time.Second)
	}
	if restore.rebootsPeers {
		rebootPeers()
	}
	if restore.reachesOnlyOther {
		s.transferLeadershipThroughOther(s.other)
		s.follower.Kill()
	}
	s.resumeLeader(snapshot, restore)
	s.RunFor(5 * time.Second)
	s.Network.Heal()
	s.follower.Start()
	s.RunFor(5 * time.Second)
	return s.readFromEachLeader(snapshot)
}

func TestResumedLeaderDiscardsItsUncommittedEntries(t *testing.T) {
	t.Parallel()
	for name, restore := range map[string]leaderRestore{
		"below the recorded position": {},
		"past the recorded position":  {writeCount: 60},
		"past it, with a voter down":  {writeCount: 60, isVoterDown: true},
		"follower is in its term":     {isVoterDown: true},
		"that follower has restarted": {isVoterDown: true, restartsOther: true},
		"both peers have rebooted":    {writeCount: 6, rebootsPeers: true},

		"leader restarts":                           {writeCount: 60, endLeader: (*Machine).Kill},
		"leader restarts with a shorter log":        {writeCount: 1, endLeader: (*Machine).Kill},
		"leader restarts with a voter down":         {writeCount: 60, endLeader: (*Machine).Kill, isVoterDown: true},
		"leader reboots":                            {writeCount: 60, endLeader: reboot},
		"leader reboots with a voter down":          {writeCount: 60, endLeader: reboot, isVoterDown: true},
		"leader reboots beside an uninformed peer":  {writeCount: 60, endLeader: reboot, isVoterDown: true, isOtherUninformed: true},
		"peers lose power before their save":        {writeCount: 60, cutsAllPower: true},
		"peer sees no disconnection":                {isVoterDown: true, hidesDisconnection: true, forgottenCount: 1},
		"messages passed one way":                   {isVoterDown: true, isOneWay: true, forgottenCount: 1},
		"followers have only the forgotten entry":   {writeCount: 60, forgottenCount: 1, isImmediate: true, hidesDisconnection: true},
		"first peer has only the forgotten entries": {writeCount: 60, isOtherUninformed: true, reachesOnlyOther: true},
		"only the hypervisor has evidence":          {isVoterDown: true, isOtherUninformed: true, isReported: true},

		"peers have truncated the forgotten entries": {writeCount: 60, endLeader: reboot, truncatesPeers: true},

		"released peers":                               {hasReleasedPeers: true, writeCount: 60},
		"released peers, a voter down":                 {hasReleasedPeers: true, writeCount: 60, isVoterDown: true},
		"released peers, restart":                      {hasReleasedPeers: true, writeCount: 60, endLeader: (*Machine).Kill},
		"released peers, restart, a voter down":        {hasReleasedPeers: true, writeCount: 60, endLeader: (*Machine).Kill, isVoterDown: true},
		"released peers, reboot":                       {hasReleasedPeers: true, writeCount: 60, endLeader: reboot},
		"released peer has only the forgotten entries": {hasReleasedPeers: true, writeCount: 60, isOtherUninformed: true, reachesOnlyOther: true},
	} {
		for seed := *firstSeed; seed < *firstSeed+*scenarioSeedCount; seed++ {
			runParallel(t, fmt.Sprint(name, "/seed=", seed), func(t *testing.T) {
				s := newScenario(t, seed, restore.listOptions())
				s.Equal([]string{"1", "1", "1"}, s.restoreLeader(restore))
			})
		}
	}
}

// Only a leader of 7502f6a tells anything of its entries' data, and here the resumed node's longer log wins the election.
func TestKnownBugResumedLeaderBesideReleasedPeersWithoutProof(t *testing.T) {
	t.Parallel()
	restore := leaderRestore{hasReleasedPeers: true, writeCount: 60, cutsAllPower: true}
	values := newScenario(t, *firstSeed, restore.listOptions()).restoreLeader(restore)
	knownbugs.ExpectFailure(t, "LIMIT-3", slices.Contains(values, "0"), fmt.Sprint("the leaders read ", values))
}

// The resumed leader and the voter that has not heard from it since are in the same state as after a mere suspension.
func TestKnownBugUnreportedRestoreBesideUninformedVoter(t *testing.T) {
	t.Parallel()
	s := newScenario(t, *firstSeed, nil)
	snapshot := s.snapshotLeader()
	s.Network.Isolate(s.other)
	s.executeThrough(s.leader, NewPut(leftKey, "1"))
	s.leader.LosePower(false)
	s.follower.Kill()
	s.Network.Heal()
	s.resumeLeader(snapshot, leaderRestore{})
	s.RunFor(5 * time.Second)
	read := snapshot.sendOnce(snapshot.leader, NewGet(leftKey))
	s.RunFor(time.Second)
	records := read.Response.GetRecords()
	knownbugs.ExpectFailure(t, "LOSS-86", len(records) == 1 && string(records[0].Value) == "0", fmt.Sprint("the resumed node answered ", read.Response))
}

func TestReplicaKnowsChecksumOfItsSnapshotsEntry(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.other.Kill()
		s.fillSegments(200 << 10)
		s.True(s.restartAndCatchUp(s.other))
		preVotes := s.Network.Drop(func(p *Packet) bool {
			message := p.Message.Replica
			return p.From == s.other && message.GetShardId() == s.parentID && message.GetRaft().GetType() == int32(raftpb.MsgPreVote)
		})
		s.Network.Isolate(s.other)
		s.WaitUntil("the replica campaigns", func() bool { return len(preVotes.Packets) > 0 })
		preVotes.Release()

		var expected uint32
		for _, p := range s.packets {
			if entries := p.Message.Replica.GetRaft().GetEntries(); p.Message.Replica.ShardId == s.parentID && p.To == s.follower && len(entries) > 0 {
				expected = raftlog.ComputeEntryChecksum(entries[len(entries)-1].Data)
			}
		}
		s.NotZero(expected)
		s.Zero(s.openLogCopy(s.other).Group(ids.ShardID(s.parentID)).BytesAfter(0), "no entry follows the snapshot")
		s.Equal(expected, preVotes.Packets[0].Message.Replica.EntryChecksum.Checksum)
	}, withLogHoldBytes(2<<10))
}

// reportConflict answers an append as a replica does that holds other data for its last entry.
func (s *scenario) reportConflict(p *Packet) {
	sent := p.Message.Replica
	entry := sent.Raft.Entries[len(sent.Raft.Entries)-1]
	p.From.Call(func(n *node.Node) {
		n.Receive(p.toID, []*peerpb.Message{{DiskEpoch: p.Message.ReceiverDiskEpoch, BootId: p.Message.ReceiverBootId, Round: p.Message.ReceiverRound, Replica: &peerpb.ReplicaMessage{
			ShardId: sent.ShardId, FromReplicaId: sent.ToReplicaId, ToReplicaId: sent.FromReplicaId,
			EntryChecksum: &peerpb.EntryChecksum{Term: entry.Term, Index: entry.Index}, IsConflict: true,
		}}})
	})
}

// An intact leader may discard proposals that no peer can confirm, or recover because a peer's record of its epoch is too high.
func TestDiscardedProposalsOfIntactNodesLoseNoWrite(t *testing.T) {
	t.Parallel()
	for _, version := range []ids.ClusterVersion{ids.ClusterVersion2, ids.MaxClusterVersion} {
		t.Run(fmt.Sprint("version=", version), func(t *testing.T) { accuseIntactNodes(t, version) })
	}
}

func accuseIntactNodes(t *testing.T, version ids.ClusterVersion) {
	runScenarios(t, nameVariants("leader", "every node", "leader at a cutover"), func(s *scenario, variant string) {
		s.StartWorkload()
		for index := range uint64(4) {
			s.RunFor(3 * time.Second)
			s.put(leftKey, "1")
			if variant == "leader at a cutover" && index == 0 {
				split, release := s.prepareSplit()
				release()
				s.waitForChildren(split)
				s.put(leftKey, "1")
			}
			leader := s.FindLeader(leftKey)
			appends := s.Network.Hold(func(p *Packet) bool { return p.From == leader && len(p.Message.Replica.GetRaft().GetEntries()) > 0 })
			for keyIndex := range 20 { // Concurrent writes in one partition make the linearizability check exponential.
				s.sendOnce(leader, NewPut(fmt.Sprintf("p03-%d#key", keyIndex), fmt.Sprint(index)))
				s.RunFor(100 * time.Microsecond)
			}
			s.WaitUntil("the leader proposes", func() bool { return len(appends.Packets) > 0 })
			if version.Allows(ids.FeatureEntryChecksums) { // Otherwise the newer epoch makes it discard.
				s.reportConflict(appends.Packets[len(appends.Packets)-1])
			}
			appends.Release()
			for _, m := range s.Machines {
				if m == leader || variant == "every node" {
					m.Call(func(n *node.Node) { n.Receive(m.ID%3+1, []*peerpb.Message{{NewerDiskEpoch: (index + 1) << 40}}) })
				}
			}
		}
		s.RunFor(time.Second)
	}, func(o *Options) { o.InitialVersion = version })
}
