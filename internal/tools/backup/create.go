package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"path/filepath"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

// parallelPieceCount pieces are written, verified or restored at once.
const parallelPieceCount = 4

// Source is the cluster that a backup reads.
type Source interface {
	GetClusterID(ctx context.Context) (string, error)
	// ListRoutes returns the routes that overlap span. They may be stale.
	ListRoutes(ctx context.Context, span keys.Range) ([]*pb.Route, error)
	CaptureCluster(ctx context.Context) (*pb.CaptureClusterResponse, error)
	RetainCapture(ctx context.Context, node ids.NodeID, request *pb.RetainCaptureRequest) (*pb.RetainCaptureResponse, error)
	// ReadShard passes each message of Admin.ReadShard on node to visit.
	ReadShard(ctx context.Context, node ids.NodeID, request *pb.ReadShardRequest, visit func(*pb.ReadShardResponse) error) error
}

// CreateOptions configures Create.
type CreateOptions struct {
	// Resume accepts a directory that holds an unfinished backup.
	Resume bool
	// PerShard reads each shard at a moment of its own, and pauses no write.
	PerShard bool
	// Notify, if set, receives messages for the operator.
	Notify func(message string)
}

// Create writes a backup of source into directory, which must be new or empty.
// It holds every write that was acknowledged before the manifest's StartedAt.
func Create(ctx context.Context, source Source, directory string, options CreateOptions, progress *Progress) (*Manifest, error) {
	clusterID, err := source.GetClusterID(ctx)
	if err != nil {
		return nil, err
	}
	unfinished, err := openUnfinishedBackup(directory, clusterID, options)
	if err != nil {
		return nil, err
	}
	defer unfinished.close()
	for _, piece := range unfinished.pieces {
		progress.add(piece.RecordCount, piece.ByteCount)
	}
	writer := pieceWriter{source: source, backup: unfinished, progress: progress, notify: options.Notify}
	if options.PerShard {
		err = writer.writeLiveShards(ctx)
	} else {
		err = writer.writeCapturedCluster(ctx)
	}
	if err != nil {
		return nil, err
	}
	return unfinished.finish()
}

// pieceWriter writes the pieces that a backup lacks.
type pieceWriter struct {
	source   Source
	backup   *unfinishedBackup
	progress *Progress
	notify   func(string)
}

func (w pieceWriter) notifyf(format string, arguments ...any) {
	if w.notify != nil {
		w.notify(fmt.Sprintf(format, arguments...))
	}
}

// namePiece depends only on the piece's first key, so that a resumed backup
// overwrites the files of the pieces that were interrupted.
func namePiece(start []byte) string {
	digest := sha256.Sum256(start)
	return fmt.Sprintf("%x.piece", digest[:12])
}

// writePiece writes one stream to a durable file. After an error, the piece has a ShardID if the stream had begun.
func (w pieceWriter) writePiece(ctx context.Context, node ids.NodeID, request *pb.ReadShardRequest) (Piece, error) {
	piece := Piece{File: namePiece(request.Start), Start: request.Start}
	err := replaceFile(filepath.Join(w.backup.directory, piece.File), func(output io.Writer) error {
		return w.copyShard(ctx, node, request, &piece, output)
	})
	if err != nil {
		w.progress.add(-piece.RecordCount, -piece.ByteCount)
	}
	return piece, err
}

// copyShard writes one snapshot to output, and describes it in piece as it goes.
func (w pieceWriter) copyShard(ctx context.Context, node ids.NodeID, request *pb.ReadShardRequest, piece *Piece, output io.Writer) error {
	var checker *pieceChecker
	request.AcceptsMissingResults = true
	err := w.source.ReadShard(ctx, node, request, func(message *pb.ReadShardResponse) error {
		if checker == nil {
			if message.Shard == nil || !message.Shard.Range().Contains(piece.Start) {
				return fmt.Errorf("node %d answered with a shard that does not own the key", node)
			}
			piece.End, piece.ShardID = bytes.Clone(message.Shard.End), message.Shard.ShardID()
			piece.Index, piece.LastVersion = ids.Index(message.Index), ids.Version(message.LastVersion)
			piece.LacksIdempotencyResults = message.LacksIdempotencyResults
			checker = newPieceChecker(piece)
		}
		if len(message.Records)+len(message.IdempotencyResults) == 0 {
			return nil
		}
		content := &pb.LoadRequest{Records: message.Records, IdempotencyResults: message.IdempotencyResults}
		block, err := encodeBlock(content)
		if err != nil {
			return err
		}
		written := make(chan error)
		go func() { // takes about as long as the checksum
			_, err := output.Write(block)
			written <- err
		}()
		if err := cmp.Or(checker.addBlock(block, content), <-written); err != nil {
			return err
		}
		piece.RecordCount, piece.ByteCount = checker.recordCount, checker.byteCount
		w.progress.add(len(message.Records), len(block))
		return nil
	})
	if err != nil {
		return err
	}
	if checker == nil {
		return fmt.Errorf("node %d ended the stream without describing a shard", node)
	}
	piece.SHA256 = checker.getDigest()
	return nil
}
