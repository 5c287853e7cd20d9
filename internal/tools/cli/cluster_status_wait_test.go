package cli

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
)

// fakeAdminNode is node 1 of clusterID, or in no cluster if that is empty. It reaches no other node.
type fakeAdminNode struct {
	pb.UnimplementedAdminServer
	clusterID           string
	unavailableReplicas []*pb.ShardStatus
}

func (n fakeAdminNode) GetNode(_ context.Context, request *pb.GetNodeRequest) (*pb.GetNodeResponse, error) {
	if request.NodeId != 0 {
		return nil, status.Errorf(codes.Unavailable, "node %d did not describe itself", request.NodeId)
	}
	return &pb.GetNodeResponse{ClusterId: n.clusterID, Node: &pb.Node{Id: 1, RestoresConflictValues: true}, UnavailableReplicas: n.unavailableReplicas}, nil
}

// ListShards gives node 2 a voter of shard 2 and a learner of shard 3. Shard 4 has no replica there, and no other shard exists.
func (fakeAdminNode) ListShards(_ context.Context, request *pb.ListShardsRequest) (*pb.ListShardsResponse, error) {
	replica := map[uint64]*pb.Replica{
		2: {NodeId: 2, Role: pb.Replica_ROLE_VOTER}, 3: {NodeId: 2, Role: pb.Replica_ROLE_LEARNER}, 4: {NodeId: 1, Role: pb.Replica_ROLE_VOTER},
	}[request.ShardId]
	if replica == nil {
		return nil, status.Errorf(codes.NotFound, "shard %d does not exist", request.ShardId)
	}
	shard := &pb.Shard{Id: request.ShardId, Replicas: []*pb.Replica{replica}}
	return &pb.ListShardsResponse{Shards: []*pb.ShardStatus{{Route: &pb.Route{Shard: shard}}}}, nil
}

func startFakeAdminNode(t *testing.T, clusterID string, unavailableReplicas ...*pb.ShardStatus) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	pb.RegisterAdminServer(server, fakeAdminNode{clusterID: clusterID, unavailableReplicas: unavailableReplicas})
	go func() { _ = server.Serve(listener) }() // It fails only after Stop.
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func newAdminClient(t *testing.T, endpoints ...string) *adminclient.Client {
	admin, err := adminclient.New(adminclient.Options{Endpoints: endpoints, DialTimeout: time.Minute})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, admin.Close()) })
	return admin
}

func TestCommandsLeaveAnEndpointThatIsInNoCluster(t *testing.T) {
	admin := newAdminClient(t, startFakeAdminNode(t, ""), startFakeAdminNode(t, "cluster"))
	node, err := admin.GetNode(t.Context(), &pb.GetNodeRequest{})
	require.NoError(t, err)
	require.Equal(t, "cluster", node.ClusterId)
}

// newClusterWithSilentNode reports node 2 as live, at an address that does not reach it.
func newClusterWithSilentNode(t *testing.T) (*voterChecker, *pb.GetClusterResponse) {
	address := startFakeAdminNode(t, "cluster")
	return &voterChecker{admin: newAdminClient(t, address)},
		&pb.GetClusterResponse{Nodes: []*pb.NodeStatus{{Node: &pb.Node{Id: 2, Address: address}, Live: true}}}
}

func TestStatusWaitUsesReportOfNodeThatItCannotAsk(t *testing.T) {
	checker, cluster := newClusterWithSilentNode(t)
	statusTime := time.Now().Add(time.Hour)
	cluster.Nodes[0].Load = &pb.NodeLoad{DamagedReplicaCount: 3, UnavailableReplicaShardIds: []uint64{3, 4, 5}}
	require.NoError(t, checker.checkOwnReports(t.Context(), cluster, statusTime), "no damaged replica is a voter")
	cluster.Nodes[0].Load.UnavailableReplicaShardIds = []uint64{5, 3, 2}
	require.ErrorContains(t, checker.checkOwnReports(t.Context(), cluster, statusTime), "the voter of shard 2 on node 2")
}

func TestStatusWaitNeedsLaterStatusForSilentNode(t *testing.T) {
	checker, cluster := newClusterWithSilentNode(t)
	require.ErrorContains(t, checker.checkOwnReports(t.Context(), cluster, time.Now()), "node 2 does not answer")
	require.NoError(t, checker.checkOwnReports(t.Context(), cluster, time.Now().Add(failureDetectionDelay)))
}

func TestStatusNamesCauseOfDegradedShard(t *testing.T) {
	const cause = "the disk of node 1 may be out of date, and nodes [2] have not answered"
	address := startFakeAdminNode(t, "cluster", &pb.ShardStatus{
		Route: &pb.Route{Shard: &pb.Shard{Id: 4}}, UnavailableReason: cause + "; if they are permanently lost, run 'splitkv node confirm-disk'",
	})
	admin, node := newAdminClient(t, address), &pb.NodeStatus{Node: &pb.Node{Id: 1, Address: address}, Live: true}
	cluster := &pb.GetClusterResponse{DegradedShardCount: 1, Nodes: []*pb.NodeStatus{node}}
	require.Empty(t, listDegradationCauses(t.Context(), admin, cluster, time.Minute), "the node has reported no unavailable replica")
	node.Load = &pb.NodeLoad{UnavailableReplicaShardIds: []uint64{4}}
	require.Equal(t, []string{"shard 4 on node 1: " + cause}, listDegradationCauses(t.Context(), admin, cluster, time.Minute))
	cluster.DegradedShardCount = 0
	require.Empty(t, listDegradationCauses(t.Context(), admin, cluster, time.Minute), "no shard is degraded")
}
