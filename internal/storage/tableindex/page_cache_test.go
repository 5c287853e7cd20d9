package tableindex

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/sim"
)

// tableFiles is a file system of overlapping tables, oldest first, which a test may change while they are open.
type tableFiles struct {
	vfs.FS
	tables                          [][]byte
	scheduler                       *sim.Scheduler
	readCount, readBytes, openCount atomic.Int64
	// unannouncedCount counts the reads at offsets that were not prefetched.
	unannouncedCount atomic.Int64
	prefetched       sync.Map
}

type tableFile struct {
	vfs.File
	files  *tableFiles
	number int64
}

func newTableFiles(tables ...[]byte) *tableFiles {
	return &tableFiles{FS: vfs.NewMem(), tables: tables, scheduler: sim.NewScheduler(1)}
}

func (f *tableFiles) Open(path string, _ ...vfs.OpenOption) (vfs.File, error) {
	var number int64
	_, err := fmt.Sscanf(path, "/db/%d.sst", &number)
	f.openCount.Add(1)
	return tableFile{vfs.NewMemFile(f.tables[number]), f, number}, err
}

func (f tableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.files.readCount.Add(1)
	f.files.readBytes.Add(int64(len(buffer)))
	if _, isPrefetched := f.files.prefetched.Load([2]int64{f.number, offset}); !isPrefetched {
		f.files.unannouncedCount.Add(1)
	}
	return bytes.NewReader(f.files.tables[f.number]).ReadAt(buffer, offset)
}

func (f tableFile) Prefetch(offset, _ int64) error {
	f.files.prefetched.Store([2]int64{f.number, offset}, true)
	return nil
}

func (f tableFile) Close() error {
	f.files.openCount.Add(-1)
	return nil
}

func (f *tableFiles) newIndex(t testing.TB, maxBytes int64, maxFileCount int) *Index {
	infos := make([]pebble.SSTableInfo, len(f.tables))
	for index := range infos {
		infos[index].Largest.UserKey = []byte("\xff")
		if index > 0 {
			infos[index].BackingSSTNum = infos[index-1].BackingSSTNum + 1
		}
	}
	loader := NewLoader(f, f.scheduler.NewProcess("node"), maxBytes, maxFileCount)
	index := loader.NewIndex("/db", [][]pebble.SSTableInfo{infos}, nil)
	t.Cleanup(func() {
		index.Release()
		require.Zero(t, f.openCount.Load())
		require.Zero(t, loader.GetStats().ByteCount)
	})
	return index
}

func (f *tableFiles) preloadIndex(index *Index) {
	index.Preload(func() {})
	f.scheduler.RunFor(time.Second)
}

func getValue(index *Index, key []byte) (value []byte, ok bool) {
	ok = index.Get(key, func(found []byte) { value = bytes.Clone(found) })
	return value, ok
}

func makeKey(rowIndex int) []byte { return fmt.Appendf(nil, "event/%07d#seat", rowIndex) }

// encodeTable returns a table of every stride-th row below rowCount. Each value is four copies of its key.
func encodeTable(t testing.TB, rowCount, stride int, options sstable.WriterOptions) []byte {
	var file objstorage.MemObj
	options.TableFormat, options.FilterPolicy = TableFormat, FilterPolicy{}
	writer := sstable.NewWriter(&file, options)
	for index := 0; index < rowCount; index += stride {
		if err := writer.Set(makeKey(index), bytes.Repeat(makeKey(index), 4)); err != nil {
			t.Fatal(err)
		}
	}
	require.NoError(t, writer.Close())
	return file.Data()
}

var tableLayouts = map[string]sstable.WriterOptions{
	"current":         {IndexBlockSize: indexPageBytes, Compression: sstable.NoCompression},
	"compressed":      {IndexBlockSize: indexPageBytes, Compression: sstable.SnappyCompression},
	"earlier release": {IndexBlockSize: 256 << 10, Compression: sstable.NoCompression},
}

const storeRowCount = 200_000

// newShortIndex returns an index of a large table below three small ones, with memory for 1/400 of their size.
func newShortIndex(t *testing.T, options sstable.WriterOptions, maxFileCount int) (*tableFiles, *Index) {
	files, byteCount := newTableFiles(), 0
	for index, stride := range []int{1, 89, 97, 101} {
		files.tables = append(files.tables, encodeTable(t, storeRowCount, stride, options))
		byteCount += len(files.tables[index])
	}
	index := files.newIndex(t, int64(byteCount/400), maxFileCount)
	files.preloadIndex(index)
	return files, index
}

// assertRow looks up a row, or else an absent key that follows it.
func assertRow(t *testing.T, index *Index, rowIndex int, isPresent bool) {
	key, expected := makeKey(rowIndex), bytes.Repeat(makeKey(rowIndex), 4)
	if !isPresent {
		key, expected = append(key, 'x'), nil
	}
	if value, ok := getValue(index, key); !ok || !bytes.Equal(value, expected) {
		t.Errorf("Get(%q) = %q, %v; expected %q", key, value, ok, expected)
	}
}

func TestColdLookupsReadSmallPages(t *testing.T) {
	for name, options := range tableLayouts {
		t.Run(name, func(t *testing.T) {
			const lookupCount = 5000
			files, index := newShortIndex(t, options, 100)
			random := rand.New(rand.NewPCG(1, 1))
			require.False(t, index.loader.GetStats().IsShort)
			files.readBytes.Store(0)
			for range lookupCount {
				before := files.readBytes.Load()
				assertRow(t, index, random.IntN(storeRowCount), random.IntN(2) == 0)
				require.Less(t, files.readBytes.Load()-before, int64(32<<10))
			}
			require.Less(t, files.readBytes.Load()/lookupCount, int64(8<<10))
			stats := index.loader.GetStats()
			require.LessOrEqual(t, stats.ByteCount, stats.MaxBytes)
			require.Greater(t, stats.RequiredBytes, 4*stats.MaxBytes)
			require.True(t, stats.IsShort)
			files.scheduler.RunFor(shortageDuration)
			require.False(t, index.loader.GetStats().IsShort)
		})
	}
}

func TestHotPagesDisplaceColdOnesAndStay(t *testing.T) {
	files, index := newShortIndex(t, tableLayouts["current"], 100)
	random := rand.New(rand.NewPCG(1, 1))
	for _, firstHotRow := range []int{180_000, 20_000} {
		const lookupCount = 2000
		var hotReadCount int64
		for range 2 { // the first round warms the cache
			hotReadCount = 0
			for range lookupCount {
				assertRow(t, index, random.IntN(storeRowCount), random.IntN(2) == 0)
				before := files.readCount.Load()
				assertRow(t, index, firstHotRow+random.IntN(10_000), true)
				hotReadCount += files.readCount.Load() - before
			}
		}
		// A hot row costs its block, and at most a sector of the large table's filter, which no range has to itself.
		require.LessOrEqual(t, hotReadCount, int64(2*lookupCount))
		before := files.readCount.Load()
		for range lookupCount {
			assertRow(t, index, firstHotRow+random.IntN(10_000), true)
		}
		require.InEpsilon(t, lookupCount, files.readCount.Load()-before, 0.02)
	}
}

func TestCachedLookupsReadOnlyDataBlocks(t *testing.T) {
	files := newTableFiles(encodeTable(t, 10_000, 1, tableLayouts["current"]))
	index := files.newIndex(t, 1<<20, 1)
	files.preloadIndex(index)
	files.readCount.Store(0)
	for rowIndex := range 10_000 {
		assertRow(t, index, rowIndex, true)
		assertRow(t, index, rowIndex, false)
	}
	require.InEpsilon(t, 10_000, files.readCount.Load(), 0.01)
	stats := index.loader.GetStats()
	require.Equal(t, Stats{ByteCount: stats.RequiredBytes, MaxBytes: 1 << 20, RequiredBytes: stats.RequiredBytes, HitCount: stats.HitCount}, stats)
	require.InEpsilon(t, 30_000, stats.HitCount, 0.01)
}

func TestStartReadsAnnouncesUncachedPagesAndBlocks(t *testing.T) {
	options := tableLayouts["current"]
	files := newTableFiles(encodeTable(t, 20_000, 1, options), encodeTable(t, 20_000, 7, options))
	index := files.newIndex(t, 1, 100)
	files.preloadIndex(index)
	files.unannouncedCount.Store(0)
	var keys [][]byte
	for rowIndex := 0; rowIndex < 20_000; rowIndex += 1000 {
		keys = append(keys, makeKey(rowIndex))
	}
	index.StartReads(keys)
	for keyIndex := range keys {
		assertRow(t, index, keyIndex*1000, true)
	}
	require.Zero(t, files.unannouncedCount.Load())
}

// Without their own checksums, zeros in a filter would hide rows, and a changed separator would select the wrong block.
func TestPagesThatAreDamagedAfterLoadingAreDeclined(t *testing.T) {
	const rowCount = 10_000
	for name, options := range tableLayouts {
		t.Run(name, func(t *testing.T) {
			intact := encodeTable(t, rowCount, 1, options)
			files := newTableFiles(bytes.Clone(intact))
			index := files.newIndex(t, 1, 1)
			loaded := index.tables[0].load("/db")
			clear(files.tables[0][loaded.filter.fileOffset:][:loaded.filter.byteCount])
			for _, index.loader.pages.maxBytes = range []int64{1 << 20, 1} { // with and without admission
				_, ok := getValue(index, makeKey(0))
				require.False(t, ok)
			}

			files.tables[0] = intact
			extent := loaded.blocks.extents[1]
			intact[int(extent.offset)+bytes.Index(intact[extent.offset:], []byte("event"))]--
			visitedCount := 0
			resumeKey, ok := index.Scan(nil, []byte("f"), func(key, _ []byte) bool {
				visitedCount++
				return assert.Equal(t, makeKey(visitedCount-1), key)
			})
			require.False(t, ok)
			require.Equal(t, append(makeKey(visitedCount-1), 0), resumeKey)
			_, ok = getValue(index, makeKey(visitedCount))
			require.False(t, ok)
		})
	}
}

func TestScanReadsNoBlockAgainAtEachTombstone(t *testing.T) {
	const rowCount, tableCount = 4000, 8
	files := newTableFiles()
	for range tableCount {
		files.tables = append(files.tables, encodeTable(t, rowCount, 1, tableLayouts["current"]))
	}
	var deletions objstorage.MemObj
	writer := sstable.NewWriter(&deletions, sstable.WriterOptions{TableFormat: TableFormat})
	for index := 0; index < rowCount; index += 2 {
		require.NoError(t, writer.DeleteRange(makeKey(index), append(makeKey(index), 0)))
	}
	require.NoError(t, writer.Close())
	files.tables = append(files.tables, deletions.Data())
	index := files.newIndex(t, 1<<30, len(files.tables))
	files.preloadIndex(index)
	files.readCount.Store(0)
	visitedCount := 0
	_, ok := index.Scan(nil, []byte("f"), func(key, _ []byte) bool {
		visitedCount++
		return assert.Equal(t, makeKey(2*visitedCount-1), key)
	})
	require.True(t, ok)
	require.Equal(t, rowCount/2, visitedCount)
	require.Less(t, files.readCount.Load(), int64(rowCount/8))
}

func TestConcurrentLookupsSurviveEvictionsOfPagesAndFiles(t *testing.T) {
	files, index := newShortIndex(t, tableLayouts["current"], 2)
	var readers sync.WaitGroup
	for seed := range uint64(4) {
		readers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 1))
			for range 5000 {
				assertRow(t, index, random.IntN(storeRowCount), random.IntN(2) == 0)
			}
		})
	}
	readers.Wait()
	require.LessOrEqual(t, files.openCount.Load(), int64(2))
}
