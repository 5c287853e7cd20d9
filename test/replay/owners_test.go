package replay

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

const (
	// A watch changes the write path of its range, so only the first owners have watchers. The last ones import and restore.
	watchedOwnerCount, transferOwnerCount = ownerCount / 2, 6
	stateWatcherCount                     = 64
)

// TestSoleOwners combines the features on keys that each have one writer, who predicts every answer and every event.
// Unlike the replayed workload, it sends single-key writes, and conditions that only a stale cache would accept.
func TestSoleOwners(t *testing.T) {
	skipIfDurationIsShort(t)
	for name, arguments := range map[string][]string{"direct": nil, "gateways": {"--eager-relays", "--eager-follower-reads"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startRun(t, localcluster.Options{NodeArguments: append(arguments, "--memory-limit", "512MiB")})
			archive := r.cluster.NodeDirectory(0) + ".archive"
			harness.RunOn(t, r.cluster, "archive", "start", archive).RequireSuccess(t)
			var owners []*owner
			var watches []*stateWatch
			var watchesMutex sync.Mutex
			steps := []func(){r.injectFault, r.reshapeOwnedShard, r.reshapeOwnedShard, r.reshapeOwnedShard}
			for index := range ownerCount {
				o := newOwner(r, index)
				owners, steps = append(owners, o), append(steps, func() { o.runStep(archive) })
			}
			steps = append(steps, slices.Repeat([]func(){func() {
				w := newStateWatch(r, watchedOwnerCount*ownedPartitionCount)
				w.runSessions()
				watchesMutex.Lock()
				defer watchesMutex.Unlock()
				watches = append(watches, w)
			}}, stateWatcherCount)...)
			runParallel(len(steps), func(index int) {
				for time.Since(r.start) < *duration && !t.Failed() {
					steps[index]()
				}
			})
			r.checkOwners(owners, watches)
		})
	}
}

func (o *owner) runStep(archive string) {
	switch transfers := o.index >= ownerCount-transferOwnerCount; {
	case transfers && rand.IntN(100) == 0:
		o.importKeys()
	case transfers && rand.IntN(200) == 0:
		o.restoreEarlierState(archive)
	default:
		o.runOperation()
	}
	time.Sleep(rand.N(10 * time.Millisecond))
}

func (r *run) checkOwners(owners []*owner, watches []*stateWatch) {
	if r.t.Failed() {
		return
	}
	for _, o := range owners {
		o.checkScan()
		for name, count := range o.callCounts {
			r.eventCounts[name] += count
		}
	}
	for _, w := range watches {
		r.eventCounts["watched transition"] += w.checkTransitions(owners)
	}
	r.eventCounts[watchSource] = len(watches)
	r.t.Logf("counts of %s: %v", r.t.Name(), r.eventCounts)
	for _, event := range []string{"write of 1", "range delete", "watched transition", "split", "merge"} {
		assert.Positive(r.t, r.eventCounts[event], "count of %q", event)
	}
	verified := map[uint64]bool{}
	require.EventuallyWithT(r.t, func(t *assert.CollectT) { r.verifyReplicas(t, verified) }, harness.Timeout, time.Second)
}

func (r *run) reshapeOwnedShard() {
	r.reshapeShard([]byte(formatOwnedPartition(rand.IntN(ownerCount * ownedPartitionCount))))
}

// reshapeShard ignores failures, because its commands race with each other and with the faults.
func (r *run) reshapeShard(key []byte) {
	time.Sleep(rand.N(500 * time.Millisecond))
	ctx, cancel := context.WithTimeout(r.t.Context(), 4*time.Second)
	defer cancel()
	admin := r.cluster.Admin()
	listing, err := admin.ListShards(ctx, &pb.ListShardsRequest{Start: key, End: keys.Successor(key)})
	if err != nil || len(listing.Shards) == 0 {
		return
	}
	shard := listing.Shards[0].Route.GetShard()
	name, member := chooseOne("split", "split", "merge", "merge", "merge", "move", "transfer"), chooseOne(shard.Replicas...).NodeId
	switch name {
	case "split":
		_, err = admin.SplitShard(ctx, &pb.SplitShardRequest{ShardId: shard.Id, Key: key, Cut: chooseOne(pb.Cut_CUT_LINK, pb.Cut_CUT_LINK, pb.Cut_CUT_COPY), Verify: true})
	case "merge":
		r.mergeWithPrevious(ctx, shard.Id)
		return
	case "move":
		_, err = admin.MoveShard(ctx, &pb.MoveShardRequest{ShardId: shard.Id, FromNodeId: member, ToNodeId: uint64(r.cluster.NodeID(rand.IntN(nodeCount)))})
	case "transfer":
		_, err = admin.TransferLeader(ctx, &pb.TransferLeaderRequest{ShardId: shard.Id, NodeId: member})
	}
	if err == nil {
		r.logEvent(name, shard.Id)
	}
}
