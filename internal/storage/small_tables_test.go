package storage_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/storagetest"
)

// No two flushes overlap, so Pebble alone would keep a table for each.
func TestSmallTablesAreCoalesced(t *testing.T) {
	runtime, disk := env.NewSystem(), vfs.NewMem()
	defer runtime.Close()
	engine := storage.NewEngine(storage.Options{FS: disk, Runtime: runtime, OnFailure: func(err error) { t.Error(err) }})
	defer engine.Close()
	store, err := engine.Create(storeDirectory, storage.Mark{}, nil, nil)
	require.NoError(t, err)
	defer storagetest.WaitForCallback(store.Close)
	engine.ScheduleCompactions(1 << 40)
	var expected []string
	for index := range ids.Index(40) {
		key := fmt.Appendf(nil, "d%02d", index)
		effects := storage.AppendSpanDeletion(nil, keys.Span{Start: key, End: append(slices.Clip(key), 'z')})
		if index%3 == 1 {
			effects, expected = storage.AppendEffect(nil, key, key, nil), append(expected, string(key))
		}
		flushEffects(t, store, effects, 1+index)
	}
	countTables := func() int {
		names, err := disk.List(storeDirectory)
		require.NoError(t, err)
		return len(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") }))
	}
	require.Greater(t, countTables(), len(expected))
	for deadline, isDone := time.Now().Add(time.Minute), false; !isDone; time.Sleep(10 * time.Millisecond) {
		isDone = countTables() < 4
		snapshot, err := store.Snapshot()
		require.NoError(t, err)
		var values []string
		err = snapshot.Scan(keys.Range{}.RecordSpan(), func(_, value []byte) bool { values = append(values, string(value)); return true })
		snapshot.Close()
		require.NoError(t, err)
		require.Equal(t, expected, values)
		require.True(t, time.Now().Before(deadline), "%d tables remain", countTables())
		store.CollectGarbage(func() {})
	}
}
