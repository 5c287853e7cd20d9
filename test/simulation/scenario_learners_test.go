package simulation

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// replaceVoters begins to replace each of voters with a spare node, to which that voter
// sends the snapshot. It returns once all pull their first chunks, which the filter holds.
func (s *scenario) replaceVoters(voters ...*Machine) (targets []*Machine, pulls *Filter) {
	return s.replaceVotersFrom(voters, voters...)
}

// replaceVotersFrom is replaceVoters with the sender of each snapshot in sources.
func (s *scenario) replaceVotersFrom(sources []*Machine, voters ...*Machine) (targets []*Machine, pulls *Filter) {
	pulls = s.Network.Hold(func(p *Packet) bool { return p.Message.Snapshot.GetPull() != nil })
	shard := s.FindRoute(splitKey).Shard
	targets = slices.DeleteFunc(slices.Clone(s.Machines), func(m *Machine) bool { return shard.FindReplicaOnNode(m.ID) != nil })[:len(voters)]
	var targetIDs []uint64
	for _, target := range targets {
		targetIDs = append(targetIDs, uint64(target.ID))
	}
	for index, voter := range voters {
		command := s.newMove(s.parentID, voter, targets[index])
		command.GetMove().SourceNodeId, command.GetMove().ConcurrentNodeIds = uint64(sources[index].ID), targetIDs
		s.leader.SendCommand(command, func(result *peerpb.CommandResult) { s.Zero(result.Code, result.Message) })
		s.RunFor(time.Millisecond)
	}
	for _, target := range targets {
		s.WaitUntil("the learner pulls a chunk", func() bool {
			return slices.ContainsFunc(pulls.Packets, func(p *Packet) bool { return p.From == target })
		})
	}
	return targets, pulls
}

func (s *scenario) waitForVoters(expected ...*Machine) {
	s.WaitUntil("the shard has the expected voters", func() bool {
		shard := s.FindRoute(splitKey).GetShard()
		return len(shard.GetReplicas()) == len(expected) && !shard.IsMoving() &&
			!slices.ContainsFunc(expected, func(m *Machine) bool { return shard.FindReplicaOnNode(m.ID) == nil })
	})
}

func TestEachVoterSeedsItsReplacementAcrossAChangeOfLeader(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		offers := s.recordOffers()
		targets, pulls := s.replaceVoters(s.leader, s.follower, s.other)
		s.transferLeader(s.parentID, s.follower)
		s.RunFor(4 * time.Second)
		pulls.Release()
		s.waitForVoters(targets...)
		var senders []ids.NodeID
		for _, offer := range offers {
			senders = append(senders, offer.Shard.FindReplica(ids.ReplicaID(offer.FromReplicaId)).NodeID())
		}
		s.ElementsMatch([]ids.NodeID{s.leader.ID, s.follower.ID, s.other.ID}, senders)
	}, withNodeCount(6), func(o *Options) { o.InitialVersion = ids.ClusterVersion3 }) // From version 4 on, other voters race a held snapshot.
}

func TestLearnerWithoutAStoreGetsNoVoteFromAnotherSwap(t *testing.T) {
	runScenario(t, func(s *scenario) {
		targets, pulls := s.replaceVoters(s.follower, s.other)
		slowPulls := s.Network.Drop(func(p *Packet) bool { return p.To == targets[1] && p.Message.Snapshot.GetChunk() != nil })
		pulls.Release()
		s.WaitUntil("the first move ends", func() bool { return s.FindRoute(splitKey).Shard.FindReplicaOnNode(s.follower.ID) == nil })
		s.False(s.FindRoute(splitKey).Shard.FindReplicaOnNode(targets[1].ID).IsVoter())
		slowPulls.Release()
		s.waitForVoters(s.leader, targets[0], targets[1])
	}, withNodeCount(5))
}

func TestSplitCancelsEveryLearner(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		_, pulls := s.replaceVoters(s.follower, s.other)
		s.completeSplit()
		pulls.Release()
		s.waitForVoters(s.leader, s.follower, s.other)
	}, withNodeCount(5))
}

func TestPowerLossOfOneLearnerDoesNotStopTheOtherMove(t *testing.T) {
	runScenarios(t, nameVariants("snapshot.install.before", "snapshot.install.after"), func(s *scenario, failpoint string) {
		s.StartWorkload()
		targets, pulls := s.replaceVoters(s.follower, s.other)
		pulls.Release()
		s.crashAt(targets[0], failpoint, reboot)
		// Placement may cancel the move to the restarted node.
		s.WaitUntil("both moves end", func() bool { return !s.FindRoute(splitKey).Shard.IsMoving() })
		s.True(s.FindRoute(splitKey).Shard.FindReplicaOnNode(targets[1].ID).IsVoter())
	}, withNodeCount(5))
}

func TestConcurrentMovesSurviveAPowerLossOfOneSource(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		targets, pulls := s.replaceVoters(s.follower, s.other)
		reboot(s.follower)
		pulls.Release()
		s.waitForVoters(s.leader, targets[0], targets[1])
	}, withNodeCount(5))
}

func TestMovesOfAllVotersEndAfterEverySourceFails(t *testing.T) {
	runScenario(t, func(s *scenario) {
		targets, pulls := s.replaceVotersFrom([]*Machine{s.follower, s.other, s.leader}, s.leader, s.follower, s.other)
		isFailed := map[uint64]bool{}
		for _, packet := range pulls.Packets {
			isFailed[packet.Message.Snapshot.TransferId] = true
		}
		// Each later transfer outlasts the leader's wait for a source.
		startTimes := map[uint64]time.Duration{}
		s.Network.Drop(func(p *Packet) bool {
			id := p.Message.Snapshot.GetTransferId()
			startTimes[id] = cmp.Or(startTimes[id], s.Elapsed())
			return isFailed[id] || p.Message.Snapshot.GetChunk() != nil && s.Elapsed()-startTimes[id] < 8*time.Second
		})
		pulls.Release()
		s.RunFor(30 * time.Second)
		s.waitForVoters(targets...)
	}, withNodeCount(6))
}

func TestLearnerWithoutAStoreForwardsAtOnce(t *testing.T) {
	runScenario(t, func(s *scenario) {
		targets, pulls := s.replaceVoters(s.follower)
		s.executeThrough(targets[0], newDelete(leftKey)) // The response carries the route that lists the learner.
		start := s.Elapsed()
		s.executeThrough(targets[0], newDelete(leftKey))
		s.Less(s.Elapsed()-start, 150*time.Millisecond)
		pulls.Release()
	}, withNodeCount(4), withUniformDisks)
}
