package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/capture"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
)

const (
	// maxCaptureCount bounds how often a backup starts over because a node lost its part of the capture.
	maxCaptureCount = 5
	retainInterval  = pb.CaptureRetention / 12
	retainTimeout   = 5 * time.Second
	// A backup waits for an unreachable node as long as starting over would cost, within these bounds.
	minOutageTimeout, maxOutageTimeout = 2 * time.Second, 10 * time.Minute
)

var errCaptureLost = errors.New("its captured state cannot be read")

// capturedCluster lists shard states that existed together, and that nodes keep for one backup.
type capturedCluster struct {
	ID     uint64          `json:"id,string"`
	Shards []capturedShard `json:"shards"`
}

type capturedShard struct {
	ShardID ids.ShardID `json:"shard_id"`
	NodeID  ids.NodeID  `json:"node_id"`
	Start   []byte      `json:"start"`
	Index   ids.Index   `json:"index"`
}

// writeCapturedCluster never mixes two captures: if it needs a new one, it drops every finished piece.
func (w *pieceWriter) writeCapturedCluster(ctx context.Context) error {
	for captureCount := 1; ; captureCount++ {
		isInherited := w.backup.header.Capture != nil && captureCount == 1
		if !isInherited {
			if err := w.captureCluster(ctx); err != nil {
				return err
			}
		}
		byteCount := w.retainCapture(ctx, false)
		w.progress.TotalBytes.Store(int64(byteCount))
		err := w.writeCapturedShards(ctx)
		// A capture with half restored keys is useless for good. The restore that an earlier run met may have finished.
		isHalfRestored := status.Code(err) == codes.FailedPrecondition
		if err != nil && !errors.Is(err, errCaptureLost) && !isHalfRestored {
			w.notifyf("for --resume, the nodes keep the captured state (up to %s) for %v", humanize.IBytes(byteCount), pb.CaptureRetention)
			return err
		}
		w.retainCapture(ctx, true)
		if err == nil || captureCount == maxCaptureCount || isHalfRestored && !isInherited {
			return err
		}
		w.notifyf("starting over from the cluster's present state: %v", err)
	}
}

func (w *pieceWriter) captureCluster(ctx context.Context) error {
	startedAt := time.Now().UTC()
	var response *pb.CaptureClusterResponse
	if err := adminclient.Poll(ctx, func() (_ bool, err error) {
		response, err = w.source.CaptureCluster(ctx)
		return true, err
	}); err != nil {
		return err
	}
	if response.PauseLimitSeconds > capture.DefaultPauseLimit.Seconds() {
		w.notifyf("the cluster answered too slowly for a pause of %v; in %d attempts, writes paused for up to %.0f ms each",
			capture.DefaultPauseLimit, response.AttemptCount, 1000*response.PauseLimitSeconds)
	}
	captured := &capturedCluster{ID: response.CaptureId}
	for _, shard := range response.Shards {
		route := shard.GetRoute()
		captured.Shards = append(captured.Shards, capturedShard{
			ShardID: route.GetShard().ShardID(), NodeID: ids.NodeID(route.GetLeaderNodeId()), Start: route.GetShard().GetStart(),
			Index: ids.Index(shard.AppliedIndex),
		})
	}
	w.progress.RecordCount.Store(0)
	w.progress.ByteCount.Store(0)
	return w.backup.startOver(ctx, captured, startedAt)
}

// retainCapture renews or discards the capture on all its nodes, and returns its size.
// It ignores errors: a missed discard costs only space, and a read reports a missed renewal.
func (w *pieceWriter) retainCapture(ctx context.Context, discard bool) uint64 {
	ctx, cancel := context.WithTimeout(ctx, retainTimeout)
	defer cancel()
	captured, isCalled := w.backup.header.Capture, map[ids.NodeID]bool{}
	var byteCount atomic.Uint64
	var calls sync.WaitGroup
	for _, shard := range captured.Shards {
		if !isCalled[shard.NodeID] {
			isCalled[shard.NodeID] = true
			calls.Go(func() {
				response, _ := w.source.RetainCapture(ctx, shard.NodeID, &pb.RetainCaptureRequest{CaptureId: captured.ID, Discard: discard})
				byteCount.Add(response.GetByteCount())
			})
		}
	}
	calls.Wait()
	return byteCount.Load()
}

func (w *pieceWriter) writeCapturedShards(ctx context.Context) error {
	isWritten := map[ids.ShardID]bool{}
	for _, piece := range w.backup.pieces {
		isWritten[piece.ShardID] = true
	}
	missing := slices.DeleteFunc(slices.Clone(w.backup.header.Capture.Shards), func(shard capturedShard) bool {
		return isWritten[shard.ShardID]
	})
	result := make(chan error)
	go func() {
		group, ctx := errgroup.WithContext(ctx)
		for _, shard := range missing {
			group.Go(func() error {
				if err := w.writeCapturedShard(ctx, shard); err != nil {
					return fmt.Errorf("back up shard %d from node %d: %w", shard.ShardID, shard.NodeID, err)
				}
				return nil
			})
		}
		result <- group.Wait()
	}()
	for ticks := time.Tick(retainInterval); ; {
		select {
		case <-ticks:
			w.retainCapture(ctx, false)
		case err := <-result:
			return err
		}
	}
}

func (w *pieceWriter) writeCapturedShard(ctx context.Context, shard capturedShard) error {
	header := &w.backup.header
	request := &pb.ReadShardRequest{Start: shard.Start, CaptureId: header.Capture.ID, ShardId: uint64(shard.ShardID)}
	var deadline time.Time
	restartCount := 0
	return adminclient.Poll(ctx, func() (bool, error) {
		piece, err := w.writePiece(ctx, shard.NodeID, request)
		if deadline.IsZero() || piece.ShardID != 0 {
			restartCount++
			deadline = time.Now().Add(min(max(time.Since(header.StartedAt), minOutageTimeout), maxOutageTimeout))
		}
		switch code := status.Code(err); {
		case err == nil && (piece.ShardID != shard.ShardID || piece.Index != shard.Index):
			return true, fmt.Errorf("%w: the node sent shard %d at index %d", errCaptureLost, piece.ShardID, piece.Index)
		case err == nil:
			return true, w.backup.addPiece(ctx, piece)
		case ctx.Err() != nil:
			return true, err
		case adminclient.IsTransient(err) && time.Now().Before(deadline) && restartCount <= maxPieceRestarts:
			return false, nil
		case adminclient.IsTransient(err), code == codes.NotFound, code == codes.DataLoss:
			return true, fmt.Errorf("%w: %s", errCaptureLost, status.Convert(err).Message())
		default:
			return true, err
		}
	})
}
