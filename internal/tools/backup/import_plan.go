package backup

import (
	"bytes"
	"context"
	"slices"
	"sort"

	"golang.org/x/sync/semaphore"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/tools/recordsort"
)

const (
	// minRangeBytes of input justify the three small requests that another range costs.
	minRangeBytes = 2 << 20
	// requestsPerLeader overlap one node's network, evaluation and sync, and bound the queue that other clients meet.
	requestsPerLeader = 6
)

// importPlan says how one run spreads its work. Only speed depends on it, so its routes may be stale.
type importPlan struct {
	// boundaries ascend. They are the starts of the shards, and quantiles of the input.
	boundaries [][]byte
	// shardStarts ascend from the empty key. requestSlots has the semaphore of each shard's leader.
	shardStarts  [][]byte
	requestSlots []*semaphore.Weighted
}

func newImportPlan(ctx context.Context, store Store, input *recordsort.Input) (*importPlan, error) {
	slotsByNode := map[uint64]*semaphore.Weighted{}
	plan := &importPlan{}
	addShard := func(start []byte, leaderNodeID uint64) {
		if slotsByNode[leaderNodeID] == nil {
			slotsByNode[leaderNodeID] = semaphore.NewWeighted(requestsPerLeader)
		}
		plan.shardStarts, plan.requestSlots = append(plan.shardStarts, start), append(plan.requestSlots, slotsByNode[leaderNodeID])
	}
	addShard(nil, 0)
	for start := []byte(nil); ; {
		routes, err := listRoutePage(ctx, store, keys.Range{Start: start})
		if err != nil {
			return nil, err
		}
		start = nil
		for _, route := range routes {
			addShard(route.GetShard().GetStart(), route.LeaderNodeId)
			start = route.GetShard().GetEnd()
		}
		if len(start) == 0 {
			break
		}
	}
	quantiles := input.ListQuantiles(int(min(1+input.ByteCount/minRangeBytes, parallelRangeCount)))
	plan.boundaries = slices.Concat(quantiles, plan.shardStarts)
	slices.SortFunc(plan.boundaries, bytes.Compare)
	plan.boundaries = slices.CompactFunc(plan.boundaries, bytes.Equal)
	return plan, nil
}

// listChildStarts returns firstKey, followed by evenly chosen boundaries between it and end.
func (p *importPlan) listChildStarts(firstKey, end []byte) [][]byte {
	inner := p.boundaries[countKeysThrough(p.boundaries, firstKey):]
	if len(end) > 0 {
		count, _ := slices.BinarySearchFunc(inner, end, bytes.Compare)
		inner = inner[:count]
	}
	starts, childCount := [][]byte{firstKey}, min(len(inner)+1, pb.MaxLoadMarkChildren)
	for index := 1; index < childCount; index++ {
		starts = append(starts, inner[index*(len(inner)+1)/childCount-1])
	}
	return starts
}

func (p *importPlan) getRequestSlots(key []byte) *semaphore.Weighted {
	return p.requestSlots[countKeysThrough(p.shardStarts, key)-1]
}

func countKeysThrough(ascending [][]byte, key []byte) int {
	return sort.Search(len(ascending), func(index int) bool { return bytes.Compare(ascending[index], key) > 0 })
}
