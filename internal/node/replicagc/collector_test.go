package replicagc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/routing"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

// newRoute returns a shard of all keys, whose only member has the ID of its node.
func newRoute(shardID, generation, memberID, term uint64) *pb.Route {
	return &pb.Route{LeaderNodeId: memberID, Term: term, Shard: &pb.Shard{
		Id: shardID, Generation: generation, NextReplicaId: memberID + 1, Replicas: []*pb.Replica{{ReplicaId: memberID, NodeId: memberID}},
	}}
}

func TestReplicaEndsOnlyOnLastingEvidence(t *testing.T) {
	const self, retireTimeout, never = 5, time.Minute, time.Hour
	const removed, retired = statepb.Catalog_STATE_REMOVED, statepb.Catalog_STATE_RETIRED
	own := newRoute(2, 3, self, 1)
	for name, test := range map[string]struct {
		route         *pb.Route
		applied       *pb.Shard
		expectedState statepb.Catalog_State
		expectedDelay time.Duration
	}{
		"member":                         {own, own.Shard, 0, never},
		"route from before it was added": {newRoute(2, 1, self-1, 1), own.Shard, 0, never},
		"replaced":                       {newRoute(2, 6, self+1, 1), own.Shard, removed, removalDelay},
		"removal applied":                {own, newRoute(2, 6, self+1, 1).Shard, removed, removalDelay},
		"child without a leader":         {newRoute(3, 4, self, 0), own.Shard, 0, never},
		"absent from that child":         {newRoute(3, 7, self+1, 0), own.Shard, removed, removalDelay},
		"established child":              {newRoute(3, 4, self, 1), own.Shard, retired, removalDelay + retireTimeout},
		"damaged parent":                 {newRoute(3, 4, self, 1), nil, retired, removalDelay},
	} {
		c := Collector{Self: self, Routes: routing.NewTable(), RetireTimeout: retireTimeout}
		c.Routes.Update(test.route)
		replicas := []Replica{{Record: &statepb.Catalog{Shard: own.Shard, ReplicaId: self}, Applied: test.applied, IsRemovalConfirmed: true}}
		now := time.Duration(0)
		for ; now < never; now += time.Second {
			if removals := c.Collect(replicas, now); removals != nil {
				require.Equal(t, []Removal{{0, test.expectedState}}, removals, name)
				break
			}
		}
		require.Equal(t, test.expectedDelay, now, name)
	}
}

func TestRemovedReplicaStaysUntilLeaderConfirmsOrShardSplits(t *testing.T) {
	own, next := newRoute(2, 3, 5, 1), newRoute(2, 6, 6, 1)
	c := Collector{Self: 5, Routes: routing.NewTable()}
	c.Routes.Update(next)
	replicas := []Replica{{Record: &statepb.Catalog{Shard: own.Shard, ReplicaId: 5}}}
	require.Empty(t, c.Collect(replicas, 0))
	require.Empty(t, c.Collect(replicas, time.Hour))
	c.Routes.Update(newRoute(3, 7, 6, 0))
	require.Len(t, c.Collect(replicas, time.Hour), 1)

	require.True(t, ConfirmsRemoval(&peerpb.RecoveryReply{Shard: next.Shard, ConfirmedLeader: true}, 5))
	require.False(t, ConfirmsRemoval(&peerpb.RecoveryReply{Shard: next.Shard}, 5))
	require.False(t, ConfirmsRemoval(&peerpb.RecoveryReply{Shard: own.Shard, ConfirmedLeader: true}, 5))
}
