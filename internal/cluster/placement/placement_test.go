package placement

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

func TestPlacementComesToRestWithoutDefects(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := drawModel(t)
		if len(m.Nodes) > 4 {
			m.Nodes[0].State = pb.Node_STATE_DRAINING
		}
		m.settle(t)
		machines, zones := map[string]bool{}, map[string]bool{}
		for _, n := range m.Nodes {
			if n.State == pb.Node_STATE_ACTIVE {
				machines[n.Machine], zones[n.Zone] = true, true
			}
		}
		for _, s := range m.Shards {
			shardMachines, shardZones := map[string]bool{}, map[string]bool{}
			for _, replica := range s.Replicas {
				n := m.Nodes[replica.NodeId-1]
				require.Equal(t, pb.Node_STATE_ACTIVE, n.State)
				shardMachines[n.Machine], shardZones[n.Zone] = true, true
			}
			require.Len(t, s.Replicas, pb.DefaultReplicaCount)
			require.Len(t, shardMachines, min(pb.DefaultReplicaCount, len(machines)))
			require.Len(t, shardZones, min(pb.DefaultReplicaCount, len(zones)))
		}
	})
}

// TestEachActionLowersThePotential checks the termination argument in the
// package comment on single decisions, without the Controller's delays.
func TestEachActionLowersThePotential(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := drawModel(t)
		for previous := m.getPotential(); ; {
			view := m.observe()
			for index, n := range view.Nodes {
				if IsNodeSaturated(n.Load) {
					view.Nodes[index].overload = &overload{resource: pb.Resource_RESOURCE_CPU, capacity: 300_000}
				}
			}
			actions := decide(view, math.MaxInt)
			if len(actions) == 0 {
				return
			}
			for _, action := range actions {
				m.apply(t, action)
				potential := m.getPotential()
				require.Negative(t, slices.Compare(potential, previous), "%v took the potential from %v to %v", action, previous, potential)
				previous = potential
			}
		}
	})
}

func (m *model) getPotential() []float64 {
	// A relief lets saturated nodes serve more, so the potential is that of the demand.
	demand := *m
	demand.servesAll = true
	p := newPlanner(demand.observe())
	var missingVoters, conflicts, work, bytes, replicas, leaders float64
	for _, s := range p.shards {
		missingVoters += float64(pb.DefaultReplicaCount - len(s.voters))
		for _, n := range s.voters {
			conflicts += float64(s.countConflicts(n, n))
		}
	}
	for _, n := range p.nodes {
		work += n.work[requestCost] * n.work[requestCost]
		bytes += float64(n.dataBytes>>20) * float64(n.dataBytes>>20)
		replicas += float64(n.replicaCount * n.replicaCount)
		leaders += float64(n.leaderCount * n.leaderCount)
	}
	return []float64{missingVoters, conflicts, math.Round(work), bytes, replicas, leaders}
}

func TestNoisyReadingsDoNotCauseOscillation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := drawModel(t)
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		m.noise = func() float64 { return 0.95 + random.Float64()/10 }
		m.run(t, 2*time.Minute)
		counts := map[Action]int{}
		for _, action := range m.run(t, 4*time.Minute) {
			counts[action]++
			require.Less(t, counts[action], 3, "%v keeps repeating", action)
		}
	})
}

func TestSpareNodesAloneCauseNoMove(t *testing.T) {
	m := newModel(6)
	m.addShard(20_000, 1, 2, 3)
	m.addShard(20_000, 1, 2, 3)
	require.Empty(t, m.run(t, time.Minute))
}

func TestNewNodeGetsReplicasAndLeaders(t *testing.T) {
	m := newModel(4)
	for index := range 40 {
		m.addShard(500, ids.NodeID(1+index%3), ids.NodeID(1+(index+1)%3), ids.NodeID(1+(index+2)%3))
	}
	require.Len(t, slices.DeleteFunc(m.decide(), func(a Action) bool { return a.Kind != MoveReplica }), 2, "a node receives two large shards at once")
	require.Empty(t, m.decide())
	m.controller = NewController()
	m.settle(t)
	for _, n := range newPlanner(m.observe()).nodes {
		require.InDelta(t, 30, n.replicaCount, 2)
		require.InDelta(t, 10, n.leaderCount, 2)
	}
}

func TestRepairSkipsNodeWithoutDiskSpace(t *testing.T) {
	m := newModel(5)
	m.addShard(0, 1, 2, 3)
	m.Nodes[2].Health = Dead
	m.Nodes[3].Load = &pb.NodeLoad{DiskTotalBytes: 100 << 30, DiskFreeBytes: 5<<30 + 1<<20}
	require.Equal(t, []Action{{Kind: MoveReplica, Shard: 2, From: 3, To: 5, Reason: ReasonDeadNode}}, m.decide())
}

func TestRepairWaitsRatherThanGivesOneMachineAMajority(t *testing.T) {
	m := newModel(5)
	m.addShard(0, 1, 2, 3)
	m.Nodes[3].Machine, m.Nodes[4].Machine = m.Nodes[0].Machine, m.Nodes[2].Machine
	m.Nodes[2].Health, m.Nodes[4].Health = Dead, Dead
	require.Empty(t, m.run(t, time.Minute))
	m.Nodes[4].Health = Live
	require.Equal(t, []Action{{Kind: MoveReplica, Shard: 2, From: 3, To: 5, Reason: ReasonDeadNode}}, m.decide())
}

func TestFullDiskShedsReplicas(t *testing.T) {
	m := newModel(4)
	m.addShard(0, 1, 2, 3)
	m.Nodes[1].Load = &pb.NodeLoad{DiskTotalBytes: 100 << 30, DiskFreeBytes: 1 << 30}
	require.Equal(t, []Action{{Kind: MoveReplica, Shard: 2, From: 2, To: 4, Reason: ReasonDiskSpace}}, m.run(t, time.Minute))
}

func TestMoveIsCancelledOnlyIfItsTargetIsUnavailable(t *testing.T) {
	m := newModel(4)
	m.addShard(0, 1, 2, 3, 4)
	m.Shards[0].Replicas[3].Role = pb.Replica_ROLE_LEARNER
	require.Empty(t, m.run(t, time.Hour))
	m.Nodes[3].Health = Suspect
	require.Equal(t, []Action{{Kind: CancelMove, Shard: 2, Reason: ReasonStuckMove}}, m.decide())
	require.Empty(t, m.decide())
}

func TestRepairAvoidsTargetOfFailedMove(t *testing.T) {
	m := newModel(5)
	m.addShard(0, 1, 2, 3)
	m.Nodes[2].Health = Dead
	failedTarget := m.decide()[0].To
	m.Shards[0].Generation += 2 // The leader added the learner, and removed it.
	actions := m.run(t, 5*time.Second)
	require.Len(t, actions, 1)
	require.NotEqual(t, failedTarget, actions[0].To)
}

func TestNewNodeGetsShardsWithData(t *testing.T) {
	m := newModel(4)
	for index := range 16 {
		if m.addShard(0, ids.NodeID(1+index%3), ids.NodeID(1+(index+1)%3), ids.NodeID(1+(index+2)%3)); index < 12 {
			m.Shards[index].Load.DiskBytes = 0
		}
	}
	m.settle(t)
	added := newPlanner(m.observe()).nodes[3]
	require.GreaterOrEqual(t, added.dataBytes, int64(2<<30))
	require.InDelta(t, 12, added.replicaCount, 2)
}

func TestUnhealthyNodeGetsOnlyRepairs(t *testing.T) {
	m := newModel(4)
	for range 9 {
		m.addShard(0, 1, 2, 3)
	}
	m.Nodes[1].Load.UnhealthyReason, m.Nodes[3].Load.UnhealthyReason = "full disk", "slow disk"
	for _, action := range m.run(t, time.Minute) {
		require.EqualValues(t, 3, action.To, action)
	}
	m.Nodes[1].Health = Dead
	require.Len(t, m.run(t, time.Minute), 9)
}

func TestBalanceGivesNoLeadershipToANodeThatLagsOrFailedATransfer(t *testing.T) {
	m := newModel(3)
	lagging := []*pb.ReplicaStatus{{NodeId: 3}}
	for index := range 12 {
		m.addShard(0, ids.NodeID(1+index%2), ids.NodeID(2-index%2), 3)
		m.Shards[index].Progress = lagging
	}
	require.Empty(t, m.run(t, time.Minute))
	lagging[0].Current = true
	actions := m.decide()
	require.NotEmpty(t, actions)
	for _, action := range actions {
		m.controller.Fail(m.now, action)
	}
	require.Empty(t, m.run(t, minAvoidance-time.Second))
	require.NotEmpty(t, m.run(t, 2*time.Second))
}

func TestRefusedActionBacksOff(t *testing.T) {
	m := newModel(4)
	m.addShard(0, 1, 2, 3)
	m.Nodes[2].Health = Dead
	attemptCount := 0
	for m.now < 2*time.Minute {
		for _, action := range m.decide() {
			attemptCount++
			m.controller.Fail(m.now, action)
		}
	}
	require.InDelta(t, 9, attemptCount, 1)
}

func TestScatterFinishesAndIsNotUndone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := drawModel(t)
		m.Frozen = true
		scope := keys.Range{End: []byte("0008")}
		m.controller.Scatter(m.now, m.observe(), scope)
		m.run(t, 30*time.Second)
		require.Zero(t, m.controller.Scatter(m.now, m.observe(), scope))
		m.Frozen = false
		for _, action := range m.run(t, 30*time.Second) {
			if action.Kind == SplitShard {
				break // A pin prevents no split, and does not pass to the children.
			}
			require.True(t, action.Shard >= 8 || action.Reason == ReasonVoterCount, action)
		}
	})
}
