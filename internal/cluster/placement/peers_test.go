package placement

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

func newZonedModel(nodeCount int) *model {
	m := newModel(nodeCount)
	for index, n := range m.Nodes {
		n.Zone = fmt.Sprint(index % pb.DefaultReplicaCount)
	}
	return m
}

func (m *model) assignShards(shardCount int) {
	var records []*pb.Node
	for _, n := range m.Nodes {
		records = append(records, n.Node)
	}
	for _, voters := range AssignNodes(records, shardCount, 3) {
		m.addShard(0, voters...)
	}
}

func (m *model) getMeanPeerCount() float64 {
	peers, total := newPlanner(m.observe()).getPeers(), 0
	for _, shardCounts := range peers {
		total += len(shardCounts)
	}
	return float64(total) / float64(len(peers))
}

func (m *model) countMoves(t require.TestingT, duration time.Duration) int {
	return len(slices.DeleteFunc(m.run(t, duration), func(action Action) bool { return action.Kind != MoveReplica }))
}

func TestNodesKeepFewPeersThroughRepairDrainAndGrowth(t *testing.T) {
	m := newZonedModel(28)
	allNodes := m.Nodes
	m.Nodes, m.snapshotBytesPerSecond = allNodes[:24], 1<<30
	m.assignShards(130)
	require.InDelta(t, setsPerNode*(pb.DefaultReplicaCount-1), m.getMeanPeerCount(), 0.5)

	// Without a preference for peers, a node has about 14 throughout.
	for _, step := range []struct {
		name         string
		change       func()
		maxMoveCount int
	}{
		{"repair", func() { m.Nodes[0].Health = Dead }, 17},
		{"replacement", func() { m.Nodes = allNodes[:25] }, 19},
		{"three more nodes", func() { m.Nodes = allNodes }, 50},
		{"drain", func() { m.Nodes[1].State = pb.Node_STATE_DRAINING }, 17},
	} {
		step.change()
		moveCount := m.countMoves(t, 2*time.Minute)
		require.True(t, moveCount > 0 && moveCount <= step.maxMoveCount, "%s took %d moves", step.name, moveCount)
		require.Less(t, m.getMeanPeerCount(), 7.0, step.name)
	}
}

func TestNewClusterIsDiverseAndBalanced(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := drawModel(t)
		m.Shards = nil
		m.assignShards(rapid.IntRange(1, 100).Draw(t, "initial_shard_count"))
		for _, action := range decide(m.observe(), math.MaxInt) {
			require.Equal(t, ReasonBalance, action.Reason)
		}
		// Machines of unequal sizes can force a replica onto a node that already has a surplus.
		require.LessOrEqual(t, m.countMoves(t, 10*time.Second), len(m.Nodes)/2)
	})
}

func TestNoReplicaMovesOnlyToReducePeers(t *testing.T) {
	m := newZonedModel(18)
	for first := range ids.NodeID(6) {
		for second := range ids.NodeID(6) {
			m.addShard(0, 1+3*first, 2+3*second, 3+3*((first+second)%6))
		}
	}
	require.InDelta(t, 12, m.getMeanPeerCount(), 0)
	require.Zero(t, m.countMoves(t, time.Minute))
}
