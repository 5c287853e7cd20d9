package simulation

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

func (s *scenario) waitForRecovery(m *Machine, shardID uint64) {
	s.RunFor(20 * time.Millisecond) // a replica publishes its state in its first task
	s.WaitUntil(m.Name+" ends its recovery", func() bool { return s.findUnavailableReason(m, shardID) == "" })
}

func TestRestoredDiskDoesNotVoteAwayAcknowledgedWrite(t *testing.T) {
	runScenarios(t, map[string]bool{"detector disagrees": false, "detector is lost": true}, func(s *scenario, isRebooted bool) {
		backup := s.follower.Disk.Clone()
		s.Network.Isolate(s.other)
		s.executeOnce(s.leader, NewPut(leftKey, "1"))
		s.leader.Kill()
		if isRebooted {
			reboot(s.follower)
		}
		s.follower.RestoreDisk(backup)
		s.Network.Heal()
		s.follower.Start()

		// Neither running replica has the write.
		read := s.NewClient().Submit(NewGet(leftKey))
		s.requireUndecided(read, 5*time.Second)
		s.NotNil(s.findPacket(matchShards(s.parentID).ofType(raftpb.MsgPreVote).from(s.other).to(s.follower)))
		// A restart with a matching rollback detector does not end the recovery.
		s.follower.Kill()
		s.follower.Start()
		s.requireUndecided(read, 5*time.Second)

		s.leader.Start()
		s.Equal("1", string(s.waitForResponse(read).Records[0].Value))
	})
}

func TestRestoredDiskDoesNotVoteTwiceInOneTerm(t *testing.T) {
	runScenario(t, func(s *scenario) {
		backup := s.follower.Disk.Clone()
		s.Network.Drop(matchShards(s.parentID).ofType(raftpb.MsgVote).to(s.leader))
		// An acknowledgement that follower then lost would make the leader start another term.
		appends := s.Network.Drop(matchShards(s.parentID).ofType(raftpb.MsgApp).to(s.follower))
		s.forgetPackets()
		s.transferLeader(s.parentID, s.other)
		request := s.findPacket(matchShards(s.parentID).ofType(raftpb.MsgVote).to(s.follower)).Message.Replica.Raft.CloneVT()
		s.follower.RestoreDisk(backup)
		appends.Release()
		s.follower.Start()
		s.waitForRecovery(s.follower, s.parentID)
		s.Equal(request.Term, s.FindRoute(splitKey).Term)

		// The vote is forgotten, and after this restart so is the leader.
		s.Network.Isolate(s.follower)
		s.RunFor(200 * time.Millisecond)
		s.follower.Kill()
		s.follower.Start()
		s.Zero(s.openLogCopy(s.follower).Group(ids.ShardID(s.parentID)).HardState().Vote)
		grants := matchShards(s.parentID).ofType(raftpb.MsgVoteResp).and(isGranted).from(s.follower).to(s.leader)
		request.LogTerm, request.Index = request.Term, request.Index+100
		s.injectMessage(s.leader, s.follower, s.parentID, request)
		s.RunFor(200 * time.Millisecond)
		s.Nil(s.findPacket(grants))

		next := request.CloneVT()
		next.Term++
		s.injectMessage(s.leader, s.follower, s.parentID, next)
		s.Equal(next.Term, s.waitForPacket("follower votes in the next term", grants).Message.Replica.Raft.Term)
	})
}

func TestRestartedProcessVotesAtOnce(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.leader.Kill()
		s.follower.Kill()
		s.follower.Start()
		start := s.Elapsed()
		s.put(leftKey, "1")
		s.Less(s.Elapsed()-start, 3*time.Second)
		s.Nil(s.findPacket(func(p *Packet) bool { return p.Message.Replica.RecoveryQuery != nil }))
	})
}

func TestChildrenOfRestoredDiskInheritRecovery(t *testing.T) {
	runScenario(t, func(s *scenario) {
		backup := s.follower.Disk.Clone()
		s.Network.Isolate(s.other)
		split := s.completeSplit()
		s.executeThrough(s.leader, NewPut(rightKey, "1"))
		s.follower.RestoreDisk(backup)

		// follower and other cut over from the parent's log, and hear nothing of the children from leader.
		s.keepParent()
		leaderMessages := s.Network.Drop(matchChildren(split).from(s.leader))
		s.Network.Drop(func(p *Packet) bool { return p.To == s.leader && p.Message.Forward != nil })
		s.Network.Heal()
		s.follower.Start()
		s.requireVerified(s.follower, split)
		s.requireVerified(s.other, split)
		s.waitForRecovery(s.follower, s.parentID)

		client := s.NewClient()
		client.Gateway = s.other
		s.requireUndecided(client.Submit(NewGet(rightKey)), 5*time.Second)
		s.NotEmpty(s.findUnavailableReason(s.follower, split.LeftId))
		s.NotEmpty(s.findUnavailableReason(s.follower, split.RightId))
		leaderMessages.Release()
		s.waitForRecovery(s.follower, split.RightId)
	})
}

func TestStaleMatchIndexDoesNotCrashRestoredFollower(t *testing.T) {
	// No replica takes a heartbeat's commit index while its log ends in another term, so only the second variant needs the recovery.
	runScenarios(t, map[string]bool{"backup at the start": false, "backup in the leader's term": true}, func(s *scenario, isTermCurrent bool) {
		if isTermCurrent {
			s.put(leftKey, "1")
			s.RunFor(time.Second)
		}
		backup := s.follower.Disk.Clone()
		s.StartWorkload()
		s.RunFor(time.Second)
		s.follower.RestoreDisk(backup)
		last := s.openLogCopy(s.follower).Group(ids.ShardID(s.parentID)).LastEntry()
		// The heartbeats arrive both before and after the replica has learned the others' logs.
		replies := s.Network.Hold(func(p *Packet) bool { return p.Message.Replica.GetRecoveryReply() != nil })
		s.forgetPackets()
		s.follower.Start()
		heartbeat := s.waitForPacket("a heartbeat is sent", matchShards(s.parentID).ofType(raftpb.MsgHeartbeat).to(s.follower))
		s.Greater(heartbeat.Message.Replica.Raft.Commit, uint64(last.Index))
		if isTermCurrent {
			s.EqualValues(last.Term, heartbeat.Message.Replica.Raft.Term)
		}
		s.RunFor(100 * time.Millisecond)
		replies.Release()
		s.Network.Deliver(heartbeat)
		s.waitForRecovery(s.follower, s.parentID)
		s.requireWritePause(maxWritePause)
	})
}

func TestClusterRecoversUnaidedFromPowerLossOfAllMachines(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		s.RunFor(time.Second)
		s.put(leftKey, "1")
		s.rebootAll()
		s.follower.Start()
		s.other.Start()
		read := s.NewClient().Submit(NewGet(leftKey))
		s.requireUndecided(read, 3*time.Second)

		s.leader.Start()
		start := s.Elapsed()
		s.Equal("1", string(s.waitForResponse(read).Records[0].Value))
		s.Less(s.Elapsed()-start, 5*time.Second)
	})
}

func TestConfirmDiskEndsWaitForVoterThatIsGone(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.put(leftKey, "1")
		s.rebootAll()
		s.leader.WipeDisk()
		s.follower.Start()
		s.other.Start()
		read := s.NewClient().Submit(NewGet(leftKey))
		s.requireUndecided(read, 10*time.Second)
		for _, m := range []*Machine{s.follower, s.other} {
			s.Contains(s.findUnavailableReason(m, s.parentID), "confirm-disk")
			m.Call(func(n *node.Node) { n.ConfirmDisk() })
		}
		s.Equal("1", string(s.waitForResponse(read).Records[0].Value))
		s.put(leftKey, "2")
	})
}

func TestRestartWithStoreAheadOfCommitIndex(t *testing.T) {
	runScenario(t, func(s *scenario) {
		// The value fills a memory table. follower syncs its entry, but not the news that it has committed.
		news := s.Network.Hold(matchShards(s.parentID).to(s.follower).and(func(p *Packet) bool { return !hasEntries(p) }))
		s.forgetPackets()
		s.executeOnce(s.leader, NewPut(leftKey, string(make([]byte, 16<<10))))
		index := s.findPacket(matchShards(s.parentID).and(hasEntries)).Message.Replica.Raft.Entries[0].Index
		s.waitForPacket("follower has synced the entry", matchShards(s.parentID).ofType(raftpb.MsgAppResp).from(s.follower))
		news.Release()
		s.crashAt(s.follower, "flush.ingest.after", (*Machine).Kill)
		s.Less(uint64(s.openLogCopy(s.follower).Group(ids.ShardID(s.parentID)).HardState().Commit), index)

		s.Network.Isolate(s.follower)
		s.follower.Start()
		s.RunFor(time.Second)
		s.Network.Heal()
		s.transferLeader(s.parentID, s.follower)
		s.Len(s.get(leftKey).Value, 16<<10)
		s.Zero(s.countSnapshots(s.follower))
	}, withUniformDisks)
}

// forgetVote makes s.other, a member of shard, a candidate that holds a vote
// which s.follower has forgotten. The leader does not hear of its term. It
// returns the function that delivers the request for lastVoter's vote.
func (s *scenario) forgetVote(shard *pb.Shard, lastVoter *Machine) (finishElection func()) {
	backup, candidateID := s.follower.Disk.Clone(), shard.FindReplicaOnNode(s.other.ID).ReplicaId
	parent := matchShards(s.parentID)
	requests := s.Network.Hold(parent.ofType(raftpb.MsgVote).from(s.other).to(lastVoter))
	s.Network.Drop(parent.from(s.other).and(func(p *Packet) bool {
		return p.To != s.follower && p.To != lastVoter || !parent.ofType(raftpb.MsgVote)(p)
	}))
	newTerm := s.Network.Drop(parent.from(s.follower).to(s.leader))
	s.forgetPackets()
	s.other.Call(func(n *node.Node) {
		n.Receive(s.other.ID, []*peerpb.Message{{DiskEpoch: getDiskEpoch(s.other), Replica: &peerpb.ReplicaMessage{
			ShardId: s.parentID, FromReplicaId: candidateID, ToReplicaId: candidateID,
			Raft: &peerpb.Raft{Type: int32(raftpb.MsgTimeoutNow)},
		}}})
	})
	s.waitForPacket("follower votes", parent.ofType(raftpb.MsgVoteResp).and(isGranted).from(s.follower))
	s.RunFor(10 * time.Millisecond)
	resume := s.other.Pause()
	s.follower.RestoreDisk(backup)
	newTerm.Release()
	s.follower.Start()
	return func() {
		requests.Release()
		resume()
	}
}

// requireCandidateLoses commits a write, and lets s.other's election continue.
// appends must drop the entries for the last voter.
func (s *scenario) requireCandidateLoses(appends *Filter, finishElection func()) {
	s.executeOnce(s.leader, NewPut(leftKey, "1"))
	s.follower.Kill() // it may vote in the candidate's term again, which is harmless but fails the monitor
	finishElection()
	s.False(s.RunUntil(func() bool { return s.getLeaderStatus(s.other, s.parentID) != nil }, 500*time.Millisecond),
		"the new leader lacks an acknowledged write")
	appends.Release()
	s.executeThrough(s.leader, NewPut(leftKey, "2"))
}

func TestForgottenVoteElectsNoLeaderAmongFiveVoters(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.addTwoVoters()
		s.RunFor(500 * time.Millisecond)
		finishElection := s.forgetVote(s.FindRoute(splitKey).Shard, s.spare)
		s.waitForRecovery(s.follower, s.parentID)
		s.requireCandidateLoses(s.Network.Drop(matchShards(s.parentID).and(hasEntries).to(s.spare)), finishElection)
	}, withNodeCount(5))
}

func TestForgottenVoteDoesNotElectRemovedVoter(t *testing.T) {
	runScenario(t, func(s *scenario) {
		// other stores the third change, which removes it, and never hears that it has committed.
		shard, changes := s.FindRoute(splitKey).Shard, map[uint64]bool{}
		s.Network.Drop(matchShards(s.parentID).from(s.leader).to(s.other).and(func(p *Packet) bool {
			isCutOff := len(changes) == 3
			for _, entry := range p.Message.Replica.GetRaft().GetEntries() {
				if raftpb.EntryType(entry.Type) == raftpb.EntryConfChangeV2 {
					changes[entry.Index] = true
				}
			}
			return isCutOff
		}))
		s.moveReplica(s.parentID, s.other, s.spare)
		s.RunFor(100 * time.Millisecond)
		appends := s.Network.Drop(matchShards(s.parentID).and(hasEntries).to(s.spare))
		finishElection := s.forgetVote(shard, s.spare)
		s.waitForRecovery(s.follower, s.parentID)
		s.requireCandidateLoses(appends, finishElection)
	}, withNodeCount(4))
}

// The follower reboots before the cutover. A fifth voter is down, so only a committed entry can end its recovery.
func TestLeaderOfFrozenParentConfirmsRecovery(t *testing.T) {
	runScenario(t, func(s *scenario) {
		fifth := s.addTwoVoters()
		s.RunFor(500 * time.Millisecond)
		fifth.Kill()
		reboot(s.follower)
		split := s.completeSplit()
		s.follower.Start()
		startTime := s.Elapsed()
		s.waitForCutover(s.follower)
		for _, child := range split.ListChildIDs() {
			s.RunFor(100 * time.Millisecond)
			s.waitForRecovery(s.follower, uint64(child))
		}
		s.Less(s.Elapsed()-startTime, 5*time.Second)
		s.Zero(s.countSnapshots(s.follower))
		s.other.Kill()
		s.put(leftKey, "needs the follower")
	}, withNodeCount(5))
}
