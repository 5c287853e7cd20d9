package simulation

import (
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// startEndlessRepair kills s.other, and returns once its replacement is pulling a snapshot, which cannot end before release.
func (s *scenario) startEndlessRepair() (release func()) {
	s.StartWorkload()
	pulls := s.Network.Hold(func(p *Packet) bool { return p.Message.Snapshot.GetPull() != nil })
	s.other.Kill()
	s.SetAutomation(true)
	s.WaitUntil("the repair has begun", func() bool { return s.FindRoute(splitKey).Shard.IsMoving() && len(pulls.Packets) > 0 })
	return pulls.Release
}

func TestRepairYieldsToSplitAndContinuesInTheChildren(t *testing.T) {
	runScenario(t, func(s *scenario) {
		release := s.startEndlessRepair()
		start := s.Elapsed()
		s.Split(splitKey, pb.Cut_CUT_LINK)
		s.Less(s.Elapsed()-start, 2*time.Second)
		s.WaitUntil("the split cuts over", func() bool { return s.FindRoute(splitKey).Shard.Id != s.parentID })
		release()
		for _, key := range []string{leftKey, splitKey} {
			s.WaitUntil("the child is repaired", func() bool {
				shard := s.FindRoute(key).Shard
				return shard.FindReplicaOnNode(s.spare.ID).IsVoter() && !shard.IsMoving()
			})
		}
		s.Less(s.Elapsed()-start, 10*time.Second, "the cancelled repair must not count against its target")
	}, withNodeCount(4))
}

func TestReturningVoterCancelsItsRepair(t *testing.T) {
	runScenario(t, func(s *scenario) {
		defer s.startEndlessRepair()()
		s.other.Start()
		s.RunFor(15 * time.Second)
		shard := s.FindRoute(splitKey).Shard
		s.False(shard.IsMoving())
		s.True(shard.FindReplicaOnNode(s.other.ID).IsVoter())
	}, withNodeCount(4))
}
