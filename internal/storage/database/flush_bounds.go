package database

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// The flush bounds divide the tables below level 0 into ranges of at most 1/minFlushRangeCount
// of their size, clamped to these limits. maxFlushRangeBytes is half of the default disk reserve.
const (
	minFlushRangeCount = 8
	minFlushRangeBytes = 16 << 20
	maxFlushRangeBytes = 256 << 20
)

// boundCandidate is the first key of a table.
type boundCandidate struct {
	key []byte
	// offset is the size of the tables below level 0 that start before key.
	offset int64
	// These count the tables that have keys both before key and from key on.
	levelZeroCrossingCount, lowerCrossingCount int
}

// ListFlushBounds returns, in order, the keys at which a flush must start a new table. A compaction
// needs space for all that its inputs overlap, and one small table of deletions can span the
// store. Such a table cannot be divided once the disk is full. The caller must keep d open.
func (d *DB) ListFlushBounds() ([][]byte, error) {
	levels, err := d.pebble.SSTables()
	if err != nil {
		return nil, err
	}
	return chooseFlushBounds(levels), nil
}

// chooseFlushBounds bisects the key space. Tables of level 0 that overlap are compacted together,
// transitively, so it prefers the keys that the fewest of them cross: the bounds of earlier flushes.
func chooseFlushBounds(levels [][]pebble.SSTableInfo) (bounds [][]byte) {
	allCandidates, totalBytes := listBoundCandidates(levels)
	maxBytes := min(max(totalBytes/minFlushRangeCount, minFlushRangeBytes), maxFlushRangeBytes)
	findOffset := func(offset int64) int {
		index, _ := slices.BinarySearchFunc(allCandidates, offset, func(c boundCandidate, target int64) int { return cmp.Compare(c.offset, target) })
		return index
	}
	var divideRange func(start, end int64)
	divideRange = func(start, end int64) {
		if end-start <= maxBytes {
			return
		}
		candidates := allCandidates[findOffset(start+1):findOffset(end)]
		if len(candidates) == 0 {
			return
		}
		middle, tolerance := (start+end)/2, (end-start)/4
		getDistance := func(c boundCandidate) int64 { return max(c.offset-middle, middle-c.offset) }
		best := slices.MinFunc(candidates, func(a, b boundCandidate) int {
			return cmp.Or(
				// A key that no table of level 0 crosses comes first, so that flushes join no ranges beyond maxBytes.
				cmp.Compare(min(a.levelZeroCrossingCount, 1), min(b.levelZeroCrossingCount, 1)),
				cmp.Compare(max(getDistance(a), tolerance), max(getDistance(b), tolerance)),
				cmp.Compare(a.levelZeroCrossingCount, b.levelZeroCrossingCount),
				cmp.Compare(a.lowerCrossingCount, b.lowerCrossingCount),
				cmp.Compare(getDistance(a), getDistance(b)),
			)
		})
		divideRange(start, best.offset)
		bounds = append(bounds, best.key)
		divideRange(best.offset, end)
	}
	divideRange(0, totalBytes)
	return bounds
}

// listBoundCandidates returns the candidates in key order, and the size of the tables below level 0.
func listBoundCandidates(levels [][]pebble.SSTableInfo) (candidates []boundCandidate, totalBytes int64) {
	type edge struct {
		key        []byte
		level      int
		countDelta int // 1 at a table's first key, and -1 at its last
		byteCount  int64
	}
	var edges []edge
	for level, tables := range levels {
		for _, table := range tables {
			edges = append(edges, edge{table.Smallest.UserKey, level, 1, int64(table.Size)}, edge{table.Largest.UserKey, level, -1, 0})
		}
	}
	slices.SortFunc(edges, func(a, b edge) int { return cmp.Or(bytes.Compare(a.key, b.key), b.countDelta-a.countDelta) })
	var current boundCandidate
	for _, e := range edges {
		if e.countDelta > 0 && !bytes.Equal(e.key, current.key) {
			current.key = e.key
			candidates = append(candidates, current)
		}
		if e.level == 0 {
			current.levelZeroCrossingCount += e.countDelta
		} else {
			current.lowerCrossingCount += e.countDelta
			current.offset += e.byteCount
		}
	}
	return candidates, current.offset
}
