package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
)

// maxPieceRestarts bounds how often a piece starts over after its stream broke.
const maxPieceRestarts = 10

// maxLiveSpanCount spans wait for their leaders at once.
const maxLiveSpanCount = 256

// writeLiveShards follows keys, because shards split and merge while it runs: it asks for
// the shard that owns a key, and continues where that shard says it ends.
func (w *pieceWriter) writeLiveShards(ctx context.Context) error {
	routes, err := w.source.ListRoutes(ctx, keys.Range{})
	if err != nil {
		return err
	}
	if err := w.backup.saveProgress(ctx); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxLiveSpanCount)
	for _, span := range cutAtRoutes(w.backup.listGaps(), routes) {
		group.Go(func() error { return w.writeLiveSpan(ctx, span) })
	}
	return group.Wait()
}

// cutAtRoutes cuts spans at the known shard boundaries, only to work in
// parallel. A boundary that a merge has removed still divides no partition.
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

func (w *pieceWriter) writeLiveSpan(ctx context.Context, span keys.Range) error {
	for start := span.Start; ; {
		piece, err := w.writeLiveShard(ctx, start, span.End)
		if piece.IsMissing = isOmitted(w.source, start); err == nil {
			err = w.backup.addPiece(ctx, piece)
		}
		if err != nil {
			return fmt.Errorf("back up the shard that owns key %.100q: %w", start, err)
		}
		if start = piece.End; len(start) == 0 || !span.Contains(start) {
			return nil
		}
	}
}

// writeLiveShard finds the leader for start, and retries while there is none. A
// piece whose stream breaks starts over, because the rest would come from
// another snapshot and could tear a transaction.
func (w *pieceWriter) writeLiveShard(ctx context.Context, start, end []byte) (piece Piece, err error) {
	restartCount, hasFailed := 0, false
	err = adminclient.Poll(ctx, func() (bool, error) {
		routes, err := w.source.ListRoutes(ctx, keys.Range{Start: start, End: keys.Successor(start)})
		if err != nil {
			return false, err
		}
		err = status.Error(codes.Unavailable, "no route is known")
		var leaderErr error // The followers only say that they do not lead.
		for _, node := range listReplicaNodes(routes) {
			if piece, err = w.writePiece(ctx, node, &pb.ReadShardRequest{Start: start, End: end}); err == nil {
				return true, nil
			}
			if _, isRemote := status.FromError(err); isRemote && piece.ShardID != 0 && restartCount < maxPieceRestarts {
				restartCount++
				return false, nil
			}
			if !adminclient.IsTransient(err) {
				return false, err
			}
			leaderErr = cmp.Or(leaderErr, err)
		}
		if !hasFailed { // The wait for a free writer must not count as an outage.
			hasFailed = true
			return false, nil
		}
		return false, cmp.Or(leaderErr, err)
	})
	return piece, err
}

// listReplicaNodes returns the replicas' nodes, the reported leader's first.
func listReplicaNodes(routes []*pb.Route) []ids.NodeID {
	var leaders, followers []ids.NodeID
	for _, route := range routes {
		for _, member := range route.Shard.Replicas {
			if member.NodeId == route.LeaderNodeId {
				leaders = append(leaders, member.NodeID())
			} else {
				followers = append(followers, member.NodeID())
			}
		}
	}
	return append(leaders, followers...)
}
