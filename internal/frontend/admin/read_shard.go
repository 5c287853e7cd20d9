package admin

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/shard/kv"
)

const readBatchBytes = 1 << 20

// ReadShard implements pb.AdminServer.
func (s *Service) ReadShard(request *pb.ReadShardRequest, stream pb.Admin_ReadShardServer) error {
	// The wait ignores the caller's cancellation, so that the reader is always closed.
	reader, err := awaitNode(context.Background(), s, func(n *node.Node, done func(*kv.ShardReader, error)) {
		n.ReadShard(request.Start, done)
	})
	if err != nil {
		return err
	}
	defer reader.Close()
	batch := &pb.ReadShardResponse{Shard: reader.Shard, Index: uint64(reader.Index), LastVersion: uint64(reader.LastVersion)}
	batchBytes := 0
	var sendErr error
	err = reader.Scan(request.Start, func(record *pb.Record) bool {
		batch.Records = append(batch.Records, record)
		if batchBytes += record.SizeVT(); batchBytes >= readBatchBytes {
			sendErr = stream.Send(batch)
			batch, batchBytes = &pb.ReadShardResponse{}, 0
		}
		return sendErr == nil
	})
	switch {
	case sendErr != nil:
		return sendErr
	case err != nil:
		return status.Errorf(codes.Unavailable, "read shard %d: %v", reader.Shard.Id, err)
	}
	return stream.Send(batch)
}
