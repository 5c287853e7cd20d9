package database

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

// In these tests, each key below level 0 stands for 1 MiB.
func formatModelKey(index int) []byte { return fmt.Appendf(nil, "d%06d", index) }

func newModelTable(first, last int) (table pebble.SSTableInfo) {
	table.Smallest.UserKey, table.Largest.UserKey, table.Size = formatModelKey(first), formatModelKey(last), uint64(last-first+1)<<20
	return table
}

func TestFlushBoundsLimitTransitiveOverlapWhileLowerTablesChange(t *testing.T) {
	const maxTableKeyCount, flushCount = 32, 48
	for keyCount, maxRangeKeyCount := range map[int]int{256: 32, 1 << 10: 128, 8 << 10: 256} {
		random := rand.New(rand.NewPCG(1, 1))
		var levelZero []pebble.SSTableInfo
		isCrossed := make([]bool, keyCount)
		for range flushCount {
			var lower []pebble.SSTableInfo
			for first := 0; first < keyCount; {
				last := min(first+random.IntN(maxTableKeyCount), keyCount-1)
				lower, first = append(lower, newModelTable(first, last)), last+1
			}
			bounds := chooseFlushBounds([][]pebble.SSTableInfo{levelZero, lower})
			require.Less(t, len(bounds), 2*keyCount/maxRangeKeyCount)
			first := 0
			for _, bound := range append(bounds, formatModelKey(keyCount)) {
				end := first + 1
				for ; bytes.Compare(formatModelKey(end), bound) < 0; end++ {
					isCrossed[end] = true
				}
				levelZero, first = append(levelZero, newModelTable(first, end-1)), end
			}
		}
		overlapKeyCount, maxOverlapKeyCount := 0, 0
		for index := range isCrossed {
			if overlapKeyCount++; !isCrossed[index] {
				overlapKeyCount = 1
			}
			maxOverlapKeyCount = max(maxOverlapKeyCount, overlapKeyCount)
		}
		require.LessOrEqual(t, maxOverlapKeyCount, maxRangeKeyCount+2*maxTableKeyCount)
	}
}

func TestSmallStoreHasNoFlushBounds(t *testing.T) {
	require.Empty(t, chooseFlushBounds([][]pebble.SSTableInfo{nil, nil}))
	require.Empty(t, chooseFlushBounds([][]pebble.SSTableInfo{nil, {newModelTable(0, 7), newModelTable(8, 15)}}))
}
