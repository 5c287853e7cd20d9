package backup

import (
	"context"
	"errors"
	"io"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
)

// ClusterSource is the Source for a running cluster.
type ClusterSource struct {
	// Admin reaches any node.
	Admin *adminclient.Client
	// Dial returns a client of the given nodes.
	Dial func(addresses ...string) (*adminclient.Client, error)
}

// ListRoutes implements Source from a node's cache, which needs no system shard.
func (s ClusterSource) ListRoutes(ctx context.Context, span keys.Range) ([]*pb.Route, error) {
	response, err := pb.NewKVClient(s.Admin).GetRoutes(ctx, &pb.GetRoutesRequest{Start: span.Start, End: span.End})
	return response.GetRoutes(), err
}

// ReadShard implements Source.
func (s ClusterSource) ReadShard(
	ctx context.Context, address string, start []byte, visit func(*pb.ReadShardResponse) error,
) error {
	node, err := s.Dial(address)
	if err != nil {
		return err
	}
	defer node.Close()
	stream, err := node.ReadShard(ctx, &pb.ReadShardRequest{Start: start})
	for err == nil {
		var message *pb.ReadShardResponse
		if message, err = stream.Recv(); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = visit(message)
		}
	}
	return err
}

// GetClusterID implements Source.
func (s ClusterSource) GetClusterID(ctx context.Context) (string, error) {
	response, err := s.Admin.GetNode(ctx, &pb.GetNodeRequest{})
	return response.GetClusterId(), err
}
