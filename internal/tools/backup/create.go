package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"sync"

	"golang.org/x/sync/semaphore"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/shard/piece"
)

// parallelPieceCount pieces are written, verified or restored by the command at once.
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
	// Nodes, if set, write their own pieces where they share the location. The command writes the others.
	Nodes Nodes
	// Notify, if set, receives messages for the operator.
	Notify func(message string)
}

// Create writes a backup of source to location, which must be new or empty.
// It holds every write that was acknowledged before the manifest's StartedAt.
func Create(ctx context.Context, source Source, location string, options CreateOptions, progress *Progress) (*Manifest, error) {
	clusterID, err := source.GetClusterID(ctx)
	if err != nil {
		return nil, err
	}
	unfinished, err := openUnfinishedBackup(ctx, location, clusterID, options)
	if err != nil {
		return nil, err
	}
	defer unfinished.close()
	if options.PerShard {
		unfinished.setLostRanges(listLostRanges(source))
	}
	for _, piece := range unfinished.pieces {
		progress.add(piece.RecordCount, piece.ByteCount)
	}
	writer := &pieceWriter{
		source: source, nodes: options.Nodes, backup: unfinished, progress: progress, notify: options.Notify,
		streamSlots: semaphore.NewWeighted(parallelPieceCount),
		writeFile: func(name string, write func(io.Writer) error) error {
			return objectstore.StreamObject(ctx, unfinished.target, name, write)
		},
	}
	if options.PerShard {
		err = writer.writeLiveShards(ctx)
	} else {
		err = writer.writeCapturedCluster(ctx)
	}
	if err != nil {
		return nil, err
	}
	if filled, isFilled := source.(*FilledSource); isFilled && filled.earlier != nil && filled.GetFillTime().Before(unfinished.header.StartedAt) {
		unfinished.header.StartedAt = filled.GetFillTime() // The lost ranges lack every later write.
	}
	return unfinished.finish(ctx)
}

// pieceWriter writes the pieces that a backup lacks.
type pieceWriter struct {
	source   Source
	backup   *unfinishedBackup
	progress *Progress
	notify   func(string)
	// writeFile finishes a piece that has been read, even if another has failed meanwhile.
	writeFile func(name string, write func(io.Writer) error) error

	nodes Nodes
	// nodeWriters maps an ids.NodeID to its *nodeWriter.
	nodeWriters     sync.Map
	streamSlots     *semaphore.Weighted
	streamingNotice sync.Once
}

func (w *pieceWriter) notifyf(format string, arguments ...any) {
	if w.notify != nil {
		w.notify(fmt.Sprintf(format, arguments...))
	}
}

// newPieceName is random, so that an abandoned attempt that finishes late replaces no piece.
func newPieceName() string { return rand.Text() + piece.FileSuffix }

func (w *pieceWriter) streamPiece(ctx context.Context, node ids.NodeID, request *pb.ReadShardRequest, piece *Piece) error {
	return w.writeFile(piece.File, func(output io.Writer) error {
		return w.copyShard(ctx, node, request, piece, output)
	})
}

// copyShard writes one snapshot to output, and describes it in written as it goes.
func (w *pieceWriter) copyShard(ctx context.Context, node ids.NodeID, request *pb.ReadShardRequest, written *Piece, output io.Writer) error {
	var checker *piece.Checker
	err := w.source.ReadShard(ctx, node, request, func(message *pb.ReadShardResponse) error {
		if checker == nil {
			if message.Shard == nil || !message.Shard.Range().Contains(written.Start) {
				return fmt.Errorf("node %d answered with a shard that does not own the key", node)
			}
			written.End, written.ShardID = bytes.Clone(message.Shard.End), message.Shard.ShardID()
			written.Index, written.LastVersion = ids.Index(message.Index), ids.Version(message.LastVersion)
			written.LacksIdempotencyResults = message.LacksIdempotencyResults
			written.HasUnnamedLockedKeys = !message.NamesLockedKeys && len(listLostRanges(w.source)) > 0
			checker = piece.NewChecker(written)
		}
		for _, key := range message.LockedKeys {
			written.LockedKeys = append(written.LockedKeys, bytes.Clone(key))
		}
		if len(message.Records)+len(message.IdempotencyResults) == 0 {
			return nil
		}
		content := &pb.LoadRequest{Records: message.Records, IdempotencyResults: message.IdempotencyResults}
		block, err := piece.EncodeBlock(content)
		if err != nil {
			return err
		}
		_, err = output.Write(block)
		if err := cmp.Or(checker.AddBlock(block, content), err); err != nil {
			return err
		}
		written.RecordCount, written.ByteCount = checker.RecordCount, checker.ByteCount
		w.progress.add(len(message.Records), len(block))
		return nil
	})
	if err != nil {
		return err
	}
	if checker == nil {
		return fmt.Errorf("node %d ended the stream without describing a shard", node)
	}
	written.SHA256 = checker.GetDigest()
	return nil
}
