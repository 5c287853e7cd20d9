package memtable

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// putStreams inserts batches of streamCount ascending streams, which formatKey may interleave or keep apart.
func putStreams(streamCount, batchLength, keyCount int, formatKey func(stream, number int) []byte) (table *Table, keys []position) {
	random, numbers := rand.New(rand.NewPCG(1, 1)), make([]int, streamCount)
	table = New(keyCount)
	for range keyCount / batchLength {
		stream := random.IntN(streamCount)
		for range batchLength {
			numbers[stream]++
			table.Put(formatKey(stream, numbers[stream]), nil)
		}
	}
	for p := range table.Commit().walkKeys(0) {
		keys = append(keys, p)
	}
	return table, keys
}

func formatDisjointKey(stream, number int) []byte {
	return fmt.Appendf(nil, "s%03d/%016d", stream, number)
}

func TestOnlyLongRunsAreMerged(t *testing.T) {
	formatInterleavedKey := func(stream, number int) []byte { return fmt.Appendf(nil, "%08d/%d", number, stream) }
	for _, test := range []struct {
		streamCount, batchLength int
		formatKey                func(stream, number int) []byte
		isMerged                 bool
	}{{1, 1, formatDisjointKey, true}, {7, 300, formatDisjointKey, true}, {7, 3, formatDisjointKey, false}, {7, 300, formatInterleavedKey, false}} {
		table, keys := putStreams(test.streamCount, test.batchLength, 30_000, test.formatKey)
		expected := slices.Clone(keys)
		if test.isMerged {
			slices.SortFunc(expected, func(a, b position) int { return bytes.Compare(table.loadKey(a), table.loadKey(b)) })
		}
		require.Equal(t, test.isMerged, table.mergeAscendingRuns(keys))
		require.Equal(t, expected, keys)
	}
}

func BenchmarkSortLoadedKeys(b *testing.B) {
	table, keys := putStreams(3, 5000, 500_000, formatDisjointKey)
	for b.Loop() {
		table.sortKeys(slices.Clone(keys), func() {})
	}
}
