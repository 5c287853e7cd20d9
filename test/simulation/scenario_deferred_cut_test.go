package simulation

import (
	"slices"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

var withDeferredCuts = withNodeOptions(func(options *node.Options) { options.Config.MinDeferredCutBytes = 1 })

// splitSaturatedLeader begins an automatic split, in which each child's cut takes 300 ms.
func (s *scenario) splitSaturatedLeader() {
	s.SetAutomation(true)
	s.StartWorkloadThrough([]*Machine{s.other})
	s.leader.CPUUtilization = 1
	s.RunFor(2 * time.Second)
	for _, m := range s.Machines {
		s.OnEachFailpoint(m, "excise.before", func(m *Machine, _ string) { m.running.process.Sleep(300 * time.Millisecond) })
	}
	s.executeCommandThrough(s.leader, &peerpb.Command{
		ShardId: s.parentID, Action: &peerpb.Command_AutomaticSplitPartCount{AutomaticSplitPartCount: 3},
	})
}

func (s *scenario) waitForCutover(m *Machine) {
	s.WaitUntil(m.Name+" cuts over", func() bool { return s.failpointCounts[m]["cutover.record.before"] > 0 })
}

func TestSaturatedLeaderCutsAfterTheCutoverIfItsFollowersHaveSpareCores(t *testing.T) {
	runScenarios(t, map[string]float64{"idle follower": 0.5, "busy follower": 0.9}, func(s *scenario, utilization float64) {
		s.follower.CPUUtilization = utilization
		s.splitSaturatedLeader()
		s.waitForCutover(s.leader)
		isDeferred := utilization < 0.9
		s.Equal(isDeferred, s.failpointCounts[s.leader]["excise.after"] == 0)
		s.RunFor(500 * time.Millisecond)
		leadsChild := slices.ContainsFunc(s.leader.Node().Stats().Leaders, func(status *pb.ShardStatus) bool { return status.Route.Shard.Id > s.parentID })
		s.Equal(!isDeferred, leadsChild)
		s.requireWritePause(200 * time.Millisecond)
	}, withDeferredCuts, withUniformDisks)
}

func TestOneFaultBesideADeferredCutPausesWritesBriefly(t *testing.T) {
	type fault struct{ isLeader, isAtCutover, isPause bool }
	runScenarios(t, map[string]fault{
		"follower killed in its cut": {}, "follower paused in its cut": {isPause: true}, "leader killed in the cuts": {isLeader: true},
		"follower killed at the cutover": {isAtCutover: true}, "follower paused at the cutover": {isAtCutover: true, isPause: true},
		"leader killed at the cutover": {isLeader: true, isAtCutover: true},
	}, func(s *scenario, f fault) {
		s.splitSaturatedLeader()
		if s.RunFor(100 * time.Millisecond); f.isAtCutover {
			s.waitForCutover(s.leader)
		}
		victim := s.follower
		if f.isLeader {
			victim = s.leader
		}
		if f.isPause {
			defer victim.Pause()()
		} else {
			victim.Kill()
			defer victim.Start()
		}
		s.RunFor(2 * promisedWritePause)
		s.NotZero(s.failpointCounts[s.other]["cutover.record.after"])
		s.requireWritePause(promisedWritePause)
	}, withDeferredCuts, withUniformDisks)
}
