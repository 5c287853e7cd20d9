package storage_test

import (
	"fmt"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/storagetest"
	"github.com/finchline/splitkv/test/knownbugs"
)

// boundedFS reports no free space while the store's files exceed maxBytes.
type boundedFS struct {
	vfs.FS
	maxBytes int64
	wasFull  atomic.Bool
}

func (b *boundedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	names, err := b.List(storeDirectory)
	var usedBytes int64
	for _, name := range names {
		if info, err := b.Stat(path.Join(storeDirectory, name)); err == nil {
			usedBytes += info.Size()
		}
	}
	if usedBytes <= b.maxBytes {
		return vfs.DiskUsage{AvailBytes: 64 << 20}, err
	}
	b.wasFull.Store(true)
	return vfs.DiskUsage{}, err
}

func isEven(row int) bool { return row%2 == 0 }

// reclaimOnShortDisk deletes some of 768 rows of 64 KiB, with less free space than the other rows take.
func reclaimOnShortDisk(t *testing.T, isDeleted func(row int) bool, diskBytes, freeBytesAtFlush int64, stopsWhenFull bool) (hasFit bool) {
	runtime, disk := env.NewSystem(), &boundedFS{FS: vfs.NewMem(), maxBytes: diskBytes}
	defer runtime.Close()
	engine := storage.NewEngine(storage.Options{FS: disk, Runtime: runtime, OnFailure: func(err error) { t.Error(err) }})
	defer engine.Close()
	store, err := engine.Create(storeDirectory, storage.Mark{}, nil, nil)
	require.NoError(t, err)
	defer storagetest.WaitForCallback(store.Close)
	var rows, deletions []byte
	for row := range 768 {
		key := fmt.Appendf(nil, "d%03d", row)
		if rows = storage.AppendEffect(rows, key, make([]byte, 64<<10), nil); isDeleted(row) {
			deletions = storage.AppendEffect(deletions, key, nil, nil)
		}
	}
	flushEffects(t, store, rows, 1)
	engine.ScheduleCompactions(freeBytesAtFlush)
	flushEffects(t, store, deletions, 2)
	engine.ScheduleCompactions(0)
	require.Eventually(t, func() bool {
		store.CollectGarbage(func() {})
		return store.DiskBytes() < 26<<20 || stopsWhenFull && disk.wasFull.Load()
	}, time.Minute, 10*time.Millisecond)
	return store.DiskBytes() < 26<<20
}

func TestShortDiskReclaimsOneTableAtATime(t *testing.T) {
	require.True(t, reclaimOnShortDisk(t, isEven, 68<<20, 0, false)) // Pebble deletes replaced tables with a delay
}

func TestDeletionsFlushedBeforeTheDiskFilledAreReclaimed(t *testing.T) {
	require.True(t, reclaimOnShortDisk(t, isEven, 68<<20, 1<<40, false))
}

func TestRangeThatDoesNotFitDoesNotBlockReclaimOfLaterRanges(t *testing.T) {
	require.True(t, reclaimOnShortDisk(t, func(row int) bool { return row == 0 || row >= 256 }, 50<<20, 1<<40, false))
}

func TestKnownBugGarbageStaysIfLiveRowsOfOneRangeDoNotFit(t *testing.T) {
	knownbugs.ExpectFailure(t, "HANG-1", !reclaimOnShortDisk(t, isEven, 50<<20, 1<<40, true), "the compaction of one table ran out of space")
}

// openCountingFS counts the tables that are opened for reading.
type openCountingFS struct {
	vfs.FS
	openCount atomic.Int64
}

func (f *openCountingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if path.Ext(name) == ".sst" {
		f.openCount.Add(1)
	}
	return f.FS.Open(name, options...)
}

func TestUnflushedDeletionsAreMeasuredWithoutReadingFiles(t *testing.T) {
	runtime, disk := env.NewSystem(), &openCountingFS{FS: vfs.NewMem()}
	defer runtime.Close()
	engine := storage.NewEngine(storage.Options{FS: disk, Runtime: runtime, OnFailure: func(err error) { t.Error(err) }})
	defer engine.Close()
	store, err := engine.Create(storeDirectory, storage.Mark{}, nil, nil)
	require.NoError(t, err)
	defer storagetest.WaitForCallback(store.Close)
	const rowCount = 384
	var rows []byte
	for row := range rowCount {
		rows = storage.AppendEffect(rows, fmt.Appendf(nil, "d%03d", row), make([]byte, 64<<10), nil)
	}
	flushEffects(t, store, rows, 1)
	deleteAndMeasure := func(firstRow, endRow int, index ids.Index) {
		var deletions []byte
		for row := firstRow; row < endRow; row++ {
			deletions = storage.AppendEffect(deletions, fmt.Appendf(nil, "d%03d", row), nil, nil)
		}
		require.NoError(t, store.Apply(deletions, storage.Mark{Index: index}))
		require.Eventually(t, func() bool {
			store.CollectGarbage(func() {})
			return store.EstimateLiveBytes() < store.DiskBytes()*int64(rowCount-endRow+rowCount/16)/rowCount
		}, time.Minute, time.Millisecond)
	}
	deleteAndMeasure(0, rowCount/4, 2)
	openCount := disk.openCount.Load()
	deleteAndMeasure(rowCount/4, rowCount/2, 3)
	require.Equal(t, openCount, disk.openCount.Load())
}
