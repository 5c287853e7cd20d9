package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/node/gateway"
	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
	"github.com/finchline/splitkv/internal/shard/piece"
)

// maxPieceReaderCount bounds the memory of the blocks that restores hold on a node.
const maxPieceReaderCount = 16

var errLoadEnded = errors.New("the mark is divided or deleted, or has met a conflict")

// readPieceSource calls read once source has proved the caller's access.
func (s *Service) readPieceSource(ctx context.Context, source *pb.PieceSource, read func(objectstore.Store, *piece.Descriptor) error) error {
	var descriptor piece.Descriptor
	if err := json.Unmarshal(source.GetManifestEntry(), &descriptor); err != nil || !strings.HasSuffix(descriptor.File, piece.FileSuffix) {
		return status.Errorf(codes.InvalidArgument, "manifest_entry must be JSON with a file name that ends in %s", piece.FileSuffix)
	}
	if err := s.pieceReaders.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.pieceReaders.Release(1)
	store, err := objectstore.Open(source.Location)
	if err != nil {
		return convertTargetError(err)
	}
	if digest, err := piece.ComputePrefixDigest(ctx, store, descriptor.File); err != nil {
		return convertTargetError(err)
	} else if !bytes.Equal(digest, source.PrefixDigest) {
		return status.Errorf(codes.FailedPrecondition, "%s in %s does not match prefix_digest", descriptor.File, store)
	}
	return read(store, &descriptor)
}

// VerifyPiece implements pb.AdminServer.
func (s *Service) VerifyPiece(request *pb.VerifyPieceRequest, stream pb.Admin_VerifyPieceServer) error {
	return s.readPieceSource(stream.Context(), request.Source, func(store objectstore.Store, descriptor *piece.Descriptor) error {
		return piece.Verify(stream.Context(), store, descriptor, request.SectionBytes, func(section *pb.PieceSection) error {
			return stream.Send(&pb.VerifyPieceResponse{Section: section})
		})
	})
}

// LoadSection implements pb.AdminServer.
func (s *Service) LoadSection(ctx context.Context, request *pb.LoadSectionRequest) (*pb.LoadSectionResponse, error) {
	if request.Section == nil || request.Mark == nil {
		return nil, status.Error(codes.InvalidArgument, "section and mark must be set")
	}
	err := s.readPieceSource(ctx, request.Source, func(store objectstore.Store, descriptor *piece.Descriptor) error {
		mark := request.Mark
		first, err := s.executeMarkedLoad(ctx, mark, pb.LoadMarkRequest_ACTION_READ, 0, nil)
		if err != nil {
			return err
		}
		last := first
		return piece.ReadSection(ctx, store, descriptor.File, request.Section, func(content *pb.LoadRequest, _ int) error {
			for {
				if state := last.Mark; state.GetGeneration() != mark.Generation || len(state.GetChildStarts()) > 0 ||
					state.GetConflictCount() > first.Mark.GetConflictCount() || mark.Generation == 0 {
					return errLoadEnded
				}
				records := piece.SelectNextLoad(content.Records, mark.Start, last.Mark.LastKey)
				if len(records) == 0 {
					return nil
				}
				if last, err = s.executeMarkedLoad(ctx, mark, pb.LoadMarkRequest_ACTION_ADVANCE, last.Version, records); err != nil {
					return err
				}
			}
		})
	})
	if errors.Is(err, errLoadEnded) {
		err = nil
	}
	return &pb.LoadSectionResponse{}, err
}

// executeMarkedLoad repeats the load only while its shard is overloaded.
func (s *Service) executeMarkedLoad(
	ctx context.Context, mark *pb.LoadMarkRequest, action pb.LoadMarkRequest_Action, shardVersion uint64, records []*pb.Record,
) (response *pb.Response, err error) {
	started, err := s.GetStartedNode()
	if err != nil {
		return nil, err
	}
	err = adminclient.Poll(ctx, func() (isDone bool, err error) {
		request := &pb.Request{Load: &pb.LoadRequest{ConditionalRecords: records, Mark: &pb.LoadMarkRequest{
			Action: action, Start: mark.Start, Id: mark.Id, Generation: mark.Generation, ShardVersion: shardVersion,
		}}}
		response, err = Await(ctx, func(done func(*pb.Response, error)) {
			started.Execute([]*pb.Request{request}, gateway.ResponderFunc(func(response *pb.Response) { done(response.CloneVT(), nil) }))
		})
		return response.GetFailure().GetReason() != pb.Failure_REASON_OVERLOADED, err
	})
	if err == nil && response.Outcome != pb.Outcome_OUTCOME_APPLIED {
		err = status.Errorf(codes.Aborted, "the load has %v: %s", response.Outcome, response.Failure.GetMessage())
	}
	return response, err
}
