package operations_test

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/rpc"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

// A node of another cluster takes the address of a stopped leader.
func TestNoCallerFollowsAddressIntoOtherCluster(t *testing.T) {
	t.Parallel()
	ctx, cluster := harness.NewContext(t), startCluster(t, localcluster.Options{})
	clusterID := cluster.getStatus().ClusterId
	leaderID := ids.NodeID(cluster.listShards()[0].Route.LeaderNodeId)
	leaderIndex := cluster.FindIndex(leaderID)
	address := cluster.Endpoints()[leaderIndex]

	store, err := client.New(ctx, client.Config{Endpoints: []string{address}})
	require.NoError(t, err)
	defer store.Close()
	assert.Equal(t, clusterID, store.ClusterID())
	_, err = store.Put(ctx, "seat", []byte("first"), client.IfAbsent())
	require.NoError(t, err)
	admin, err := cluster.DialNode(leaderIndex)
	require.NoError(t, err)
	defer admin.Close()
	_, err = admin.GetNode(ctx, &pb.GetNodeRequest{})
	require.NoError(t, err)
	channel, err := rpc.Dial(address, nil)
	require.NoError(t, err)
	defer channel.Close()
	var header metadata.MD
	_, err = pb.NewKVClient(channel).GetRoutes(ctx, &pb.GetRoutesRequest{}, grpc.Header(&header))
	require.NoError(t, err)
	assert.Equal(t, []string{clusterID}, header.Get("splitkv-cluster-id"))
	assert.Equal(t, []string{formatID(leaderID)}, header.Get("splitkv-node-id"))

	require.NoError(t, cluster.Kill(leaderIndex))
	other := startCluster(t, localcluster.Options{NodeCount: 1, BasePort: int(netip.MustParseAddrPort(address).Port())})
	require.NoError(t, cluster.WaitUntilServing(ctx))

	_, err = store.Put(ctx, "seat", []byte("second"), client.IfAbsent())
	require.ErrorAs(t, err, new(*client.ConflictError))
	_, err = admin.SetAutomation(ctx, &pb.SetAutomationRequest{Frozen: true})
	require.ErrorContains(t, err, "but reached cluster")
	_, err = pb.NewKVClient(channel).Put(metadata.AppendToOutgoingContext(ctx, "splitkv-cluster-id", clusterID),
		&pb.PutRequest{Key: []byte("seat")}, grpc.WaitForReady(true))
	assert.Equal(t, codes.Unavailable, status.Code(err))

	// A new caller has only its endpoints, the first of which is now foreign.
	endpoints := strings.Join(append([]string{address}, slices.Delete(cluster.Endpoints(), leaderIndex, leaderIndex+1)...), ",")
	for range 10 {
		harness.Run(t, "--endpoints", endpoints, "put", "seat", "third", "--if-absent").RequireFailure(t, exitConflict, "first")
	}
	require.Contains(t, harness.Run(t, "--endpoints", endpoints, "cluster", "status").RequireSuccess(t), clusterID)
	cluster.run("node", "status", formatID(leaderID)).RequireFailure(t, exitUnavailable, "but reached cluster")
	for _, command := range [][]string{{"put", "seat", "fourth"}, {"shard", "list"}, {"backup", t.TempDir()}, {"bench", "onsale"}} {
		other.run(append(command, "--cluster-id", clusterID)...).RequireFailure(t, exitUnavailable, "but reached cluster")
	}
	index, err := cluster.AddNode(ctx)
	require.NoError(t, err)
	require.Contains(t, cluster.runOnNode(index, "node", "status").RequireSuccess(t), clusterID)

	other.run("get", "seat").RequireFailure(t, exitNotFound, "")
	require.False(t, other.getStatus().AutomationFrozen)
}

func TestIdleClientOutlivesItsEndpoints(t *testing.T) {
	t.Parallel()
	ctx, cluster := harness.NewContext(t), startCluster(t, localcluster.Options{NodeCount: 6})
	store, err := client.New(ctx, client.Config{Endpoints: cluster.Endpoints()[:3]})
	require.NoError(t, err)
	defer store.Close()
	for index := range 3 {
		cluster.runOnNode(5, "node", "drain", formatID(cluster.NodeID(index))).RequireSuccess(t)
		require.NoError(t, cluster.Stop(index))
	}
	_, err = store.Put(t.Context(), "key", nil)
	require.NoError(t, err)
}
