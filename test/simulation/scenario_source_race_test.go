package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node"
)

// startStalledMove replaces a voter with s.spare, from a source that stays live but gets none of its pulls.
func (s *scenario) startStalledMove(replaced, source *Machine) (pulls *Filter) {
	pulls = s.Network.Hold(func(p *Packet) bool { return p.To == source && p.Message.Snapshot.GetPull() != nil })
	command := s.newMove(s.parentID, replaced, s.spare)
	command.GetMove().SourceNodeId = uint64(source.ID)
	s.executeCommandThrough(s.leader, command)
	s.WaitUntil("the learner pulls a chunk", func() bool { return len(pulls.Packets) > 0 })
	return pulls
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

func TestNewLeaderAdoptsTheSnapshotOfAChallenger(t *testing.T) {
	runScenario(t, func(s *scenario) {
		for index := range 64 {
			s.put(fmt.Sprint(leftKey, index), strings.Repeat("v", 2<<10))
		}
		offers := s.recordOffers()
		s.startStalledMove(s.other, s.follower)
		s.WaitUntil("both sources send", func() bool { return len(offers) == 2 && len(s.listStores(s.spare, s.parentID)) == 2 })
		s.WaitUntil("the slow snapshot is cancelled", func() bool { return len(s.listStores(s.spare, s.parentID)) == 1 })
		s.transferLeader(s.parentID, s.follower)
		s.RunFor(2 * time.Second)
		s.Zero(s.failpointCounts[s.spare]["snapshot.install.before"], "the second snapshot must still run")
		s.waitForVoters(s.leader, s.follower, s.spare)
		s.ElementsMatch([]ids.NodeID{s.follower.ID, s.leader.ID}, listSenders(offers))
	}, withNodeCount(4), withSlowSnapshots, withUniformDisks, withNodeOptions(func(o *node.Options) { o.Storage.TableBytes = 2 << 10 }))
}

func TestRestoredSourceSeedsNoLearner(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		pulls := s.startStalledMove(s.other, s.follower)
		s.RunFor(500 * time.Millisecond)
		oldDisk := s.follower.Disk.Clone()
		s.RunFor(100 * time.Millisecond)
		replies := s.Network.Hold(func(p *Packet) bool { return p.To == s.follower && p.Message.Replica.GetRecoveryReply() != nil })
		s.follower.RestoreDisk(oldDisk)
		s.RunFor(50 * time.Millisecond)
		offers := s.Network.Hold(func(p *Packet) bool { return p.From == s.follower && p.Message.Snapshot.GetOffer() != nil })
		s.follower.Start()
		s.WaitUntil("the follower recovers", func() bool { return len(replies.Packets) > 0 })
		s.RunFor(time.Second)
		s.Empty(offers.Packets)
		replies.Release()
		offers.Release()
		pulls.Release()
		s.waitForVoters(s.leader, s.follower, s.spare)
	}, withNodeCount(4), func(o *Options) { o.InitialVersion = ids.ClusterVersion3 }) // No race may end the move first.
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
