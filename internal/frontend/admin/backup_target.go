package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/shard/piece"
)

const maxLocationBytes = 1024

// openTarget returns the target's store, in which the node may write file.
func openTarget(ctx context.Context, target *pb.BackupTarget, file, expectedSuffix string) (objectstore.Store, error) {
	if target.GetToken() == "" || strings.Contains(file, "/") || !strings.HasSuffix(file, expectedSuffix) {
		return nil, status.Errorf(codes.InvalidArgument, "expected a token, and a file name that ends in %s", expectedSuffix)
	}
	store, err := objectstore.Open(target.Location)
	if err != nil {
		return nil, convertTargetError(err)
	}
	token, err := objectstore.ReadObject(ctx, store, pb.BackupTokenFile)
	if err == nil && string(token) != target.Token {
		err = fmt.Errorf("%s in %s has another token", pb.BackupTokenFile, store)
	}
	return objectstore.RequireMarker(store, pb.BackupTokenFile), convertTargetError(err)
}

func convertTargetError(err error) error {
	if err == nil {
		return nil
	}
	return status.Error(codes.FailedPrecondition, err.Error())
}

// ProbeTarget implements pb.AdminServer.
func (s *Service) ProbeTarget(ctx context.Context, request *pb.ProbeTargetRequest) (*pb.ProbeTargetResponse, error) {
	store, err := openTarget(ctx, request.Target, request.File, objectstore.TemporarySuffix)
	if err != nil {
		return nil, err
	}
	return &pb.ProbeTargetResponse{}, convertTargetError(objectstore.WriteObject(ctx, store, request.File, []byte(request.Target.Token)))
}

// WritePiece implements pb.AdminServer.
func (s *Service) WritePiece(request *pb.WritePieceRequest, stream pb.Admin_WritePieceServer) error {
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	if request.Shard == nil {
		return status.Error(codes.InvalidArgument, "shard is not set")
	}
	store, err := openTarget(ctx, request.Target, request.File, piece.FileSuffix)
	if err != nil {
		return err
	}
	reader, err := s.openBackupReader(ctx, request.Shard)
	if err != nil {
		return err
	}
	// The writer waits neither for the caller nor, once its files are revoked, for the store.
	responses := make(chan *pb.WritePieceResponse, 1)
	responses <- &pb.WritePieceResponse{ShardId: reader.Shard.Id}
	writer := piece.Writer{Store: store, Reader: reader, Yielder: &s.pieceYielder, ReportProgress: func(recordCount, byteCount int) {
		select {
		case responses <- &pb.WritePieceResponse{RecordCount: uint64(recordCount), ByteCount: uint64(byteCount)}:
		default:
		}
	}}
	go func() {
		select {
		case <-reader.Revoked:
			cancel(newRevokedError(reader, request.Shard))
		case <-ctx.Done():
		}
	}()
	var written piece.Descriptor
	var writeErr error
	go func() {
		defer close(responses)
		defer reader.Close()
		written, writeErr = writer.WritePiece(ctx, request.File, request.Shard.Start)
	}()
	for response := range responses {
		if err := stream.Send(response); err != nil {
			return err
		}
	}
	switch _, isScanError := errors.AsType[piece.ScanError](writeErr); {
	case writeErr == nil:
		entry, _ := json.Marshal(written) // cannot fail
		return stream.Send(&pb.WritePieceResponse{RecordCount: uint64(written.RecordCount), ByteCount: uint64(written.ByteCount), ManifestEntry: entry})
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case isScanError:
		return newScanError(reader, writeErr)
	}
	return convertTargetError(writeErr)
}

// SetArchive implements pb.AdminServer.
func (s *Service) SetArchive(ctx context.Context, request *pb.SetArchiveRequest) (*pb.SetArchiveResponse, error) {
	if request.Archive.IsRunning() {
		if store, err := objectstore.Open(request.Archive.Location); err != nil {
			return nil, status.Error(codes.InvalidArgument, err.Error())
		} else if store.String() != request.Archive.Location || len(store.String()) > maxLocationBytes {
			return nil, status.Errorf(codes.InvalidArgument, "location must be absolute, without a final slash, and at most %d bytes", maxLocationBytes)
		}
	}
	return awaitNode(ctx, s, func(n *node.Node, done func(*pb.SetArchiveResponse, error)) {
		n.Directory().SetArchive(request, n.ClusterTime(), done)
	})
}
