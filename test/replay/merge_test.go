package replay

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/tools/localcluster"
)

// TestMergeCycles keeps the shards few, so that each key passes through many splits and merges, often before a flush.
func TestMergeCycles(t *testing.T) {
	skipIfDurationIsShort(t)
	for name, arguments := range map[string][]string{"direct": nil, "gateways": {"--eager-relays", "--eager-follower-reads"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startRun(t, localcluster.Options{NodeArguments: append(arguments, "--memory-limit", "512MiB", "--scrub-interval", "2s")})
			r.recordAndCheckWithMerges(r.injectFault)
		})
	}
}

// recordAndCheckWithMerges also checks watches and the archive, which follow keys through each merge.
func (r *run) recordAndCheckWithMerges(injectFault func()) {
	r.extraSteps = slices.Concat(slices.Repeat([]func(){r.mergeRandomShard}, 3), slices.Repeat([]func(){r.watchRandomRange}, 8),
		[]func(){func() { r.splitAndMerge(formatPartition(choosePartition())) }})
	checkArchive := r.startArchive()
	r.recordAndCheck(injectFault)
	checkArchive()
}

// mergeRandomShard aborts one merge in eight.
func (r *run) mergeRandomShard() {
	time.Sleep(rand.N(200 * time.Millisecond))
	ctx, cancel := context.WithTimeout(r.t.Context(), 4*time.Second)
	defer cancel()
	listing, err := r.cluster.Admin().ListShards(ctx, &pb.ListShardsRequest{})
	if err != nil || len(listing.Shards) == 0 {
		return
	}
	if merge := r.mergeWithPrevious(ctx, chooseOne(listing.Shards...).Route.GetShard().GetId()); merge != nil && rand.IntN(8) == 0 {
		_, _ = r.cluster.Admin().AbortSplit(ctx, &pb.AbortSplitRequest{SplitId: merge.Id}) // It races the commit.
	}
}

// splitAndMerge removes a new boundary as soon as the cluster accepts that.
func (r *run) splitAndMerge(boundary string) {
	ctx, cancel := context.WithTimeout(r.t.Context(), 3*time.Second)
	defer cancel()
	for key := []byte(boundary); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		listing, err := r.cluster.Admin().ListShards(ctx, &pb.ListShardsRequest{Start: key, End: keys.Successor(key)})
		if err != nil || len(listing.Shards) == 0 {
			continue
		}
		if shard := listing.Shards[0].Route.GetShard(); string(shard.GetStart()) != boundary {
			_, _ = r.cluster.Admin().SplitShard(ctx, &pb.SplitShardRequest{ShardId: shard.GetId(), Key: key, Verify: true})
		} else if r.mergeWithPrevious(ctx, shard.Id) != nil {
			return
		}
	}
}
