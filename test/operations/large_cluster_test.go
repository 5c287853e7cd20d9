package operations_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

// The cluster has more nodes than one init calls, one listing asks, or report without a relay.
func TestStatusOfLargeClusterComesFromReports(t *testing.T) {
	t.Parallel()
	const nodeCount, shardCount = 40, 80
	var splitKeys [][]byte
	for index := range shardCount - 1 {
		splitKeys = append(splitKeys, []byte{'0' + byte(index)})
	}
	cluster := harness.StartCluster(t, localcluster.Options{
		NodeCount: nodeCount, SplitKeys: splitKeys, NodeArguments: []string{"--dead-node-timeout", "1h"},
	})
	status := decode(t, &pb.GetClusterResponse{}, harness.RunOn(t, cluster, "cluster", "status", "--wait", "-o", "json"))
	require.EqualValues(t, shardCount, status.ShardCount)
	waitUntil(t, "every shard's status is from a report", func() bool {
		listing := decode(t, &pb.ListShardsResponse{}, harness.RunOn(t, cluster, "shard", "list", "-o", "json"))
		return len(listing.Shards) == shardCount && !slices.ContainsFunc(listing.Shards, func(shard *pb.ShardStatus) bool {
			return shard.AgeSeconds == 0 || len(shard.Route.Addresses) != 3
		})
	})

	require.NoError(t, cluster.Kill(nodeCount-1))
	waitUntil(t, "the killed node's shards are degraded and serve", func() bool {
		status = decode(t, &pb.GetClusterResponse{}, harness.RunOn(t, cluster, "cluster", "status", "-o", "json"))
		killed, err := status.FindNode(cluster.NodeID(nodeCount - 1))
		require.NoError(t, err)
		return len(status.UnavailableShards) == 0 && status.DegradedShardCount > 0 &&
			status.DegradedShardCount == killed.Load.GetReplicaCount()
	})
}
