package operations_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

func TestPrefixWithFiveReplicasServesWithTwoNodesDown(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{NodeCount: 5, SplitKeys: [][]byte{[]byte("p")}})
	cluster.mustRun("put", "order/1", "paid")
	cluster.run("cluster", "set-replicas", "4").RequireFailure(t, 3, "must be 3 or 5")
	cluster.run("cluster", "set-replicas", "5", "--prefix", "").RequireFailure(t, 3, "--prefix is empty")
	cluster.mustRun("cluster", "set-replicas", "5", "--prefix", "order/")
	waitUntil(t, "the prefix and the system shard have five voters", func() bool {
		return slices.EqualFunc(cluster.listAllShards(), []int{5, 3, 5}, func(shard *pb.ShardStatus, count int) bool {
			return !shard.Moving && !shard.Degraded && len(shard.Replicas) == count
		})
	})
	require.Contains(t, cluster.mustRun("cluster", "status", "--wait"), "5 of the system shard and of")
	cluster.run("node", "drain", "1").RequireFailure(t, 5, "shards need 5")

	require.NoError(t, errors.Join(cluster.Kill(0), cluster.Kill(1)))
	cluster.mustRun("put", "order/2", "paid")
	require.Equal(t, "paid\n", cluster.mustRun("get", "order/1"))
}

func TestInitWithFiveReplicasNeedsFiveNodes(t *testing.T) {
	t.Parallel()
	var addresses []string
	for range 5 {
		addresses = append(addresses, harness.StartNode(t, harness.GetBinary(t)).Address)
	}
	runOn := func(nodeCount int, arguments ...string) harness.Result {
		return harness.Run(t, append(arguments, "--endpoints", strings.Join(addresses[:nodeCount], ","))...)
	}
	runOn(4, "cluster", "init", "--replicas", "5").RequireFailure(t, 3, "need 5 active nodes")
	runOn(5, "cluster", "init", "--replicas", "5").RequireSuccess(t)
	require.Contains(t, runOn(5, "cluster", "status", "--wait").RequireSuccess(t), "5 of each shard")
	require.Len(t, decode(t, &pb.ListShardsResponse{}, runOn(5, "shard", "list", "-o", "json")).Shards[0].Route.Shard.Replicas, 5)
}
