package storage_test

import (
	"fmt"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/storagetest"
)

const largeStateBytes = 4 << 20

func newThreadedEngine(t *testing.T, fs vfs.FS) *storage.Engine {
	system := env.NewSystem()
	t.Cleanup(system.Close)
	engine := storage.NewEngine(storage.Options{
		FS: fs, Runtime: system, OnFailure: func(err error) { t.Error(err) },
		BlockCacheBytes: 1 << 20, // too small for a state; without cgo, or under the race detector, Pebble caches on the heap
	})
	t.Cleanup(engine.Close)
	return engine
}

// createSealedStore returns a store whose first state a flush has replaced.
func createSealedStore(t *testing.T, engine *storage.Engine, directory string, firstState, secondState []byte) *storage.Store {
	store, err := engine.Create(directory, storage.Mark{}, firstState, nil)
	require.NoError(t, err)
	t.Cleanup(func() { storagetest.WaitForCallback(store.Close) })
	require.NoError(t, store.Apply(nil, storage.Mark{Index: 1}))
	store.Seal(secondState)
	require.Eventually(t, func() bool { return store.DurableIndex() == 1 }, time.Minute, time.Millisecond)
	return store
}

func TestStoresDoNotRetainDurableState(t *testing.T) {
	measureHeap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // A sync.Pool keeps its buffers through one collection.
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	const storeCount = 6
	directory := t.TempDir()
	engine := newThreadedEngine(t, vfs.Default)
	initialBytes := measureHeap()
	for index := range storeCount {
		createSealedStore(t, engine, filepath.Join(directory, fmt.Sprint(index)), nil, make([]byte, largeStateBytes))
	}
	require.Less(t, measureHeap()-initialBytes, storeCount/2*largeStateBytes)
}

func TestReplacedStateIsReclaimedWithoutFurtherWrites(t *testing.T) {
	store := createSealedStore(t, newThreadedEngine(t, vfs.NewMem()), storeDirectory, make([]byte, largeStateBytes), nil)
	require.Eventually(t, func() bool {
		store.CollectGarbage(func() {})
		return store.DiskBytes() < 64<<10
	}, time.Minute, 10*time.Millisecond)
}
