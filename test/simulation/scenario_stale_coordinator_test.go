package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/test/knownbugs"
)

// loseAllThatOtherKnows stops other, moves every replica to three new machines, and powers the two remaining founders off.
func (s *scenario) loseAllThatOtherKnows() (added []*Machine) {
	s.other.Kill()
	for _, from := range []*Machine{s.other, s.follower, s.leader} {
		m := s.AddMachine()
		m.Start()
		s.WaitUntil("the node has joined", m.IsRunning)
		s.RunFor(time.Second)
		s.moveReplica(uint64(ids.SystemShard), from, m)
		s.moveReplica(s.parentID, from, m)
		added = append(added, m)
	}
	s.put(leftKey, "sold")
	s.loseMachines(s.follower, s.leader)
	return added
}

func (s *scenario) requireNothingToRecover(coordinator *Machine, request *pb.RecoverShardsRequest) {
	report, err := RecoveryNetwork{Coordinator: coordinator}.RecoverShards(request)
	s.NoError(err)
	s.Empty(report.Shards)
}

func TestRecoveryThroughStaleNodeSurveysTheNodesThatAnswerTheCommand(t *testing.T) {
	runScenario(t, func(s *scenario) {
		added, request := s.loseAllThatOtherKnows(), newRecoveryOfAll()
		s.Network.Drop(func(p *Packet) bool { return p.To == s.other })
		s.other.Start()
		request.LiveNodeAddresses = map[uint64]string{uint64(added[0].ID): added[0].Name}
		s.requireNothingToRecover(s.other, request)

		s.Network.Block(s.other, added[0])
		s.requireRefusedRecovery(s.other, request, codes.FailedPrecondition, "answers this command")
	})
}

func TestReturningNodeIsContactedAlthoughAllNodesThatItKnewAreLost(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.loseAllThatOtherKnows()
		s.RunFor(15 * time.Second) // The registry marks other as dead.
		s.other.Start()
		s.requireNothingToRecover(s.other, newRecoveryOfAll())
	})
}

func TestReturningNodeIsContactedBeforeItCountsAsDead(t *testing.T) {
	runScenarios(t, nameVariants("system shard serves", "system shard is lost"), func(s *scenario, variant string) {
		added := s.loseAllThatOtherKnows()
		if variant == "system shard is lost" {
			var bystanders []*Machine
			for range 2 {
				m := s.AddMachine()
				m.Start()
				s.WaitUntil("the node has joined", m.IsRunning)
				bystanders = append(bystanders, m)
			}
			s.RunFor(2 * time.Second)
			s.loseMachines(added...)
			added = bystanders
		}
		s.RunFor(20 * time.Second) // No node tracks other any more, and each search has settled on a successor.
		s.other.Start()
		s.WaitUntil("other has the address of a live node", func() bool {
			return slices.ContainsFunc(added, func(m *Machine) bool {
				return s.other.IsRunning() && s.other.Node().Directory().GetAddress(m.ID) != ""
			})
		})
		if variant == "system shard is lost" {
			request := newRecoveryOfAll()
			request.LostNodeIds = listNodeIDs(s.leader, s.follower)
			s.requireRefusedRecovery(s.other, request, codes.FailedPrecondition, "are not in --lost-nodes")
		} else {
			s.requireNothingToRecover(s.other, newRecoveryOfAll())
		}
	}, withNodeOptions(func(o *node.Options) { o.DirectoryConfig.DeadNodeTimeout = time.Hour }))
}

func (s *scenario) markOtherAsRemoved(through *Machine) {
	through.Call(func(n *node.Node) {
		request := &pb.SetNodeStateRequest{NodeId: uint64(s.other.ID), State: pb.Node_STATE_REMOVED}
		n.Directory().SetNodeState(request, func(_ *pb.SetNodeStateResponse, err error) { s.NoError(err) })
	})
	s.RunFor(2 * time.Second)
}

func TestRecoveryThroughRemovedNodeIsRefused(t *testing.T) {
	runScenario(t, func(s *scenario) {
		added := s.loseAllThatOtherKnows()
		s.markOtherAsRemoved(added[0])
		s.loseMachines(added[1:]...)
		s.RunFor(5 * time.Second)
		s.other.Start()
		s.requireRefusedRecovery(s.other, newRecoveryOfAll(), codes.FailedPrecondition, "has been removed from the cluster")
	})
}

func TestRemovedNodeIsContactedWhileSystemShardServes(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.markOtherAsRemoved(s.loseAllThatOtherKnows()[0])
		s.RunFor(20 * time.Second) // No node tracks other any more.
		s.other.Start()
		s.requireNothingToRecover(s.other, newRecoveryOfAll())
	})
}

// See journal/bug-loss-59-stale-coordinator.md.
func TestKnownBugStaleNodeThatNoLiveNodeReachesRecoversHealthyShards(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	s.loseAllThatOtherKnows()
	s.Network.Isolate(s.other)
	s.other.Start()
	report, err := RecoveryNetwork{Coordinator: s.other}.RecoverShards(newRecoveryOfAll())
	knownbugs.ExpectFailure(t, "LOSS-59", len(report.GetShards()) > 0, fmt.Sprintf("%d healthy shards were rebuilt, with error %v", len(report.GetShards()), err))
}
