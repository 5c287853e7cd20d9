package bench

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
	"github.com/finchline/splitkv/internal/tools/bench/workload"
)

// findBusiestShard prefers a shard of keyRange that is already splitting.
func (c *cluster) findBusiestShard(ctx context.Context, keyRange keys.Range) (*pb.ShardStatus, error) {
	listing, err := c.admin.ListShards(ctx, &pb.ListShardsRequest{Start: keyRange.Start, End: keyRange.End})
	if err != nil {
		return nil, err
	}
	if len(listing.Shards) == 0 {
		return nil, status.Errorf(codes.Unavailable, "no shard is known in %v", keyRange)
	}
	for _, shard := range listing.Shards {
		if shard.Split.GetState() == pb.Split_STATE_RUNNING {
			return shard, nil
		}
	}
	return slices.MaxFunc(listing.Shards, func(a, b *pb.ShardStatus) int {
		return cmp.Compare(a.Load.AdmittedPerSecond(), b.Load.AdmittedPerSecond())
	}), nil
}

// separateSales gives each sale but the first a shard that starts with it. If that takes a split, it
// spreads the shards over the nodes, which also exempts them from relief for placement.PinDuration.
func (c *cluster) separateSales(ctx context.Context, sales []*workload.Sale) error {
	hasSplit := false
	for _, sale := range sales[1:] {
		key := sale.GetRange().Start
		err := adminclient.Poll(ctx, func() (bool, error) {
			shard, err := c.findBusiestShard(ctx, keys.Range{Start: key, End: keys.Successor(key)})
			if err != nil || bytes.Equal(shard.Route.Shard.Start, key) || shard.Moving ||
				shard.Split.GetState() == pb.Split_STATE_RUNNING {
				return err == nil && bytes.Equal(shard.Route.Shard.Start, key), err
			}
			hasSplit = true
			_, err = c.admin.SplitShard(ctx, &pb.SplitShardRequest{ShardId: shard.Route.Shard.Id, Key: key})
			if status.Code(err) == codes.NotFound { // the listing predates a split
				return false, nil
			}
			return false, err
		})
		if err != nil {
			return fmt.Errorf("start a shard at key %q: %w", key, err)
		}
	}
	if !hasSplit {
		return nil
	}
	request := &pb.ScatterRequest{Start: sales[0].GetRange().Start, End: sales[len(sales)-1].GetRange().End}
	return adminclient.Poll(ctx, func() (bool, error) {
		response, err := c.admin.Scatter(ctx, request)
		return response.GetPendingCount() == 0, err
	})
}

// countAutomaticSplits counts the completed automatic splits within sales.
func (c *cluster) countAutomaticSplits(ctx context.Context, sales []*workload.Sale) (count int, err error) {
	err = adminclient.Poll(ctx, func() (bool, error) {
		listing, err := c.admin.ListSplits(ctx, &pb.ListSplitsRequest{})
		for _, split := range listing.GetSplits() {
			containsKey := func(sale *workload.Sale) bool { return sale.GetRange().Contains(split.Key) }
			if split.Automatic && split.State == pb.Split_STATE_COMPLETED && slices.ContainsFunc(sales, containsKey) {
				count++
			}
		}
		return true, err
	})
	return count, err
}
