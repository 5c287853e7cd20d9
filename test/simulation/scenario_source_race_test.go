package simulation

import (
	"testing"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
)

// startStalledMove replaces a voter with s.spare, from a source that stays live but gets none of its pulls.
func (s *scenario) startStalledMove(replaced, source *Machine) {
	pulls := s.Network.Hold(func(p *Packet) bool { return p.To == source && p.Message.Snapshot.GetPull() != nil })
	command := s.newMove(s.parentID, replaced, s.spare)
	command.GetMove().SourceNodeId = uint64(source.ID)
	s.executeCommandThrough(s.leader, command)
	s.WaitUntil("the learner pulls a chunk", func() bool { return len(pulls.Packets) > 0 })
}

func TestOtherVoterTakesOverFromSlowSource(t *testing.T) {
	runScenarios(t, nameVariants("leader", "follower"), func(s *scenario, slowRole string) {
		slow, fast := s.leader, s.follower
		if slowRole == "follower" {
			slow, fast = fast, slow
		}
		s.StartWorkload()
		offers, start := s.recordOffers(), s.Elapsed()
		s.startStalledMove(s.other, slow)
		s.waitForVoters(s.leader, s.follower, s.spare)
		s.Less(s.Elapsed()-start, 4*time.Second)
		s.ElementsMatch([]ids.NodeID{slow.ID, fast.ID}, listSenders(offers))
		s.RunFor(time.Second)
		s.Len(s.listStores(s.spare, s.parentID), 1, "the slow snapshot is deleted")
	}, withNodeCount(4), withUniformDisks)
}

// The log is short, so the learner needs a third snapshot unless the new leader keeps it for the second.
func TestNewLeaderAdoptsTheSnapshotOfAChallenger(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		s.RunFor(10 * time.Second)
		offers := s.recordOffers()
		s.startStalledMove(s.other, s.follower)
		s.WaitUntil("the slow source has lost", func() bool { return len(offers) == 2 && len(s.listStores(s.spare, s.parentID)) == 2 })
		s.WaitUntil("the slow snapshot is cancelled", func() bool { return len(s.listStores(s.spare, s.parentID)) == 1 })
		s.False(s.FindRoute(splitKey).Shard.FindReplicaOnNode(s.spare.ID).IsVoter(), "the second snapshot must still run")
		s.transferLeader(s.parentID, s.follower)
		s.waitForVoters(s.leader, s.follower, s.spare)
		s.ElementsMatch([]ids.NodeID{s.follower.ID, s.leader.ID}, listSenders(offers))
	}, withNodeCount(4), withSlowSnapshots, withShortLog, withUniformDisks)
}

func TestRecoveringVoterSeedsNoLearner(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		replies := s.Network.Hold(func(p *Packet) bool { return p.To == s.follower && p.Message.Replica.GetRecoveryReply() != nil })
		s.follower.ReportRestore()
		s.WaitUntil("the follower recovers", func() bool { return len(replies.Packets) > 0 })
		offers, command := s.recordOffers(), s.newMove(s.parentID, s.other, s.spare)
		command.GetMove().SourceNodeId = uint64(s.follower.ID)
		s.executeCommandThrough(s.leader, command)
		s.WaitUntil("a voter sends a snapshot", func() bool { return len(offers) > 0 })
		replies.Release()
		s.Equal([]ids.NodeID{s.leader.ID}, listSenders(offers))
		s.waitForVoters(s.leader, s.follower, s.spare)
	}, withNodeCount(4))
}

func TestRepairEndsBeforeASlowMoveOfItsShard(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		pulls := s.Network.Hold(func(p *Packet) bool { return p.From == s.spare && p.Message.Snapshot.GetPull() != nil })
		s.executeCommandThrough(s.leader, s.newMove(s.parentID, s.follower, s.spare))
		s.other.Kill()
		s.SetAutomation(true)
		s.WaitUntil("the dead voter is replaced", func() bool { return s.FindRoute(splitKey).Shard.FindReplicaOnNode(s.other.ID) == nil })
		learner := s.FindRoute(splitKey).Shard.FindReplicaOnNode(s.spare.ID)
		s.True(learner != nil && !learner.IsVoter(), "the slow move is still running")
		pulls.Release()
	}, withNodeCount(5))
}

// The leader truncates its log up to the snapshot, and so past the entry that added the learner, at which Raft still probes.
func TestLearnerContinuesFromALateSnapshot(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		s.RunFor(10 * time.Second)
		offers := s.recordOffers()
		s.startStalledMove(s.other, s.leader)
		s.waitForVoters(s.leader, s.follower, s.spare)
		s.ElementsMatch([]ids.NodeID{s.follower.ID, s.leader.ID}, listSenders(offers))
	}, withNodeCount(4), withSlowSnapshots, withShortLog, withUniformDisks)
}
