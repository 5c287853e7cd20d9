package admin

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

// ListShards implements pb.AdminServer.
func (s *Service) ListShards(ctx context.Context, request *pb.ListShardsRequest) (*pb.ListShardsResponse, error) {
	if request.ShardId == 0 {
		shards, err := s.listRange(ctx, keys.Range{Start: request.Start, End: request.End})
		if request.AllowPartial {
			return newShardPage(shards), err
		}
		return &pb.ListShardsResponse{Shards: shards}, err
	}
	shardID := ids.ShardID(request.ShardId)
	shard, err := s.getStatus(ctx, shardID)
	if started := s.node.Load(); status.Code(err) == codes.Unavailable && started != nil {
		if route := started.Routes().Get(shardID); route != nil {
			shard, err = describeUnavailable(started, route, status.Convert(err).Message(), listLocalReasons(started)), nil
		}
	}
	return &pb.ListShardsResponse{Shards: []*pb.ShardStatus{shard}}, err
}

// newShardPage returns a prefix of shards that is well within the limit on a message's size.
func newShardPage(shards []*pb.ShardStatus) *pb.ListShardsResponse {
	const maxPageBytes = 16 << 20
	size := 0
	for index, shard := range shards {
		if size >= maxPageBytes {
			return &pb.ListShardsResponse{Shards: shards[:index], NextStart: shard.Route.Shard.Start}
		}
		size += shard.SizeVT()
	}
	return &pb.ListShardsResponse{Shards: shards}
}

func (s *Service) newStatusReader() (statusReader, error) {
	started, err := s.GetStartedNode()
	if err != nil {
		return statusReader{}, err
	}
	return statusReader{node: started, directory: started.Directory(), address: s.options.Self.Address}, nil
}

func (s *Service) getStatus(ctx context.Context, shardID ids.ShardID) (*pb.ShardStatus, error) {
	reader, err := s.newStatusReader()
	if err != nil {
		return nil, err
	}
	return reader.getStatus(ctx, shardID)
}

func (s *Service) listRange(ctx context.Context, span keys.Range) ([]*pb.ShardStatus, error) {
	reader, err := s.newStatusReader()
	if err != nil {
		return nil, err
	}
	return reader.listRange(ctx, span, false)
}
