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
	// minRangeBytes of input justify the six small requests that another range costs.
	minRangeBytes = 2 << 20
	// maxParallelRangeCount bounds the command's memory.
	maxParallelRangeCount = 128
)

// importPlan says how one run spreads its work. Its routes may be stale.
type importPlan struct {
	// Both ascend, and have only keys of the input, so that no other key's shard holds a mark.
	shardStarts, quantiles [][]byte
	// rangeSlots bounds the ranges that are read and loaded at once, each with one request in flight.
	rangeSlots *semaphore.Weighted
}

func newImportPlan(ctx context.Context, store Store, input *recordsort.Input) (*importPlan, error) {
	routes, err := listAllRoutes(ctx, store)
	if err != nil {
		return nil, err
	}
	rangeCount := int64(min(countParallelLoads(routes), maxParallelRangeCount))
	shardStarts, err := listFirstKeys(input, routes)
	quantiles := input.ListQuantiles(int(min(1+input.ByteCount/minRangeBytes, rangeCount)))
	return &importPlan{shardStarts: shardStarts, quantiles: quantiles, rangeSlots: semaphore.NewWeighted(rangeCount)}, err
}

// listFirstKeys returns the input's first key in each shard that has one.
func listFirstKeys(input *recordsort.Input, routes []*pb.Route) (firstKeys [][]byte, _ error) {
	for _, start := range listShardStarts(routes) {
		cursor, err := input.NewCursor(keys.Range{Start: start})
		if err != nil {
			return nil, err
		}
		if cursor.HasNext() {
			firstKeys = append(firstKeys, cursor.GetNextKey())
		}
	}
	slices.SortFunc(firstKeys, bytes.Compare)
	return slices.CompactFunc(firstKeys, bytes.Equal), nil
}

// listChildStarts returns firstKey, followed by evenly chosen boundaries between it and end. Only a range
// within one shard is divided at quantiles, so that the shard's first epoch mark precedes all its records.
func (p *importPlan) listChildStarts(firstKey, end []byte) [][]byte {
	inner := selectKeysBetween(p.shardStarts, firstKey, end)
	if len(inner) == 0 {
		inner = selectKeysBetween(p.quantiles, firstKey, end)
	}
	starts, childCount := [][]byte{firstKey}, min(len(inner)+1, pb.MaxLoadMarkChildren)
	for index := 1; index < childCount; index++ {
		starts = append(starts, inner[index*(len(inner)+1)/childCount-1])
	}
	return starts
}

// selectKeysBetween excludes both bounds. An empty end is no bound.
func selectKeysBetween(ascending [][]byte, start, end []byte) [][]byte {
	inner := ascending[countKeysThrough(ascending, start):]
	if len(end) > 0 {
		count, _ := slices.BinarySearchFunc(inner, end, bytes.Compare)
		inner = inner[:count]
	}
	return inner
}

func countKeysThrough(ascending [][]byte, key []byte) int {
	return sort.Search(len(ascending), func(index int) bool { return bytes.Compare(ascending[index], key) > 0 })
}
