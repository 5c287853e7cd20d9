package simulation

import (
	"slices"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/node"
)

// recoverWithout blocks all links between group and the other machines, and runs request on those.
func (s *scenario) recoverWithout(group []*Machine, request *pb.RecoverShardsRequest) *pb.RecoverShardsResponse {
	others := slices.DeleteFunc(slices.Clone(s.Machines), func(m *Machine) bool { return slices.Contains(group, m) })
	for _, m := range group {
		for _, other := range others {
			s.Network.Block(m, other)
			s.Network.Block(other, m)
		}
	}
	report, err := RecoveryNetwork{Coordinator: others[0]}.RecoverShards(request)
	s.NoError(err)
	others[0].Call(func(n *node.Node) {
		n.Directory().SetAutomation(&pb.SetAutomationRequest{}, func(*pb.SetAutomationResponse, error) {})
	})
	return report
}

// requireNoService sends each of retired reads and writes with generation.
func (s *scenario) requireNoService(retired []*Machine, generation uint64) {
	for range 3 {
		for _, m := range retired {
			for _, request := range []*pb.Request{NewPut("z#key", "lost"), NewGet("z#key")} {
				request.Generation = generation
				s.NotEqual(pb.Outcome_OUTCOME_APPLIED, s.sendUnrecorded(m, request).GetOutcome(), "%s served {%v}", m.Name, request)
			}
		}
	}
}

func TestRetiredNodesThatReachNoLiveNodeServeNothing(t *testing.T) {
	runScenarios(t, nameVariants("restarted", "resumed", "all voters rebooted"), func(s *scenario, variant string) {
		retired, request, shard := []*Machine{s.leader, s.other}, newRecoveryOfAll(), s.parentID
		if request.AllowEmpty = variant == "all voters rebooted"; request.AllowEmpty {
			split := s.Split("z", pb.Cut_CUT_LINK)
			s.waitForChildren(split)
			s.moveReplica(split.LeftId, s.follower, s.spare) // The recorded writes need a survivor.
			retired, shard = append(retired, s.follower), split.RightId
		}
		var starts []func()
		for _, m := range retired {
			start := m.Start
			switch variant {
			case "restarted":
				m.Kill()
			case "resumed":
				start = m.Pause()
			default:
				reboot(m)
			}
			starts = append(starts, start)
		}
		s.recoverWithout(retired, request)
		for _, start := range starts {
			start()
		}
		s.requireNoService(retired, 0)
		s.Contains(s.findUnavailableReason(s.leader, shard), "cannot tell whether 'shard recover' has retired it")
	}, withNodeCount(6))
}

func TestRetiredNodesThatNeverStoppedRefuseClientWithRecoveredRoute(t *testing.T) {
	runScenario(t, func(s *scenario) {
		retired := []*Machine{s.leader, s.other}
		shard := findRecovery(s.recoverWithout(retired, newRecoveryOfAll()), leftKey).NewShardId
		s.requireNoService(retired, s.getLeaderStatus(s.follower, shard).Route.Shard.Generation)
	})
}

func TestClusterRestartsWithoutOneOfThreeNodes(t *testing.T) {
	runScenarios(t, nameVariants("marked as dead", "confirmed", "returns"), func(s *scenario, variant string) {
		if s.other.Kill(); variant == "marked as dead" {
			s.RunFor(15 * time.Second)
		}
		s.leader.Kill()
		s.follower.Kill()
		s.leader.Start()
		s.follower.Start()
		if variant != "marked as dead" {
			s.RunFor(5 * time.Second)
			s.Contains(s.findUnavailableReason(s.follower, s.parentID), "run 'splitkv node confirm-disk'")
		}
		switch variant {
		case "confirmed":
			s.follower.confirmMembership()
		case "returns":
			s.other.Start()
		}
		start := s.Elapsed()
		s.put(leftKey, "1")
		s.Less(s.Elapsed()-start, 4*time.Second)
	})
}

func TestLargeClusterRestartsWithoutAlmostAThirdOfItsNodes(t *testing.T) {
	runScenario(t, func(s *scenario) {
		for _, m := range s.Machines {
			m.Kill()
		}
		absentCount := 0
		for _, m := range s.Machines {
			if m != s.leader && m != s.follower && absentCount < 7 {
				absentCount++
			} else {
				m.Start()
			}
		}
		start := s.Elapsed()
		s.executeThrough(s.leader, NewPut(leftKey, "1"))
		s.Less(s.Elapsed()-start, 4*time.Second)
	}, withNodeCount(24))
}

// confirmMembership is the operator's step for a node that cannot complete its membership check. No replica of m may be recovering.
func (m *Machine) confirmMembership() { m.Call(func(n *node.Node) { n.ConfirmDisk() }) }
