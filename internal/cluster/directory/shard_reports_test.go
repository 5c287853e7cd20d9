package directory

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

func (c *testCluster) readShardReports() []*pb.ShardStatus {
	var shardIDs []uint64
	for _, id := range c.shards.keys {
		shardIDs = append(shardIDs, uint64(id))
	}
	statuses, err := await(c, func(done func([]*pb.ShardStatus, error)) {
		c.getSystemLeader().service.ReadShardReports(shardIDs, false, done)
	})
	require.NoError(c.t, err)
	require.Len(c.t, statuses, len(shardIDs))
	return statuses
}

func TestShardReportsAgeAndEndWithTheirNode(t *testing.T) {
	c := newTestCluster(t, clusterOptions{nodeCount: 40, shardCount: 3000, backgroundRate: 1}) // more than one page
	c.scheduler.RunFor(liveTimeout)
	systemNodes := c.shards.get(ids.SystemShard).listVoters()
	paused := c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool {
		return n.service.upstream.getRelayID() != 0 && !slices.Contains(systemNodes, n)
	})]
	paused.process.Pause()
	const pauseDuration = 2 * time.Second
	c.scheduler.RunFor(pauseDuration)
	for index, status := range c.readShardReports() {
		s, age := c.shards.values[index], time.Duration(float64(status.AgeSeconds)*float64(time.Second))
		require.True(t, status.Route.Shard.EqualVT(s.descriptor))
		if s.leader == paused {
			require.Greater(t, age, pauseDuration+statusPeriod)
		} else {
			require.Less(t, age, liveTimeout)
		}
	}
	c.scheduler.RunFor(liveTimeout)
	for index, status := range c.readShardReports() {
		s := c.shards.values[index]
		require.Equal(t, s.leader == paused, status.Route == nil)
		require.Equal(t, s.leader != paused && slices.Contains(s.listVoters(), paused), status.Degraded)
	}
}
