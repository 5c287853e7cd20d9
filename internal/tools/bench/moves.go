package bench

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
)

// moveChildren moves Options.MoveCount replicas of each child of a completed split.
func (r *run) moveChildren(ctx context.Context, split *SplitResult) error {
	if r.options.MoveCount == 0 || split.State != SplitCompleted {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, r.options.SplitTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for _, child := range split.childIDs {
		group.Go(func() error {
			for range r.options.MoveCount {
				if err := r.cluster.moveOldestReplica(ctx, uint64(child)); err != nil {
					return fmt.Errorf("move a replica of shard %d: %w", child, err)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// moveOldestReplica moves it to the next node, after that of the newest replica, that lacks the shard.
func (c *cluster) moveOldestReplica(ctx context.Context, shardID uint64) error {
	var move *pb.MoveShardRequest
	return adminclient.Poll(ctx, func() (bool, error) {
		listing, err := c.admin.ListShards(ctx, &pb.ListShardsRequest{ShardId: shardID})
		if len(listing.GetShards()) == 0 || listing.Shards[0].Moving || listing.Shards[0].UnavailableReason != "" {
			return false, err
		}
		var nodeIDs []uint64 // in the order of their replicas' IDs
		for _, replica := range listing.Shards[0].Route.Shard.Replicas {
			nodeIDs = append(nodeIDs, replica.NodeId)
		}
		if move == nil {
			move = &pb.MoveShardRequest{ShardId: shardID, FromNodeId: nodeIDs[0], ToNodeId: nodeIDs[len(nodeIDs)-1]}
			for range nodeIDs {
				if slices.Contains(nodeIDs, move.ToNodeId) {
					move.ToNodeId = move.ToNodeId%uint64(len(c.endpoints)) + 1
				}
			}
		}
		if !slices.Contains(nodeIDs, move.FromNodeId) {
			c.options.reportEvent("Shard %d has moved from node ID %d to %d", shardID, move.FromNodeId, move.ToNodeId)
			return true, nil
		}
		_, err = c.admin.MoveShard(ctx, move)
		return false, err
	})
}
