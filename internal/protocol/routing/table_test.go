package routing

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

const keyCount = 16

func newRoute(id, generation uint64, start, end []byte, leader, term uint64) *pb.Route {
	replicas := []*pb.Replica{{NodeId: 1}, {NodeId: 2}, {NodeId: 3}}
	return &pb.Route{
		Shard:        &pb.Shard{Id: id, Generation: generation, Start: start, End: end, Replicas: replicas},
		LeaderNodeId: leader, Term: term,
	}
}

// drawHistory returns every route of a random history of splits, membership changes and elections.
func drawHistory(t *rapid.T) []*pb.Route {
	live := []*pb.Route{newRoute(2, 1, nil, nil, 1, 1)}
	history, nextID := slices.Clone(live), uint64(3)
	for range rapid.IntRange(0, 30).Draw(t, "steps") {
		key := []byte{byte(rapid.IntRange(1, keyCount-1).Draw(t, "key"))}
		index := slices.IndexFunc(live, func(r *pb.Route) bool { return r.Shard.Range().Contains(key) })
		route, shard := live[index], live[index].Shard
		switch step := rapid.IntRange(0, 3).Draw(t, "step"); {
		case step == 0:
			live[index] = newRoute(shard.Id, shard.Generation, shard.Start, shard.End, route.Term%3+1, route.Term+1)
		case step == 1 || slices.Equal(key, shard.Start):
			live[index] = newRoute(shard.Id, shard.Generation+1, shard.Start, shard.End, route.LeaderNodeId, route.Term)
		default:
			live[index] = newRoute(nextID, shard.Generation+1, shard.Start, key, 1, 1)
			live = append(live, newRoute(nextID+1, shard.Generation+1, key, shard.End, 2, 1))
			history = append(history, live[len(live)-1])
			nextID += 2
		}
		history = append(history, live[index])
	}
	return history
}

func TestTableMatchesPerKeyModelInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		history := drawHistory(t)
		table := NewTable()
		var model [keyCount]*pb.Route
		for _, route := range rapid.SliceOfN(rapid.SampledFrom(history), 1, 40).Draw(t, "updates") {
			changed := false
			for key, known := range model {
				if route.Shard.Range().Contains([]byte{byte(key)}) &&
					(known == nil || route.Shard.Generation > known.Shard.Generation ||
						route.Shard.Generation == known.Shard.Generation && route.Term > known.Term) {
					model[key], changed = route, true
				}
			}
			require.Equal(t, changed, table.Update(route))
			for key, expected := range model {
				require.Same(t, expected, table.Lookup([]byte{byte(key)}))
			}
		}

		for _, route := range history {
			var expectedRoute *pb.Route
			var expectedList []*pb.Route
			superseded := true
			for key, known := range model {
				if !route.Shard.Range().Contains([]byte{byte(key)}) {
					continue
				}
				if known != nil && !slices.Contains(expectedList, known) {
					expectedList = append(expectedList, known)
				}
				if known.GetShard().GetId() == route.Shard.Id {
					expectedRoute = known
				}
				superseded = superseded && expectedRoute == nil && known.GetShard().GetGeneration() > route.Shard.Generation
			}
			require.Same(t, expectedRoute, table.Get(ids.ShardID(route.Shard.Id)))
			require.Equal(t, expectedList, table.List(route.Shard.Range()))
			require.Equal(t, superseded, table.IsSuperseded(route.Shard))
		}
	})
}

func TestSystemShardOwnsNoUserKey(t *testing.T) {
	table := NewTable()
	system := newRoute(uint64(ids.SystemShard), 1, nil, nil, 1, 1)
	require.True(t, table.Update(system))
	require.Nil(t, table.Lookup([]byte("a")))
	require.Empty(t, table.List(keys.Range{}))

	require.True(t, table.Update(newRoute(2, 9, nil, nil, 1, 1)))
	require.Same(t, system, table.Get(ids.SystemShard))
	require.False(t, table.IsSuperseded(system.Shard))
}

func TestLeaderHint(t *testing.T) {
	table := NewTable()
	require.True(t, table.Update(newRoute(2, 1, nil, nil, 0, 5)))
	require.True(t, table.Update(newRoute(2, 1, nil, nil, 3, 5)), "the term's first leader")
	require.False(t, table.Update(newRoute(2, 1, nil, nil, 0, 5)))
	require.False(t, table.Update(newRoute(2, 1, nil, nil, 1, 4)))

	require.True(t, table.Update(newRoute(2, 2, nil, nil, 0, 0)))
	require.EqualValues(t, 3, table.Get(2).LeaderNodeId, "the leader is still a member")

	withoutLeader := newRoute(2, 3, nil, nil, 0, 0)
	withoutLeader.Shard.Replicas = withoutLeader.Shard.Replicas[:2]
	require.True(t, table.Update(withoutLeader))
	require.Zero(t, table.Get(2).LeaderNodeId)
}

func newNumberedRoute(index int, term uint64) *pb.Route {
	return newRoute(uint64(index+3), 2, fmt.Appendf(nil, "%05d", index), fmt.Appendf(nil, "%05d", index+1), 1, term)
}

func TestLookupSeesNoGapDuringUpdates(t *testing.T) {
	table := NewTable()
	table.Update(newRoute(2, 1, nil, nil, 1, 1))
	var group sync.WaitGroup
	group.Go(func() {
		for index := range 2000 {
			table.Update(newNumberedRoute(index, 1))
		}
	})
	for index := range 20_000 {
		require.NotNil(t, table.Lookup(fmt.Appendf(nil, "%05d", index%2000)))
	}
	group.Wait()
}

func BenchmarkTable(b *testing.B) {
	table := NewTable()
	for index := range 10_000 {
		table.Update(newNumberedRoute(index, 1))
	}
	b.Run("Lookup", func(b *testing.B) {
		key := []byte("04242#seat")
		for b.Loop() {
			table.Lookup(key)
		}
	})
	b.Run("Update", func(b *testing.B) {
		for term := uint64(2); b.Loop(); term++ {
			table.Update(newNumberedRoute(int(term%10_000), term))
		}
	})
}
