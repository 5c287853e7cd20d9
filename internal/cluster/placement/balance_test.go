package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
)

func TestBytesAreBalancedOnlyAfterBulkLoads(t *testing.T) {
	m := newModel(6)
	for index := range ids.NodeID(12) {
		first := 1 + index/6*3
		m.addShard(0, first+index%3, first+(index+1)%3, first+(index+2)%3)
		m.Shards[index].Load.DiskBytes = map[bool]uint64{true: 256 << 20}[first == 1]
	}
	// The model derives a shard's bytes from its writes.
	loading := m.Shards[11].Load
	loading.WritesPerSecond, loading.BulkBytesPerSecond = 40_000, 40_000*256
	require.Empty(t, m.run(t, time.Minute))
	loading.WritesPerSecond, loading.BulkBytesPerSecond = 0, 0
	require.Empty(t, m.run(t, bulkLoadMemory-time.Second))
	require.Positive(t, countActions(m.run(t, 2*time.Second), MoveReplica))
}

func TestLeadersReturnToSlowNodeOnlyAfterItsRecoveryHasLasted(t *testing.T) {
	m := newModel(3)
	for index := range ids.NodeID(12) {
		m.addShard(0, 2+index%2, 3-index%2, 1)
	}
	m.Nodes[0].Load.UnhealthyReason = "it waits 30ms for a core"
	require.Empty(t, m.run(t, time.Second))
	m.Nodes[0].Load.UnhealthyReason = ""
	require.Empty(t, m.run(t, unhealthyMemory-time.Second))
	require.Positive(t, countActions(m.run(t, 2*time.Second), TransferLeader))
}

func TestReliefPrefersTargetThatSeparatesVoters(t *testing.T) {
	m := newModel(5)
	for index, zone := range []int{0, 0, 1, 1, 2} {
		m.Nodes[index].Zone = fmt.Sprint(zone)
	}
	// Node 5 has only just returned, so that repair does not use it yet, and it has more work than node 4.
	m.Nodes[4].LiveDuration = 0
	m.addShard(1000, 5)
	m.controller.Pin(0, Pin{m.Shards[0].ShardID(), time.Hour})
	for index := range ids.NodeID(9) {
		m.addShard(20_000, 1+index%3, 1+(index+1)%3, 1+(index+2)%3)
	}
	actions := m.decide()
	index := slices.IndexFunc(actions, func(action Action) bool {
		return action.Reason == ReasonCPU && action.Kind == MoveReplica && action.From != 3
	})
	require.EqualValues(t, 5, actions[index].To)
}
