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

// newStarvedPairModel has shards on nodes 1 and 2, which have a sixth of their cores, and on the silent node 3.
func newStarvedPairModel(shardCount int, writesPerSecond float64) *model {
	m := newModel(9)
	m.cpuShares, m.Nodes[2].Health = map[ids.NodeID]float64{1: 1.0 / 6, 2: 1.0 / 6}, Suspect
	for index := range shardCount {
		m.addShard(writesPerSecond, 1, 2, 3)
		m.Shards[index].Load.DiskBytes = 64 << 20
	}
	return m
}

func TestQuietShardsThatNeedStarvedVotersLeaveOnceTheirBacklogGrows(t *testing.T) {
	m := newStarvedPairModel(24, 1200)
	for index := range ids.NodeID(60) {
		m.addShard(4000, 4+index%6, 4+(index+1)%6, 4+(index+2)%6)
	}
	require.Greater(t, m.getPeakDemand(), 1.5)
	m.run(t, 5*time.Second)
	require.Less(t, m.getPeakDemand(), 1.0)
}

func TestMovesOffStarvedFollowerAreUrgentWhileItsShardsHaveBacklog(t *testing.T) {
	m := newStarvedModel(9)
	m.Nodes[2].Health, m.servesAll = Suspect, true
	for index := range 6 {
		m.addShard(15_000, 1, 2, 3)
		m.Shards[index].Load.DiskBytes = 64 << 20
	}
	view := m.observe()
	view.Nodes[0].Load.SaturatedResource = pb.Resource_RESOURCE_UNSPECIFIED
	for _, s := range view.Shards {
		s.Load.ArrivalsPerSecond *= 2
	}
	view.Nodes[1].Load.SaturatedResource = pb.Resource_RESOURCE_CPU
	actions := m.controller.Decide(time.Second, view)
	require.NotEmpty(t, actions)
	for _, action := range actions {
		require.True(t, action.IsUrgent && action.From == 3 && action.Source == 1, action)
	}
}

// A new Controller knows neither why a shard moves, nor that it has just split.
func TestSplitDiscardsNoMoveOfSmallShardThatNeedsStarvedFollower(t *testing.T) {
	m := newStarvedPairModel(1, 30_000)
	m.beginMove(0, 3, 4)
	require.Zero(t, countActions(m.decide(), SplitShard))
	m.Shards[0].Load.DiskBytes = 2 << 30
	require.Equal(t, 1, countActions(m.decide(), SplitShard))
}

func TestLargeHotShardSplitsBeforeItLeavesStarvedFollowers(t *testing.T) {
	m := newModel(9)
	m.cpuShares, m.snapshotBytesPerSecond = map[ids.NodeID]float64{2: 0.25, 3: 0.25}, 128<<20
	m.addShard(80_000, 1, 2, 3)
	m.Shards[0].Load.DiskBytes = 2 << 30
	require.Equal(t, []Action{{Kind: SplitShard, Shard: 2, Reason: ReasonCPU, PartCount: 6}}, m.run(t, roundInterval))
	require.Zero(t, countActions(m.run(t, time.Minute), SplitShard))
	require.Less(t, m.getPeakDemand(), 0.9)
}

func TestChildCountBySizeRoundsUp(t *testing.T) {
	const voterCount, spareCount = 3, 6
	for byteCount, expected := range map[uint64]int{3 * childBytes: 3, 3*childBytes + 1: 6, 4*childBytes - 1: 6, 6 * childBytes: 6, 6*childBytes + 1: 9} {
		require.Equal(t, expected, choosePartCount(childUtilization, byteCount, voterCount, spareCount), "byteCount %d", byteCount)
	}
}

func TestStarvedNodeIsRelievedInSaturatedCluster(t *testing.T) {
	m := newModel(8)
	m.cpuShares, m.servesAll = map[ids.NodeID]float64{2: 0.5}, true
	for index := range ids.NodeID(32) {
		m.addShard(14_000, 1+index%8, 1+(index+1)%8, 1+(index+2)%8)
	}
	actions := m.run(t, shortRecoveryTimeout+time.Second)
	require.True(t, slices.ContainsFunc(actions, func(action Action) bool { return action.Kind == TransferLeader && action.From == 2 }), actions)
}

// The follower was leaving when its leader died, and won the election. The system shard has a new leader too.
func TestLargeShardSplitsAlthoughItsStarvedLeaderIsMoving(t *testing.T) {
	m := newStarvedModel(9)
	m.Nodes[0].Health = Suspect
	m.addShard(60_000, 2, 1, 3)
	m.beginMove(0, 2, 4)
	m.Shards[0].Load.DiskBytes = 2 << 30
	m.Shards[0].Progress = []*pb.ReplicaStatus{{NodeId: 1, Disconnected: true}, {NodeId: 2, Current: true}, {NodeId: 3, Current: true}}
	require.Equal(t, 1, countActions(m.decide(), SplitShard))
}

func TestQuietShardsLeaveStarvedVotersAfterHotOnes(t *testing.T) {
	m := newStarvedPairModel(4, 1200)
	m.Shards[0].Load.WritesPerSecond, m.Shards[0].Load.DiskBytes, m.snapshotBytesPerSecond = 10_000, 400<<20, 100<<20
	for index := range ids.NodeID(60) {
		m.addShard(4000, 4+index%6, 4+(index+1)%6, 4+(index+2)%6)
	}
	m.cpuShares = map[ids.NodeID]float64{1: 0.1, 2: 0.1}
	actions := m.run(t, 2*time.Second)
	require.NotEmpty(t, actions)
	require.False(t, slices.ContainsFunc(actions, func(action Action) bool { return action.Kind == MoveReplica && action.Shard > 2 && action.Shard < 6 }), actions)
}

func TestAllChildrenThatNeedStarvedFollowerMoveAtOnceAndBalanceWaits(t *testing.T) {
	m := newStarvedModel(15)
	m.Nodes[2].Health, m.servesAll, m.snapshotBytesPerSecond = Suspect, true, 64<<20
	m.addShard(120_000, 1, 2, 3)
	m.Shards[0].Load.DiskBytes = 2 << 30
	require.Equal(t, 1, countActions(m.run(t, roundInterval), SplitShard))
	childCount := len(m.Shards)
	for index := range m.Shards {
		m.Shards[index].Leader = 1
	}
	actions := m.run(t, roundInterval)
	require.GreaterOrEqual(t, len(actions), min(childCount, machineMoveSlots/largeShardSlots))
	for range 12 {
		m.addShard(0, 13, 14, 15)
	}
	for _, action := range append(actions, m.run(t, time.Second)...) {
		require.True(t, action.IsUrgent, action)
	}
}
