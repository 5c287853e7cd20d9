package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// newStarvedModel leaves node 2 a third of its core.
func newStarvedModel(nodeCount int) *model {
	m := newModel(nodeCount)
	m.cpuShares = map[ids.NodeID]float64{2: 1.0 / 3}
	return m
}

func TestStarvedNodeGivesAllLeadersToSaturatedVoter(t *testing.T) {
	m := newStarvedModel(3)
	m.Nodes[2].Health = Suspect
	m.Nodes[0].Load.SaturatedResource = pb.Resource_RESOURCE_CPU
	for index := range ids.NodeID(4) {
		m.addShard(20_000, 1+index%2, 2-index%2, 3)
	}
	actions := m.run(t, time.Second)
	require.Equal(t, 2, countActions(actions, TransferLeader))
	require.Len(t, actions, 2)
	require.Less(t, m.getPeakDemand(), 0.9)
	require.Empty(t, m.run(t, time.Minute))
}

func TestStarvedLeaderTransfersShardThatFitsOnAnotherNode(t *testing.T) {
	m := newStarvedModel(9)
	m.addShard(50_000, 2, 1, 3)
	actions := m.run(t, time.Minute)
	require.Equal(t, TransferLeader, actions[0].Kind)
	require.Zero(t, countActions(actions, SplitShard))
}

func TestStarvedNodeWithMeanWorkIsRelieved(t *testing.T) {
	m := newStarvedModel(6)
	for index := range ids.NodeID(36) {
		m.addShard(5000, 1+index%6, 1+(index+1)%6, 1+(index+2)%6)
	}
	require.Greater(t, m.getPeakDemand(), 1.4)
	actions := m.run(t, longRecoveryTimeout-time.Second)
	require.Less(t, m.getPeakDemand(), 1.0)
	require.Zero(t, countActions(actions, MoveReplica), "quiet shards moved before the starvation had lasted")
	m.run(t, 5*time.Second)
	require.Less(t, m.getPeakDemand(), 0.8)
}

func TestHotFollowersLeaveStarvedNodeThatReportsNoSaturation(t *testing.T) {
	m := newStarvedModel(9)
	m.Nodes[1].Load.CpuWaitSeconds = 0.02
	for index := range ids.NodeID(6) {
		m.addShard(10_000, 3+index, 2, 3+(index+1)%6)
	}
	require.False(t, IsNodeSaturated(m.observe().Nodes[1].Load))
	require.Empty(t, m.run(t, shortRecoveryTimeout-time.Second))
	actions := m.run(t, 2*time.Second)
	require.GreaterOrEqual(t, len(actions), 3)
	require.False(t, slices.ContainsFunc(actions, func(action Action) bool { return action.From != 2 }), actions)
}

func TestQuietLeadersLeaveStarvedNodesLateAndOverloadNoPeer(t *testing.T) {
	m := newModel(12)
	m.cpuShares = map[ids.NodeID]float64{1: 0.4, 2: 0.4}
	m.Nodes[0].Load.CpuWaitSeconds, m.Nodes[1].Load.CpuWaitSeconds = 0.02, 0.02
	for index := range ids.NodeID(72) {
		first := 1 + index/18*3
		m.addShard(2000, first+index%3, first+(index+1)%3, first+(index+2)%3)
	}
	require.Empty(t, m.run(t, shortRecoveryTimeout-time.Second))
	require.Positive(t, countActions(m.run(t, 5*time.Second), TransferLeader))
	demands := m.listDemands()
	require.Less(t, demands[2].cpu, 1.3*demands[3].cpu)
}

func TestHotShardSplitsAlthoughItsStarvedFollowersAreMoving(t *testing.T) {
	m := newModel(9)
	m.cpuShares, m.snapshotBytesPerSecond = map[ids.NodeID]float64{2: 0.25, 3: 0.25}, 16<<20
	m.addShard(80_000, 1, 2, 3)
	actions := m.run(t, 3*time.Second)
	require.Positive(t, countActions(actions, MoveReplica))
	require.Zero(t, countActions(actions, SplitShard))
	m.Shards[0].Load.WritesPerSecond = 150_000
	require.Equal(t, 1, countActions(m.run(t, time.Second), SplitShard))
}

func TestChildrenWithASilentVoterWaitForNoDrain(t *testing.T) {
	m := newModel(9)
	m.addShard(130_000, 1, 2, 3)
	require.Equal(t, 1, countActions(m.run(t, roundInterval), SplitShard))
	for index := range m.Shards {
		m.Shards[index].Leader, m.Shards[index].Progress = ids.NodeID(1+index%2), []*pb.ReplicaStatus{{NodeId: 3, Disconnected: true}}
	}
	require.Positive(t, countActions(m.run(t, time.Second), MoveReplica))
}

func TestPartialViewStartsOnlyRelief(t *testing.T) {
	m := newModel(9)
	m.Nodes[8].Health = Dead
	m.addShard(150_000, 1, 2, 3)
	m.addShard(0, 7, 8, 9)
	view := m.observe()
	view.IsPartial = true
	actions := m.controller.Decide(time.Second, view)
	require.Len(t, actions, 1)
	require.Equal(t, ReasonCPU, actions[0].Reason)
}

func TestNodeStaysStarvedUntilItHasClearlyRecovered(t *testing.T) {
	m := newModel(4)
	for _, step := range []struct {
		share     float64
		isStarved bool
	}{{0.7, false}, {0.5, true}, {0.7, true}, {0.8, false}} {
		m.cpuShares, m.now = map[ids.NodeID]float64{2: step.share}, m.now+roundInterval
		view := m.observe()
		m.controller.Decide(m.now, view)
		require.Equal(t, step.isStarved, view.Nodes[1].isStarved(), step.share)
	}
}

func TestOnlyHealthyVoterReplacesItsDisconnectedPeerAndNotItself(t *testing.T) {
	m := newStarvedModel(9)
	for index := range 6 {
		m.addShard(25_000, 1, 2, 3)
		m.Shards[index].Progress = []*pb.ReplicaStatus{{NodeId: 3, Disconnected: true}}
		m.Shards[index].Load.DiskBytes = 360 << 20
	}
	actions := m.decide()
	require.NotEmpty(t, actions)
	require.False(t, slices.ContainsFunc(actions, func(action Action) bool { return action.From != 3 }), actions)
}

func TestStarvedNodeIsNoTarget(t *testing.T) {
	for name, addShards := range map[string]func(*model){
		"relief": func(m *model) { m.addShard(200_000, 1, 3, 4) },
		"balance": func(m *model) {
			for range 12 {
				m.addShard(100, 1, 2, 3)
			}
		},
		"repair": func(m *model) {
			m.Nodes[2].Health = Dead
			for range 4 {
				m.addShard(100, 1, 3, 4)
			}
		},
	} {
		m := newStarvedModel(6)
		addShards(m)
		actions := m.run(t, time.Minute)
		require.NotEmpty(t, actions, name)
		require.False(t, slices.ContainsFunc(actions, func(action Action) bool { return action.To == 2 }), name)
	}
}

func TestShardThatWaitsForStarvedFollowerReplacesSilentVoter(t *testing.T) {
	for _, isStarved := range []bool{false, true} {
		m := newModel(6)
		if isStarved {
			m.cpuShares = map[ids.NodeID]float64{2: 0.2}
		}
		m.Nodes[2].Health = Suspect
		for range 3 {
			m.addShard(10_000, 1, 2, 3)
			m.Shards[len(m.Shards)-1].Load.SaturatedResource, m.Shards[len(m.Shards)-1].Load.DiskBytes = pb.Resource_RESOURCE_NETWORK, 1<<20
		}
		require.Equal(t, isStarved, slices.ContainsFunc(m.decide(), func(action Action) bool { return action.From == 3 }))
	}
}

func TestClusterWithStarvedNodesComesToRest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := drawModel(t)
		m.cpuShares = rapid.MapOfN(rapid.Map(rapid.IntRange(1, len(m.Nodes)), func(id int) ids.NodeID { return ids.NodeID(id) }),
			rapid.Float64Range(0.1, 1), 1, 3).Draw(t, "cpu_shares")
		m.settle(t)
	})
}
