package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

func TestMovesArePacedForEachMachine(t *testing.T) {
	const machineCount, nodesPerMachine = 6, 10
	m := newModel(machineCount * nodesPerMachine)
	getNodeID := func(machine, index int) ids.NodeID {
		return ids.NodeID(machine*nodesPerMachine + index%nodesPerMachine + 1)
	}
	for index, n := range m.Nodes {
		if n.Machine = fmt.Sprint(index / nodesPerMachine); index < nodesPerMachine {
			m.Nodes[index].Health = Dead
		}
	}
	for index := range 300 {
		m.addShard(0, getNodeID(1+index%5, index/5), getNodeID(1+(index+1)%5, index/5), getNodeID(0, index))
	}
	sendCounts, receiveCounts := map[string]int{}, map[string]int{}
	for _, action := range m.decide() {
		if action.Kind == MoveReplica {
			sendCounts[m.Nodes[m.findShard(action.Shard).Leader-1].Machine]++
			receiveCounts[m.Nodes[action.To-1].Machine]++
		}
	}
	const limit = machineMoveSlots / largeShardSlots
	for _, counts := range []map[string]int{sendCounts, receiveCounts} {
		require.Len(t, counts, machineCount-1)
		for machine, count := range counts {
			require.LessOrEqual(t, count, limit, "machine %s", machine)
			require.GreaterOrEqual(t, count, limit/2, "machine %s", machine)
		}
	}
}

func TestQueueingDelayLimitsRepairButNotRelief(t *testing.T) {
	countMoves := func(queueingDelay time.Duration, prepare func(*model)) int {
		m := newModel(7)
		for index := range m.Nodes {
			m.Nodes[index].Machine, m.Nodes[index].Load.QueueingDelaySeconds = "shared", queueingDelay.Seconds()
		}
		m.addShard(20_000, 1, 2, 3)
		m.addShard(20_000, 2, 1, 3)
		prepare(m)
		return len(m.decide())
	}
	loseNode := func(m *model) { m.Nodes[2].Health = Dead }
	require.Equal(t, 2, countMoves(targetQueueingDelay, loseNode))
	require.Equal(t, 1, countMoves(time.Second, loseNode), "repair must slow down, and must not stop")
	require.Equal(t, 4, countMoves(time.Second, func(m *model) {
		m.splitShard(m.Shards[0], 6)
		m.splitShard(m.Shards[0], 6)
		m.diskBytesPerSecond = 256 * 30_000
	}))
}

func TestMachineWithoutHeadroomRepairsOneShardAtATime(t *testing.T) {
	for utilization, expectedCount := range map[float64]int{0.5: minMachineMoveSlots, 0.8: 1} {
		m := newModel(4)
		for index := range 8 {
			m.addShard(0, 1, 2, 3)
			m.Shards[index].Load.DiskBytes = 16 << 20
		}
		m.Nodes[2].Health = Dead
		m.Nodes[3].Load = &pb.NodeLoad{CoreUtilization: utilization, QueueingDelaySeconds: 1}
		require.Equal(t, expectedCount, countActions(m.controller.Decide(time.Second, &m.Cluster), MoveReplica), utilization)
	}
}

func TestReliefKeepsTheSystemLeader(t *testing.T) {
	m := newModel(5)
	m.addShard(300, 1, 2, 3) // the system shard, while it records a repair
	m.addShard(2000, 1, 4, 5)
	m.Shards[0].Id, m.Nodes[0].Load.SaturatedResource = uint64(ids.SystemShard), pb.Resource_RESOURCE_CPU
	m.run(t, time.Minute)
	require.EqualValues(t, 1, m.Shards[0].Leader)
}

func TestMovesOfLeaderlessShardsReleaseTheirSlots(t *testing.T) {
	m := newModel(5)
	m.addShard(0, 1, 4, 5)
	m.addShard(0, 1, 4, 5)
	m.addShard(0, 2, 1, 4)
	m.Nodes[3].Health, m.Nodes[4].Health = Dead, Dead
	for index := range 2 {
		s := &m.Shards[index]
		s.Leader, s.Replicas = 0, append(s.Replicas, &pb.Replica{NodeId: 3, Role: pb.Replica_ROLE_LEARNER})
	}
	require.Empty(t, m.controller.Decide(time.Second, &m.Cluster), "an election must not release the slots")
	require.Equal(t, []Action{{Kind: MoveReplica, Shard: 4, From: 4, To: 3, Reason: ReasonDeadNode}},
		m.controller.Decide(10*time.Second, &m.Cluster))
}
