package admin

import (
	"bytes"
	"context"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
)

// listingServer serves pages of a fixed listing.
type listingServer struct {
	pb.UnimplementedAdminServer
	shards []*pb.ShardStatus
}

func (s listingServer) ListShards(_ context.Context, request *pb.ListShardsRequest) (*pb.ListShardsResponse, error) {
	if !request.AllowPartial {
		return &pb.ListShardsResponse{Shards: s.shards}, nil
	}
	return newShardPage(s.shards[slices.IndexFunc(s.shards, func(shard *pb.ShardStatus) bool {
		return bytes.Compare(shard.Route.Shard.Start, request.Start) >= 0
	}):]), nil
}

func TestListingExceedsTheMessageLimit(t *testing.T) {
	var expected []*pb.ShardStatus
	split := &pb.Split{Key: make([]byte, 1<<20)}
	for index := range byte(40) {
		expected = append(expected, &pb.ShardStatus{Route: &pb.Route{Shard: &pb.Shard{Start: []byte{index}}}, Split: split})
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	pb.RegisterAdminServer(server, listingServer{shards: expected})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	admin, err := adminclient.New(adminclient.Options{Endpoints: []string{listener.Addr().String()}})
	require.NoError(t, err)
	defer admin.Close()

	listing, err := admin.ListShards(t.Context(), &pb.ListShardsRequest{})
	require.NoError(t, err)
	require.True(t, listing.EqualVT(&pb.ListShardsResponse{Shards: expected}))
}
