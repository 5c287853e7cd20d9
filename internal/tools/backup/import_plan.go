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
	// minRangeBytes of input justify the four small requests that another range costs.
	minRangeBytes = 2 << 20
	// maxParallelRangeCount bounds the command's memory.
	maxParallelRangeCount = 128
)

// importPlan says how one run spreads its work. Only speed depends on it, so its routes may be stale.
type importPlan struct {
	// boundaries ascend. They are the starts of the shards, and quantiles of the input.
	boundaries [][]byte
	// rangeSlots bounds the ranges that are read and loaded at once, each with one request in flight.
	rangeSlots *semaphore.Weighted
}

func newImportPlan(ctx context.Context, store Store, input *recordsort.Input, allowed keys.RangeSet) (*importPlan, error) {
	routes, err := listAllRoutes(ctx, store)
	if err != nil {
		return nil, err
	}
	rangeCount := int64(min(countParallelLoads(routes), maxParallelRangeCount))
	quantiles := input.ListQuantiles(int(min(1+input.ByteCount/minRangeBytes, rangeCount)))
	plan := &importPlan{boundaries: slices.Concat(quantiles, listShardStarts(routes)), rangeSlots: semaphore.NewWeighted(rangeCount)}
	// A boundary becomes the start of a mark, which needs access to that key.
	plan.boundaries = slices.DeleteFunc(plan.boundaries, func(key []byte) bool { return allowed != nil && !allowed.Contains(key) })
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

func countKeysThrough(ascending [][]byte, key []byte) int {
	return sort.Search(len(ascending), func(index int) bool { return bytes.Compare(ascending[index], key) > 0 })
}
