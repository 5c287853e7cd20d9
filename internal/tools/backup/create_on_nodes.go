package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

const (
	// nodePieceCount pieces are written by one node at once. Each takes a core.
	nodePieceCount = 2
	// The command copies the shards of a node that writes no block for nodeStallTimeout, as on a hung mount. It outlasts a bucket's retries.
	nodeStallTimeout = 10 * time.Minute
)

var errNodeStalled = status.Errorf(codes.FailedPrecondition, "it wrote no block for %v", nodeStallTimeout)

// nodeWriter is what a backup knows of one node's access to its location.
type nodeWriter struct {
	slots *semaphore.Weighted

	mutex               sync.Mutex
	isProbed, hasAccess bool
}

func (n *nodeWriter) canWrite() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.hasAccess
}

// findNodeWriter returns nil if the command must write the pieces of node.
func (w *pieceWriter) findNodeWriter(ctx context.Context, node ids.NodeID) (*nodeWriter, error) {
	if w.nodes == nil {
		return nil, nil
	}
	stored, _ := w.nodeWriters.LoadOrStore(node, &nodeWriter{slots: semaphore.NewWeighted(nodePieceCount)})
	writer := stored.(*nodeWriter)
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if !writer.isProbed {
		err := w.backup.target.probeNode(ctx, w.nodes, node)
		if status.Code(err) == codes.Unavailable || ctx.Err() != nil {
			return nil, cmp.Or(err, ctx.Err())
		}
		if writer.isProbed, writer.hasAccess = true, err == nil; err != nil {
			w.notifyOfStreaming(node, err)
		}
	}
	if !writer.hasAccess {
		return nil, nil
	}
	return writer, nil
}

func (w *pieceWriter) notifyOfStreaming(node ids.NodeID, err error) {
	w.streamingNotice.Do(func() {
		w.notifyf("this command copies the shards of the nodes that do not share %s, such as node %d: %s", w.backup.target, node, status.Convert(err).Message())
	})
}

// writePiece writes one snapshot to a durable file. After an error, the piece has a ShardID if the node had begun to read it.
func (w *pieceWriter) writePiece(ctx context.Context, node ids.NodeID, request *pb.ReadShardRequest) (Piece, error) {
	request.AcceptsMissingResults = true
	writer, err := w.findNodeWriter(ctx, node)
	if err != nil {
		return Piece{}, err
	}
	slots, write := w.streamSlots, w.streamPiece
	if writer != nil {
		slots, write = writer.slots, w.writePieceOnNode
	}
	if err := slots.Acquire(ctx, 1); err != nil {
		return Piece{}, err
	} else if writer != nil && !writer.canWrite() { // Another piece has failed meanwhile.
		slots.Release(1)
		return w.writePiece(ctx, node, request)
	}
	piece := Piece{File: newPieceName(), Start: request.Start}
	err = write(ctx, node, request, &piece)
	isRefused := writer != nil && status.Code(err) == codes.FailedPrecondition
	if isRefused {
		writer.mutex.Lock()
		writer.hasAccess = false
		writer.mutex.Unlock()
	}
	slots.Release(1)
	if err != nil {
		w.progress.add(-piece.RecordCount, -piece.ByteCount)
	}
	if isRefused {
		streamed, streamErr := w.writePiece(ctx, node, request)
		if status.Code(streamErr) != codes.FailedPrecondition { // Otherwise the shard was at fault, not the location.
			w.notifyOfStreaming(node, err)
		} else {
			w.nodeWriters.CompareAndDelete(node, writer)
		}
		return streamed, streamErr
	}
	return piece, err
}

func (w *pieceWriter) writePieceOnNode(ctx context.Context, node ids.NodeID, shard *pb.ReadShardRequest, piece *Piece) error {
	request := &pb.WritePieceRequest{Shard: shard, Target: w.backup.target.describe(), File: piece.File}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stallTimer := time.AfterFunc(nodeStallTimeout, func() { cancel(errNodeStalled) })
	defer stallTimer.Stop()
	err := w.nodes.WritePiece(ctx, node, request, func(response *pb.WritePieceResponse) error {
		stallTimer.Reset(nodeStallTimeout)
		w.progress.add(int(response.RecordCount)-piece.RecordCount, int(response.ByteCount)-piece.ByteCount)
		piece.RecordCount, piece.ByteCount = int(response.RecordCount), int(response.ByteCount)
		if piece.ShardID = cmp.Or(piece.ShardID, ids.ShardID(response.ShardId)); len(response.ManifestEntry) > 0 {
			return json.Unmarshal(response.ManifestEntry, piece)
		}
		return nil
	})
	if err != nil && errors.Is(context.Cause(ctx), errNodeStalled) {
		return errNodeStalled
	} else if err == nil && piece.SHA256 == "" {
		return fmt.Errorf("node %d ended the stream without describing a piece", node)
	}
	return err
}
