package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// newMergeModel has a large shard at its usual load, and then an empty one that an automatic split has made.
func newMergeModel(rightVoters ...ids.NodeID) *model {
	m := newModel(6)
	m.Merge = MergePolicy{Delay: time.Minute, SplitBytes: 50 << 30}
	m.addShard(2000, 1, 2, 3)
	m.addShard(0, rightVoters...)
	m.Shards[0].Load.DiskBytes, m.Shards[1].Load.DiskBytes, m.Shards[1].StartIsAutomatic = 25<<30, 0, true
	return m
}

// runUntilMerge returns the moves for a merge, and the merge if one begins within duration.
func (m *model) runUntilMerge(t *testing.T, duration time.Duration) (actions []Action) {
	for end := m.now + duration; m.now < end; {
		for _, action := range m.decide() {
			if action.Reason == ReasonCold {
				actions = append(actions, action)
			}
			if action.Kind == MergeShards {
				return actions
			}
			m.apply(t, action)
		}
	}
	return actions
}

func TestColdChildMovesWithinItsZonesAndThenMerges(t *testing.T) {
	m := newMergeModel(6, 4, 5)
	for index := range m.Nodes {
		m.Nodes[index].Zone = string(rune('a' + index%3))
	}
	require.Empty(t, m.runUntilMerge(t, m.Merge.Delay-time.Second))
	actions := m.runUntilMerge(t, 10*time.Second)
	require.Len(t, actions, 4)
	for _, move := range actions[:3] {
		require.Equal(t, Action{Kind: MoveReplica, Shard: 3, From: move.To + 3, To: move.To, Reason: ReasonCold}, move)
	}
	require.Equal(t, Action{Kind: MergeShards, Shard: 2, Next: 3, Reason: ReasonCold}, actions[3])
}

func TestNoMergeUnlessEveryConditionHolds(t *testing.T) {
	for name, change := range map[string]func(*model){
		"manual boundary":   func(m *model) { m.Shards[1].StartIsAutomatic = false },
		"frozen":            func(m *model) { m.Frozen = true },
		"warm":              func(m *model) { m.Shards[1].Load.WritesPerSecond = 200 },
		"hot neighbor":      func(m *model) { m.Shards[0].Load.WritesPerSecond = 10_000 },
		"large":             func(m *model) { m.Shards[1].Load.DiskBytes = 2 << 30 },
		"close to a split":  func(m *model) { m.Shards[0].Load.DiskBytes = 45 << 30 },
		"silent node":       func(m *model) { m.Nodes[2].Health = Suspect },
		"five replicas due": func(m *model) { m.Replication = &pb.ReplicationPolicy{Prefixes: [][]byte{[]byte("0003")}} },
	} {
		t.Run(name, func(t *testing.T) {
			m := newMergeModel(1, 2, 3)
			change(m)
			require.Empty(t, m.runUntilMerge(t, 3*m.Merge.Delay))
		})
	}
}

func TestEachBurstRestartsTheMergeDelay(t *testing.T) {
	m := newMergeModel(1, 2, 3)
	for range 5 {
		require.Empty(t, m.runUntilMerge(t, m.Merge.Delay*2/3))
		m.Shards[1].Load.WritesPerSecond = 500
		require.Empty(t, m.runUntilMerge(t, 5*time.Second))
		m.Shards[1].Load.WritesPerSecond = 0
	}
	require.True(t, slices.ContainsFunc(m.runUntilMerge(t, 2*m.Merge.Delay), func(action Action) bool { return action.Kind == MergeShards }))
}
