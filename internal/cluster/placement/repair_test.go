package placement

import (
	"slices"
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

// beginMove makes the shard at index replace its voter on from, as after an operator's command. Replica IDs equal node IDs.
func (m *model) beginMove(index int, from, to uint64) {
	s := &m.Shards[index]
	for _, replica := range s.Replicas {
		replica.ReplicaId = replica.NodeId
	}
	s.Replicas = append(s.Replicas, &pb.Replica{ReplicaId: to, NodeId: to, Role: pb.Replica_ROLE_LEARNER, ReplacesReplicaId: from, SourceReplicaId: from})
}

func TestRepairStartsBesideTheMoveOfItsShard(t *testing.T) {
	for leavingID, expectedSource := range map[uint64]ids.NodeID{1: 2, 2: 1} {
		m := newDegradedModel(6, 1000)
		m.beginMove(0, leavingID, 4)
		m.Nodes[4].Machine = m.Nodes[leavingID-1].Machine // The repair may end first.
		require.Equal(t, []Action{{
			Kind: MoveReplica, Shard: 2, From: 3, To: 6, Source: expectedSource, Reason: ReasonDeadNode, ConcurrentTargets: [2]ids.NodeID{4},
		}}, m.decide())
		require.Empty(t, m.decide())
	}
}

func TestLearnerIsNoPartOfTheQuorumForARepair(t *testing.T) {
	m := newDegradedModel(6, 1000)
	m.beginMove(0, 2, 4)
	m.Nodes[1].Health = Suspect
	require.Empty(t, m.decide())
}

func TestRepairTakesTheSlotsOfOverdueMoves(t *testing.T) {
	m := newDegradedModel(6, 1000)
	for index := range 2 {
		m.addShard(0, 5, 6, 1)
		m.beginMove(1+index, 6, 4)
		m.Shards[1+index].Progress = []*pb.ReplicaStatus{{NodeId: 6, Current: true}}
	}
	m.Nodes[4].Load.Unreachable, m.Nodes[5].Load.Unreachable = true, true // Node 4 is the only target.
	var actions []Action
	for len(actions) == 0 && m.now < 2*time.Minute {
		actions = m.decide()
	}
	require.InDelta(t, m.Shards[1].getOverdueDuration(), m.now, float64(time.Second))
	require.Equal(t, []Action{{Kind: MoveReplica, Shard: 2, From: 3, To: 4, Reason: ReasonDeadNode}}, actions)
}

func TestRepairWaitsForTheVoterThatIsNotStarved(t *testing.T) {
	for starvedIndex, expectedSource := range []ids.NodeID{2, 0} {
		m := newDegradedModel(8, 1000, 1000, 1000, 1000)
		for index, n := range m.Nodes {
			n.Load.CoreCount, n.Load.AvailableCoreCount = 4, map[bool]float64{false: 3, true: 1}[index == starvedIndex]
		}
		var sources []ids.NodeID
		for _, action := range m.decide() {
			if action.Reason == ReasonDeadNode {
				sources = append(sources, action.Source)
			}
		}
		require.Equal(t, []ids.NodeID{expectedSource, expectedSource}, sources)
	}
}

func TestNeitherOfTwoMovesIsCancelledForTheOther(t *testing.T) {
	for name, change := range map[string]func(*model){
		"the target of the move is silent": func(m *model) { m.Nodes[3].Health = Suspect },
		"the dead voter has returned":      func(m *model) { m.Nodes[2].Health, m.Shards[0].Progress[2].Current = Live, true },
	} {
		m := newDegradedModel(5, 1000)
		m.beginMove(0, 2, 4)
		require.Len(t, m.decide(), 1)
		m.beginMove(0, 3, 5)
		change(m)
		require.Empty(t, m.decide(), name)
	}
}

func TestOverdueRepairLeavesAStarvedTargetOnlyForAHealthyOne(t *testing.T) {
	for nodeCount, expected := range map[int][]Action{4: nil, 5: {{Kind: CancelMove, Shard: 2, Reason: ReasonStuckMove}}} {
		m := newDegradedModel(nodeCount, 30_000)
		m.beginRepair(t)
		for _, n := range m.Nodes {
			n.Load.CoreCount, n.Load.AvailableCoreCount = 4, map[bool]float64{false: 3, true: 1}[n.Id == m.Shards[0].Replicas[3].NodeId]
		}
		var actions []Action
		for len(actions) == 0 && m.now < 2*time.Minute {
			actions = m.decide()
		}
		require.Equal(t, expected, actions)
		require.Greater(t, m.now, m.Shards[0].getOverdueDuration())
	}
}

func TestOverdueRepairOutlastsShortStarvationOfItsTarget(t *testing.T) {
	m := newDegradedModel(5, 30_000)
	m.beginRepair(t)
	for m.now < 2*time.Minute {
		for _, n := range m.Nodes {
			n.Load.CoreCount, n.Load.AvailableCoreCount = 4, 3
			if n.Id == m.Shards[0].Replicas[3].NodeId && m.now%(12*time.Second) < 4*time.Second {
				n.Load.AvailableCoreCount = 1
			}
		}
		require.Empty(t, m.decide(), m.now)
	}
}

func TestSourceOfRepairsShedsLeadersToFollowerWithFarLessWork(t *testing.T) {
	m := newModel(5)
	m.Nodes[2].Health = Dead
	for range 16 {
		m.addShard(2000, 1, 2, 3)
	}
	m.snapshotBytesPerSecond = 32 << 20
	require.Zero(t, countActions(m.run(t, time.Second), TransferLeader))
	m.controller.nodes[1] = nodeHistory{snapshotUntil: time.Hour}
	m.Nodes[0].Load.SaturatedResource = pb.Resource_RESOURCE_CPU
	actions := m.run(t, 10*time.Second)
	require.Positive(t, countActions(actions, TransferLeader))
	require.False(t, slices.ContainsFunc(actions, func(action Action) bool { return action.Kind == TransferLeader && action.To != 2 }), actions)
}
