package adminclient

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// cutOffNode is cut off from the system shard, or in no cluster if clusterID is empty.
type cutOffNode struct {
	pb.UnimplementedAdminServer
	clusterID string
}

func (n cutOffNode) GetNode(context.Context, *pb.GetNodeRequest) (*pb.GetNodeResponse, error) {
	return &pb.GetNodeResponse{Node: &pb.Node{RestoresConflictValues: true}, ClusterId: n.clusterID, CutOff: n.clusterID != ""}, nil
}

func (cutOffNode) GetCluster(context.Context, *pb.GetClusterRequest) (*pb.GetClusterResponse, error) {
	return &pb.GetClusterResponse{}, nil
}

func TestCutOffMemberPrecedesNodeInNoCluster(t *testing.T) {
	options := Options{DialTimeout: time.Minute}
	for _, clusterID := range []string{"", "", "cluster"} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := grpc.NewServer()
		pb.RegisterAdminServer(server, cutOffNode{clusterID: clusterID})
		go func() { _ = server.Serve(listener) }() // It fails only after Stop.
		t.Cleanup(server.Stop)
		options.Endpoints = append(options.Endpoints, listener.Addr().String())
	}
	admin, err := New(options)
	require.NoError(t, err)
	defer admin.Close()
	for range 3 {
		node, err := admin.GetNode(t.Context(), &pb.GetNodeRequest{})
		require.NoError(t, err)
		require.Equal(t, "cluster", node.ClusterId)
		_, err = admin.GetCluster(t.Context(), &pb.GetClusterRequest{}) // Its response makes the client select again.
		require.NoError(t, err)
	}
}
