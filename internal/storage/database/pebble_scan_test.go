package database

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/keys"
)

func TestScanThroughPebbleStopsAmongDeletions(t *testing.T) {
	const rowCount, visitedCount = 100_000, 100
	var comparisonCount atomic.Int64
	comparer := *pebble.DefaultComparer
	comparer.Compare = func(a, b []byte) int {
		comparisonCount.Add(1)
		return bytes.Compare(a, b)
	}
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Comparer: &comparer, DisableAutomaticCompactions: true, DisableTableStats: true})
	require.NoError(t, err)
	defer db.Close()
	var expected, actual []string
	batch := db.NewBatch()
	for index := range rowCount {
		key, value := fmt.Sprintf("k%06d", index), ""
		if index == 3 || index == 4 || index == 50 || index == rowCount-1 {
			value = "live"
			require.NoError(t, batch.Set([]byte(key), []byte(value), nil))
		} else {
			require.NoError(t, batch.Delete([]byte(key), nil))
		}
		expected = append(expected, key+value)
	}
	require.NoError(t, batch.Commit(nil))
	require.NoError(t, db.Flush())

	comparisonCount.Store(0)
	require.NoError(t, scanPebble(db, keys.Span{Start: []byte("k"), End: []byte("l")}, func(key, value []byte) bool {
		actual = append(actual, string(key)+string(value))
		return len(actual) < visitedCount
	}))
	require.Equal(t, expected[:visitedCount], actual)
	require.Less(t, comparisonCount.Load(), int64(rowCount/10))
}
