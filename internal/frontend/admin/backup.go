package admin

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/cluster/capture"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/piece"
	"github.com/finchline/splitkv/internal/storage"
)

const (
	// A node whose disk is low ends a read whose client accepts no batch for sendStallTimeout.
	sendStallTimeout = 10 * time.Second
	// releaseTimeout covers the sweep of an abandoned intent.
	releaseTimeout      = 6 * time.Second
	releasePollInterval = 50 * time.Millisecond
)

// CaptureCluster implements pb.AdminServer.
func (s *Service) CaptureCluster(ctx context.Context, _ *pb.CaptureClusterRequest) (*pb.CaptureClusterResponse, error) {
	return awaitNode(ctx, s, func(n *node.Node, done func(*pb.CaptureClusterResponse, error)) {
		context.AfterFunc(ctx, n.CaptureCluster(func(response *pb.CaptureClusterResponse, err error) {
			done(response, convertCaptureError(err))
		}))
	})
}

// RetainCapture implements pb.AdminServer.
func (s *Service) RetainCapture(_ context.Context, request *pb.RetainCaptureRequest) (*pb.RetainCaptureResponse, error) {
	started, err := s.GetStartedNode()
	if err != nil {
		return nil, err
	}
	retention := pb.CaptureRetention
	if request.Discard {
		retention = 0
	}
	byteCount, err := started.Captures().Retain(request.CaptureId, retention)
	return &pb.RetainCaptureResponse{ByteCount: uint64(byteCount)}, convertCaptureError(err)
}

func convertCaptureError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, capture.ErrNotFound):
		return status.Error(codes.NotFound, err.Error())
	case storage.IsCorruption(err):
		return status.Error(codes.DataLoss, err.Error())
	default:
		return status.Error(codes.Unavailable, err.Error())
	}
}

func (s *Service) openReader(request *pb.ReadShardRequest) (*kv.ShardReader, error) {
	// The wait ignores the caller's cancellation, so that the reader is always closed.
	return awaitNode(context.Background(), s, func(n *node.Node, done func(*kv.ShardReader, error)) {
		if request.CaptureId == 0 {
			n.ReadShard(request.Start, done)
			return
		}
		reader, err := n.Captures().OpenShard(request.CaptureId, ids.ShardID(request.ShardId))
		done(reader, convertCaptureError(err))
	})
}

// openResolvedReader waits for the release of the shard's present intents, unless a capture decides them.
// A later intent's transaction had not been acknowledged when the backup began, so the reader may omit it.
func (s *Service) openResolvedReader(ctx context.Context, request *pb.ReadShardRequest) (*kv.ShardReader, error) {
	reader, err := s.openReader(request)
	if err != nil || request.CaptureId != 0 {
		return reader, err
	}
	ctx, cancel := context.WithTimeout(ctx, releaseTimeout)
	defer cancel()
	for earlier := reader.Reader.Locks; err == nil && reader.HasEarlierIntent(earlier, request.LostShards); reader, err = s.openReader(request) {
		reader.Close()
		select {
		case <-time.After(releasePollInterval):
		case <-ctx.Done():
			return nil, status.Errorf(codes.Unavailable,
				"read shard %d: a transaction kept its locks for %v; the shard of its first operation may be unavailable", reader.Shard.Id, releaseTimeout)
		}
	}
	return reader, err
}

func (s *Service) openBackupReader(ctx context.Context, request *pb.ReadShardRequest) (*kv.ShardReader, error) {
	requested := keys.Range{Start: request.Start, End: request.End}
	if requested.IsEmpty() || !keys.IsPartitionBoundary(request.End) {
		return nil, status.Errorf(codes.InvalidArgument, "end is %.100q; expected a partition boundary after start", request.End)
	}
	reader, err := s.openResolvedReader(ctx, request)
	if err != nil {
		return nil, err
	}
	reader.Shard = reader.Shard.CloneVT()
	reader.Shard.End = reader.Shard.Range().Intersect(requested).End
	// The log time of an idle shard does not reach the expiry.
	if now, isConfirmed := s.node.Load().ReadClusterTime(); isConfirmed && now > reader.MissingResultsExpiry {
		reader.MissingResultsExpiry = 0
	}
	return reader, nil
}

func newScanError(reader *kv.ShardReader, err error) error {
	if errors.As(err, new(kv.FencedError)) {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	return status.Errorf(codes.Unavailable, "read shard %d: %v", reader.Shard.Id, err)
}

func newRevokedError(reader *kv.ShardReader, request *pb.ReadShardRequest) error {
	if request.CaptureId != 0 {
		return convertCaptureError(capture.ErrNotFound)
	}
	return newScanError(reader, storage.ErrClosed)
}

// ReadShard implements pb.AdminServer.
func (s *Service) ReadShard(request *pb.ReadShardRequest, stream pb.Admin_ReadShardServer) error {
	reader, err := s.openBackupReader(stream.Context(), request)
	if err != nil {
		return err
	}
	return serveReader(reader, request, stream.Send, s.node.Load().IsDiskLow)
}

// serveReader runs sendShard, but returns early once the node needs the files that reader pins.
// send blocks for as long as the client stalls, and only the handler's return interrupts it.
func serveReader(reader *kv.ShardReader, request *pb.ReadShardRequest, send func(*pb.ReadShardResponse) error, isDiskLow func() bool) error {
	// stallTicker runs only during a send.
	stallTicker := time.NewTicker(sendStallTimeout)
	stallTicker.Stop()
	result := make(chan error, 1)
	go func() {
		result <- sendShard(reader, request, func(batch *pb.ReadShardResponse) error {
			stallTicker.Reset(sendStallTimeout)
			defer stallTicker.Stop()
			return send(batch)
		})
	}()
	for {
		select {
		case err := <-result:
			return err
		case <-reader.Revoked:
			return newRevokedError(reader, request)
		case <-stallTicker.C:
			if isDiskLow() {
				return status.Errorf(codes.Unavailable, "read shard %d: the client accepted no batch for %v, and the node is low on disk space",
					reader.Shard.Id, sendStallTimeout)
			}
		}
	}
}

// sendShard streams the rows of reader from request.Start, and closes it.
func sendShard(reader *kv.ShardReader, request *pb.ReadShardRequest, send func(*pb.ReadShardResponse) error) error {
	defer reader.Close()
	batch := &pb.ReadShardResponse{Shard: reader.Shard, Index: uint64(reader.Index), LastVersion: uint64(reader.LastVersion)}
	batch.LacksIdempotencyResults, batch.NamesLockedKeys = reader.LacksIdempotencyResults(), true
	if batch.LacksIdempotencyResults && !request.AcceptsMissingResults {
		return status.Errorf(codes.FailedPrecondition, "read shard %d: it was restored without idempotency keys, which this command cannot record; "+
			"upgrade the command, or wait until %v after the restore", reader.Shard.Id, pb.IdempotencyWindow)
	}
	start, batchBytes := request.Start, 0
	var sendErr error
	sendIfFull := func(addedBytes int) (more bool) {
		if batchBytes += addedBytes; batchBytes >= piece.BlockBytes {
			sendErr = send(batch)
			batch, batchBytes = &pb.ReadShardResponse{}, 0
		}
		return sendErr == nil
	}
	for _, key := range reader.ListUndecidedKeys(start, request.LostShards) {
		if batch.LockedKeys = append(batch.LockedKeys, key); !sendIfFull(len(key)) {
			return sendErr
		}
	}
	err := reader.Scan(start, func(record *pb.Record) bool {
		batch.Records = append(batch.Records, record)
		return sendIfFull(record.SizeVT())
	})
	if err == nil && sendErr == nil {
		err = reader.ScanIdempotencyResults(start, func(result *pb.IdempotencyResult) bool {
			batch.IdempotencyResults = append(batch.IdempotencyResults, result)
			return sendIfFull(result.SizeVT())
		})
	}
	switch {
	case sendErr != nil:
		return sendErr
	case err != nil:
		return newScanError(reader, err)
	}
	return send(batch)
}
