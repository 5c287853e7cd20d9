package storage_test

import (
	"fmt"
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

// With real compactions, a parent has tables on several levels, which cross the gaps between its spans.
func TestMergedStoreHasTheRowsOfBothParents(t *testing.T) {
	runtime := env.NewSystem()
	defer runtime.Close()
	engine := storage.NewEngine(storage.Options{FS: vfs.NewMem(), Runtime: runtime, BlockCacheBytes: 1 << 20, RowCacheBytes: 64 << 10})
	defer engine.Close()
	engine.ScheduleCompactions(1 << 40)
	log, applied := storagetest.Log(7), ids.Index(0)
	applyAndFlush := func(store *storage.Store, r keys.Range, flushCount int) (index ids.Index) {
		for index = applied; flushCount > 0; flushCount-- {
			for range 5 {
				index++
				log.Apply(t, store, index, r)
			}
			store.Seal(formatState(index))
			require.Eventually(t, func() bool { return store.DurableIndex() == index }, time.Minute, time.Millisecond)
			if flushCount == 3 {
				require.NoError(t, store.CompactAll(t.Context()))
			}
		}
		return index
	}
	whole, err := engine.Create("/0", storagetest.MakeMark(0), formatState(0), nil)
	require.NoError(t, err)
	for cycle := 1; cycle <= 8; cycle++ {
		left, right := keys.Range{}.Split(storagetest.FormatPartition(cycle * 17 % storagetest.PartitionCount))
		var sources []storage.MergeSource
		var last ids.Index
		for side, r := range []keys.Range{left, right} {
			var parent *storage.Store
			storagetest.WaitForCallback(func(done func()) {
				whole.PostIO(func() {
					parent, err = whole.CutByLink(fmt.Sprintf("/%d-%d", cycle, side), r.Spans())
					done()
				})
			})
			require.NoError(t, err)
			parent.ResumeCompactions()
			// In odd cycles the parents still share the files of their split.
			last = applyAndFlush(parent, r, 1+5*(1-cycle%2))
			// The last rows are in memory, or in a running flush, while small tables are combined.
			for range 3 {
				last++
				log.Apply(t, parent, last, r)
			}
			if parent.CollectGarbage(func() {}); cycle%3 == 0 {
				parent.Seal(formatState(last))
			}
			sources = append(sources, storage.MergeSource{Store: parent, Spans: r.Spans()})
		}
		storagetest.WaitForCallback(whole.Close)
		applied = last
		directory := fmt.Sprint("/", cycle)
		whole, err = engine.Merge(directory, storagetest.MakeMark(applied), formatState(applied), sources...)
		require.NoError(t, err)
		for _, source := range sources {
			storagetest.WaitForCallback(source.Store.Close)
		}
		log.RequireStore(t, whole, applied, keys.Range{})
		whole.CollectGarbage(func() {})

		storagetest.WaitForCallback(whole.Close)
		require.NoError(t, engine.VerifyDirectory(directory, func() bool { return false }))
		whole, err = engine.Open(directory)
		require.NoError(t, err)
		_, state, err := whole.DurableState()
		require.NoError(t, err)
		require.Equal(t, formatState(applied), state)
		storagetest.WaitForCallback(func(done func()) { require.NoError(t, whole.LoadTableIndex(done)) })
		log.RequireStore(t, whole, applied, keys.Range{})
		applied = applyAndFlush(whole, keys.Range{}, 2*(cycle%3))
		log.RequireStore(t, whole, applied, keys.Range{})
	}
	storagetest.WaitForCallback(whole.Close)
}
