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
