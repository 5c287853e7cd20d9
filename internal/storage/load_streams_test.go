package storage_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage"
)

// tableRangeRecorder keeps the first key of each flushed table.
type tableRangeRecorder struct{ firstKeys []string }

func (r *tableRangeRecorder) BeforeIngest(flush storage.Flush) {
	for _, table := range flush.RowTables {
		r.firstKeys = append(r.firstKeys, string(keys.UserKey(table.FirstKey)))
	}
}

func (*tableRangeRecorder) AfterIngest() {}

// A table that spanned two ranges of a load would overlap their later tables, and all would be compacted.
func TestFlushSeparatesTheAscendingRangesOfALoad(t *testing.T) {
	const rangeCount, batchRowCount = 3, 500
	store, recorder := newThreadedNode(t, storage.Options{}).createStore(), &tableRangeRecorder{}
	store.PostIO(func() { store.SetFlushObserver(recorder, nil) })
	formatKey := func(rangeIndex, row int) string { return fmt.Sprintf("%d/%06d", rangeIndex, row) }
	var expected []string
	for flushIndex := range 3 {
		var effects []byte
		for batchIndex := range 2 * rangeCount {
			rangeIndex, firstRow := batchIndex%rangeCount, (2*flushIndex+batchIndex/rangeCount)*batchRowCount
			if batchIndex < rangeCount {
				expected = append(expected, formatKey(rangeIndex, firstRow))
			}
			for row := range batchRowCount {
				effects = storage.AppendEffect(effects, keys.AppendRecordKey(nil, []byte(formatKey(rangeIndex, firstRow+row))), nil, make([]byte, 500))
			}
		}
		flushEffects(t, store, effects, ids.Index(flushIndex+1))
	}
	require.Equal(t, expected, recorder.firstKeys)
}

func TestIsSpanEmptyPassesOnlyFewDeletions(t *testing.T) {
	store := newThreadedNode(t, storage.Options{}).createStore()
	var effects []byte
	for _, key := range []string{"a", "b", "c"} {
		effects = storage.AppendEffect(effects, keys.AppendRecordKey(nil, []byte(key)), nil, nil)
	}
	require.NoError(t, store.Apply(storage.AppendEffect(effects, keys.AppendRecordKey(nil, []byte("d")), nil, []byte{1}), storage.Mark{Index: 1}))
	snapshot, err := store.Snapshot()
	require.NoError(t, err)
	defer snapshot.Close()
	for _, test := range []struct {
		end              string
		maxDeletionCount int
		expected         bool
	}{{"d", 3, true}, {"d", 2, false}, {"e", 9, false}} {
		isEmpty, err := snapshot.IsSpanEmpty(keys.Range{End: []byte(test.end)}.RecordSpan(), test.maxDeletionCount)
		require.NoError(t, err)
		require.Equal(t, test.expected, isEmpty, test)
	}
}
