package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// newDegradedModel has a shard for each of writeRates on nodes 1 to 3, of which the last is dead.
func newDegradedModel(nodeCount int, writeRates ...float64) *model {
	m := newModel(nodeCount)
	for index, rate := range writeRates {
		m.addShard(rate, 1, 2, 3)
		m.Shards[index].Progress = []*pb.ReplicaStatus{{NodeId: 1, Current: true}, {NodeId: 2, Current: true}, {NodeId: 3}}
	}
	m.Nodes[2].Health = Dead
	return m
}

func (m *model) beginRepair(t *testing.T) {
	actions := m.decide()
	require.Len(t, actions, 1)
	require.Equal(t, ReasonDeadNode, actions[0].Reason)
	m.Shards[0].Replicas[2].ReplicaId = 3
	m.Shards[0].Replicas = append(m.Shards[0].Replicas,
		&pb.Replica{ReplicaId: 4, NodeId: uint64(actions[0].To), Role: pb.Replica_ROLE_LEARNER, ReplacesReplicaId: 3})
}

func TestHottestShardsAreRepairedFirstFromEveryCurrentVoter(t *testing.T) {
	var shards []ids.ShardID
	var sources []ids.NodeID
	for _, action := range newDegradedModel(8, 0, 1000, 5000, 2000, 4000, 3000).decide() {
		shards, sources = append(shards, action.Shard), append(sources, action.Source)
	}
	require.Equal(t, []ids.ShardID{4, 6, 7, 5}, shards)
	require.Equal(t, []ids.NodeID{0, 2, 0, 2}, sources)
}

func TestRepairIsCancelledOnceTheReturnedVoterHasCaughtUp(t *testing.T) {
	m := newDegradedModel(4, 1000)
	m.beginRepair(t)
	m.Nodes[2].Health = Live
	require.Empty(t, m.decide())
	m.Shards[0].Progress[2].Current, m.Nodes[2].State = true, pb.Node_STATE_DRAINING
	require.Empty(t, m.decide())
	m.Nodes[2].State = pb.Node_STATE_ACTIVE
	require.Equal(t, []Action{{Kind: CancelMove, Shard: 2, Reason: ReasonNodeReturned}}, m.decide())
}

func TestSaturatedShardSplitsDuringItsRepair(t *testing.T) {
	for _, hasNewController := range []bool{false, true} {
		m := newDegradedModel(6, 1000)
		m.beginRepair(t)
		if hasNewController {
			m.controller = NewController()
		}
		m.Shards[0].Load.WritesPerSecond = 200_000
		var actions []Action
		for deadline := m.now + 2*time.Second; len(actions) == 0 && m.now < deadline; {
			actions = m.decide()
		}
		require.Len(t, actions, 1)
		require.Equal(t, SplitShard, actions[0].Kind)
	}
}
