package storage_test

import (
	"fmt"
	"sync"
	"sync/atomic"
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

// Several stores share the caches and the compaction budget, with real threads.
func TestReadersRaceFlushesAndCompactions(t *testing.T) {
	runtime := env.NewSystem()
	defer runtime.Close()
	engine := storage.NewEngine(storage.Options{
		FS: vfs.NewMem(), Runtime: runtime, TableBytes: 1 << 10, RowCacheBytes: 64 << 10,
		TableIndexBytes: 32 << 10, MaxOpenFileCount: 32, // reads evict pages and files

		OnFailure: func(err error) { t.Error(err) },
	})
	defer engine.Close()

	t.Run("stores", func(t *testing.T) {
		for log := range storagetest.Log(6) {
			t.Run("", func(t *testing.T) {
				t.Parallel()
				store, err := engine.Create(t.Name(), storagetest.MakeMark(0), nil, nil)
				require.NoError(t, err)
				defer storagetest.WaitForCallback(store.Close)
				var stopped atomic.Bool
				var readers sync.WaitGroup
				for range 3 {
					readers.Go(func() {
						for !stopped.Load() {
							snapshot, err := store.Snapshot()
							require.NoError(t, err)
							log.RequireRows(t, snapshot, keys.Range{})
							snapshot.Close()
						}
					})
				}
				for index := ids.Index(1); index <= 300; index++ {
					storagetest.WaitForAdmission(store)
					if log.Apply(t, store, index, keys.Range{}); store.NeedsSeal() {
						store.Seal(nil)
					}
				}
				stopped.Store(true)
				readers.Wait()
				require.Eventually(t, func() bool { return store.Pressure() == 0 }, time.Minute, time.Millisecond)
			})
		}
	})
	stats := engine.Stats()
	require.Positive(t, stats.CompactedBytes)
	require.Positive(t, stats.RowCacheHitCount)
}

func TestLevelZeroRestsUntilScansPayForACompaction(t *testing.T) {
	const flushCount = 10
	runtime := env.NewSystem()
	defer runtime.Close()
	engine := storage.NewEngine(storage.Options{FS: vfs.NewMem(), Runtime: runtime, OnFailure: func(err error) { t.Error(err) }})
	defer engine.Close()
	workload := storagetest.NewWorkload(1, 4<<20, 0.5)
	store, err := engine.Create(storeDirectory, storage.Mark{}, nil, workload.WriteSeedTables(t, engine, "/"))
	require.NoError(t, err)
	defer storagetest.WaitForCallback(store.Close)
	for index := ids.Index(1); index <= flushCount; index++ {
		require.NoError(t, store.Apply(workload.AppendEffects(nil, 50), storage.Mark{Index: index}))
		store.Seal(nil)
		require.Eventually(t, func() bool { return store.DurableIndex() == index }, time.Minute, time.Millisecond)
	}
	require.Equal(t, flushCount, store.ReadAmplification())

	resume := store.DeferCompactions()
	snapshot, err := store.Snapshot()
	require.NoError(t, err)
	defer snapshot.Close()
	scan := func() {
		for range 40_000 {
			require.NoError(t, snapshot.Scan(keys.Span{Start: []byte("a"), End: []byte("b")}, func(_, _ []byte) bool { return true }))
		}
	}
	scan()
	require.Zero(t, engine.Stats().CompactedBytes)
	resume()
	require.Eventually(t, func() bool { scan(); return store.ReadAmplification() < flushCount/2 }, time.Minute, time.Millisecond)
}

func TestDeletedRowsAreReclaimedWithoutFurtherWrites(t *testing.T) {
	for _, valueBytes := range []int{256, 1 << 20} {
		runtime := env.NewSystem()
		defer runtime.Close()
		engine := storage.NewEngine(storage.Options{FS: vfs.NewMem(), Runtime: runtime, OnFailure: func(err error) { t.Error(err) }})
		defer engine.Close()
		store, err := engine.Create(storeDirectory, storage.Mark{}, nil, nil)
		require.NoError(t, err)
		defer storagetest.WaitForCallback(store.Close)
		writeAll := func(index ids.Index, value []byte) {
			var effects []byte
			for row := range 8 << 20 / valueBytes {
				effects = storage.AppendEffect(effects, fmt.Append(nil, "d", row), value, nil)
			}
			require.NoError(t, store.Apply(effects, storage.Mark{Index: index}))
		}
		writeAll(1, make([]byte, valueBytes))
		store.Seal(nil)
		require.Eventually(t, func() bool { return store.DurableIndex() == 1 }, time.Minute, time.Millisecond)
		writeAll(2, nil)
		flush := sync.OnceFunc(func() { store.Seal(nil) })
		require.Eventually(t, func() bool {
			store.CollectGarbage(flush)
			return store.DiskBytes() < 64<<10
		}, time.Minute, 10*time.Millisecond)
	}
}

func TestLargeDeletedRowsAmongSmallOnesAreReclaimedAfterARestart(t *testing.T) {
	runtime := env.NewSystem()
	defer runtime.Close()
	engine := storage.NewEngine(storage.Options{FS: vfs.NewMem(), Runtime: runtime, OnFailure: func(err error) { t.Error(err) }})
	defer engine.Close()
	store, err := engine.Create(storeDirectory, storage.Mark{}, nil, nil)
	require.NoError(t, err)
	var rows, deletions []byte
	for order := range 64 {
		document := fmt.Append(nil, "d", order, "#document")
		rows, deletions = storage.AppendEffect(rows, document, make([]byte, 128<<10), nil), storage.AppendEffect(deletions, document, nil, nil)
		for seat := range 200 {
			rows = storage.AppendEffect(rows, fmt.Append(nil, "d", order, "#seat", seat), []byte("sold"), nil)
		}
	}
	flushEffects(t, store, rows, 1)
	flushEffects(t, store, deletions, 2)
	storagetest.WaitForCallback(store.Close)
	store, err = engine.Open(storeDirectory)
	require.NoError(t, err)
	defer storagetest.WaitForCallback(store.Close)
	require.Eventually(t, func() bool {
		store.CollectGarbage(func() {})
		return store.DiskBytes() < 1<<20
	}, time.Minute, 10*time.Millisecond)
}

func flushEffects(t *testing.T, store *storage.Store, effects []byte, index ids.Index) {
	require.NoError(t, store.Apply(effects, storage.Mark{Index: index}))
	store.Seal(nil)
	require.Eventually(t, func() bool { return store.DurableIndex() == index }, time.Minute, time.Millisecond)
}
