package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
)

const (
	// parallelPieceCount pieces are written, verified or restored at once.
	parallelPieceCount = 4
	// maxPieceRestarts bounds how often a piece starts over after its stream broke.
	maxPieceRestarts = 10
)

// Source is the cluster that a backup reads.
type Source interface {
	GetClusterID(ctx context.Context) (string, error)
	// ListRoutes returns the routes that overlap span. They may be stale.
	ListRoutes(ctx context.Context, span keys.Range) ([]*pb.Route, error)
	// ReadShard passes each message of Admin.ReadShard at address to visit.
	ReadShard(ctx context.Context, address string, start []byte, visit func(*pb.ReadShardResponse) error) error
}

// Create writes a backup of source into directory, which must be new or empty.
// It holds every write acknowledged before the call. With resume, directory may
// hold an unfinished backup, and the result holds every write acknowledged before that began.
func Create(ctx context.Context, source Source, directory string, resume bool, progress *Progress) (*Manifest, error) {
	clusterID, err := source.GetClusterID(ctx)
	if err != nil {
		return nil, err
	}
	routes, err := source.ListRoutes(ctx, keys.Range{})
	if err != nil {
		return nil, err
	}
	unfinished, err := openUnfinishedBackup(directory, clusterID, resume)
	if err != nil {
		return nil, err
	}
	defer unfinished.file.Close()
	for _, piece := range unfinished.pieces {
		progress.add(piece.RecordCount, piece.ByteCount)
	}
	writer := spanWriter{source: source, backup: unfinished, progress: progress}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelPieceCount)
	for _, span := range cutAtRoutes(unfinished.listGaps(), routes) {
		group.Go(func() error { return writer.writePieces(ctx, span) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return unfinished.finish()
}

// cutAtRoutes cuts spans at the known shard boundaries, only to work in
// parallel. Shards never merge, so even a stale boundary is still one.
func cutAtRoutes(spans []keys.Range, routes []*pb.Route) (parts []keys.Range) {
	for _, span := range spans {
		for _, route := range routes {
			if start := route.GetShard().GetStart(); span.Contains(start) && !bytes.Equal(start, span.Start) {
				parts, span.Start = append(parts, keys.Range{Start: span.Start, End: start}), start
			}
		}
		parts = append(parts, span)
	}
	return parts
}

// spanWriter writes the pieces of a span, one for each shard that it finds there.
type spanWriter struct {
	source   Source
	backup   *unfinishedBackup
	progress *Progress
}

func (w spanWriter) writePieces(ctx context.Context, span keys.Range) error {
	for start := span.Start; ; {
		piece, err := w.writePiece(ctx, namePiece(start), start)
		if err == nil {
			err = w.backup.addPiece(piece)
		}
		if err != nil {
			return fmt.Errorf("back up the shard that owns key %.100q: %w", start, err)
		}
		if start = piece.End; len(start) == 0 || !span.Contains(start) {
			return nil
		}
	}
}

// namePiece depends only on the piece's first key, so that a resumed backup
// overwrites the files of the pieces that were interrupted.
func namePiece(start []byte) string {
	digest := sha256.Sum256(start)
	return fmt.Sprintf("%x.piece", digest[:12])
}

// writePiece finds the leader for start, and retries while there is none. A
// piece whose stream breaks starts over, because the rest would come from
// another snapshot and could tear a transaction.
func (w spanWriter) writePiece(ctx context.Context, name string, start []byte) (piece Piece, err error) {
	restartCount := 0
	err = adminclient.Poll(ctx, func() (bool, error) {
		routes, err := w.source.ListRoutes(ctx, keys.Range{Start: start, End: keys.Successor(start)})
		if err != nil {
			return false, err
		}
		err = status.Error(codes.Unavailable, "no route is known")
		for _, address := range listAddresses(routes) {
			piece = Piece{File: name, Start: start}
			err = replaceFile(filepath.Join(w.backup.directory, name), func(output io.Writer) error {
				return w.copyShard(ctx, address, &piece, output)
			})
			if err == nil {
				return true, nil
			}
			w.progress.add(-piece.RecordCount, -piece.ByteCount)
			if _, isRemote := status.FromError(err); isRemote && piece.ShardID != 0 && restartCount < maxPieceRestarts {
				restartCount++
				return false, nil
			}
			if !adminclient.IsTransient(err) {
				break
			}
		}
		return false, err
	})
	return piece, err
}

// listAddresses returns the replicas' addresses, the reported leader's first.
func listAddresses(routes []*pb.Route) []string {
	var leaders, followers []string
	for _, route := range routes {
		for index, address := range route.Addresses {
			if route.Shard.Replicas[index].NodeId == route.LeaderNodeId {
				leaders = append(leaders, address)
			} else {
				followers = append(followers, address)
			}
		}
	}
	return slices.DeleteFunc(append(leaders, followers...), func(address string) bool { return address == "" })
}

// copyShard writes one snapshot to output, and describes it in piece as it goes.
func (w spanWriter) copyShard(ctx context.Context, address string, piece *Piece, output io.Writer) error {
	var checker *pieceChecker
	err := w.source.ReadShard(ctx, address, piece.Start, func(message *pb.ReadShardResponse) error {
		if checker == nil {
			if message.Shard == nil || !message.Shard.Range().Contains(piece.Start) {
				return fmt.Errorf("%s answered with a shard that does not own the key", address)
			}
			piece.End, piece.ShardID = bytes.Clone(message.Shard.End), message.Shard.ShardID()
			piece.Index, piece.LastVersion = ids.Index(message.Index), ids.Version(message.LastVersion)
			checker = newPieceChecker(piece)
		}
		if len(message.Records) == 0 {
			return nil
		}
		block, err := encodeBlock(message.Records)
		if err != nil {
			return err
		}
		if err := checker.addBlock(block, message.Records); err != nil {
			return err
		}
		piece.RecordCount, piece.ByteCount = checker.recordCount, checker.byteCount
		w.progress.add(len(message.Records), len(block))
		_, err = output.Write(block)
		return err
	})
	if err != nil {
		return err
	}
	if checker == nil {
		return errors.New(address + " ended the stream without describing a shard")
	}
	piece.SHA256 = checker.getDigest()
	return nil
}
