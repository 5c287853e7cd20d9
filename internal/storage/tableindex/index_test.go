package tableindex

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/finchline/splitkv/internal/base/sim"
)

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func openDB(t require.TestingT, fs vfs.FS, fileBytes int64) *pebble.DB {
	options := &pebble.Options{
		FS: fs, FormatMajorVersion: pebble.FormatFlushableIngestExcises,
		DisableAutomaticCompactions: true, L0StopWritesThreshold: 1000, Logger: quietLogger{pebble.DefaultLogger},
	}
	// Tiny blocks and files give two-level indexes and many tables in a level.
	options.TargetFileSizes[0] = fileBytes
	var callCount atomic.Int64
	options.Levels[0] = pebble.LevelOptions{
		BlockSize: 100, IndexBlockSize: 100, FilterPolicy: FilterPolicy{},
		Compression: func() *sstable.CompressionProfile {
			return []*sstable.CompressionProfile{sstable.NoCompression, sstable.SnappyCompression}[callCount.Add(1)%3%2]
		},
	}
	db, err := pebble.Open("/db", options)
	require.NoError(t, err)
	return db
}

// Snapshots keep several rows of a key in one table, and excisions make virtual tables.
func TestIndexMatchesPebble(t *testing.T) {
	var allKeys []string
	for _, prefix := range []string{"a", "b/a-long-shared-prefix/", "b/a-long-shared-prefix/and-another-one/"} {
		for _, middle := range []string{"", "\x00", "\x00\x00", "m", "\xff"} {
			for _, suffix := range []string{"", "\x00", "1", "2", "22", "3", "\xff"} {
				allKeys = append(allKeys, prefix+middle+suffix)
			}
		}
	}
	rapid.Check(t, func(t *rapid.T) {
		fs, scheduler := vfs.NewMem(), sim.NewScheduler(rapid.Uint64().Draw(t, "seed"))
		maxBytes, maxFileCount := rapid.Int64Range(1, 32<<10).Draw(t, "maxBytes"), rapid.IntRange(1, 30).Draw(t, "maxFileCount")
		db, loader, random := openDB(t, fs, 1<<10), NewLoader(fs, scheduler.NewProcess("node"), maxBytes, maxFileCount), scheduler.Rand()
		defer db.Close()
		drawSpan := func(t *rapid.T) (start, end []byte) {
			a, b := rapid.SampledFrom(allKeys).Draw(t, "start"), rapid.SampledFrom(allKeys).Draw(t, "end")
			return []byte(min(a, b)), []byte(max(a, b) + "\x00")
		}
		index := loader.NewIndex("/db", nil, nil)
		var snapshots []*pebble.Snapshot
		deleteRange := func(t *rapid.T) {
			start, end := drawSpan(t)
			require.NoError(t, db.DeleteRange(start, end, pebble.NoSync))
		}
		flush := func(t *rapid.T) {
			start, end := drawSpan(t)
			for range 60 {
				switch key := allKeys[random.IntN(len(allKeys))]; {
				case key < string(start) || key >= string(end):
				case random.IntN(20) == 0:
					deleteRange(t)
				case random.IntN(3) == 0:
					require.NoError(t, db.Delete([]byte(key), pebble.NoSync))
				default:
					require.NoError(t, db.Set([]byte(key),
						fmt.Append(nil, random.Uint64(), strings.Repeat("v", random.IntN(60))), pebble.NoSync))
				}
			}
			require.NoError(t, db.Flush())
		}
		t.Repeat(map[string]func(*rapid.T){
			"flush":       flush,
			"flush again": flush,
			"flush only a tombstone": func(t *rapid.T) {
				deleteRange(t)
				require.NoError(t, db.Flush())
			},
			"snapshot": func(*rapid.T) { snapshots = append(snapshots, db.NewSnapshot()) },
			"compact": func(t *rapid.T) {
				start, end := drawSpan(t)
				require.NoError(t, db.Compact(t.Context(), start, end, false))
			},
			"excise": func(t *rapid.T) {
				start, end := drawSpan(t)
				require.NoError(t, db.Excise(t.Context(), pebble.KeyRange{Start: start, End: end}))
			},
			"": func(t *rapid.T) {
				levels, err := db.SSTables()
				require.NoError(t, err)
				previous := index
				index = loader.NewIndex("/db", levels, previous)
				previous.Release()
				var expectedRows, rows []string
				start, end := drawSpan(t)
				index.StartReads([][]byte{start, end})
				for _, key := range slices.Compact(slices.Sorted(slices.Values(allKeys))) {
					var value []byte
					require.True(t, index.Get([]byte(key), func(found []byte) { value = slices.Clone(found) }), "declined %q", key)
					expected, closer, err := db.Get([]byte(key))
					require.Equal(t, expected, value, "%q", key)
					if err != nil {
						require.ErrorIs(t, err, pebble.ErrNotFound)
						continue
					}
					require.NoError(t, closer.Close())
					if string(start) <= key && key < string(end) {
						expectedRows = append(expectedRows, key+"="+string(value))
					}
				}
				limit := rapid.IntRange(1, len(allKeys)).Draw(t, "limit")
				_, ok := index.Scan(start, end, func(key, value []byte) bool {
					if value != nil {
						rows = append(rows, string(key)+"="+string(value))
					}
					return len(rows) < limit
				})
				require.True(t, ok)
				require.Equal(t, expectedRows[:min(limit, len(expectedRows))], rows)
				require.LessOrEqual(t, loader.files.entries.Len(), maxFileCount)
			},
		})
		scheduler.RunFor(time.Second)
		index.Release()
		require.Zero(t, loader.GetStats().ByteCount)
		require.Zero(t, loader.GetStats().RequiredBytes)
		for _, snapshot := range snapshots {
			require.NoError(t, snapshot.Close())
		}
	})
}

// newFlushedIndex returns an index of a database with one table for each list of keys.
func newFlushedIndex(t *testing.T, fs vfs.FS, loader *Loader, keyLists ...[]string) *Index {
	db := openDB(t, fs, 1<<30)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	for _, keys := range keyLists {
		for _, key := range keys {
			require.NoError(t, db.Set([]byte(key), []byte(key), pebble.NoSync))
		}
		require.NoError(t, db.Flush())
	}
	levels, err := db.SSTables()
	require.NoError(t, err)
	index := loader.NewIndex("/db", levels, nil)
	t.Cleanup(index.Release)
	return index
}

func TestLongScanReadsNoFurtherThanTheLastBlock(t *testing.T) {
	// Long keys make the filter and the index, which follow the blocks, shorter than a read-ahead.
	var keys []string
	for index := range 500 {
		keys = append(keys, fmt.Sprintf("key%04d", 2*index)+strings.Repeat("x", 2<<10))
	}
	fs := vfs.NewMem()
	index := newFlushedIndex(t, fs, NewLoader(fs, sim.NewScheduler(1).NewProcess("node"), 1<<30, 1<<14), keys)
	for first := 0; first < len(keys); first += 7 {
		_, ok := index.Scan([]byte(keys[first]), []byte("l"), func(_, _ []byte) bool { return true })
		require.True(t, ok, "the scan from key %d was declined", first)
	}
}

func TestBlockIndexFindsTheFirstSeparatorAtOrAfterAKey(t *testing.T) {
	drawKey := rapid.Custom(func(t *rapid.T) string {
		return rapid.SampledFrom([]string{"k", "k/", "k/a/prefix/longer/than/the/digits/", "l"}).Draw(t, "prefix") +
			string(rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0xff}), 0, 4).Draw(t, "suffix"))
	})
	rapid.Check(t, func(t *rapid.T) {
		const blockBytes = 200
		count := rapid.IntRange(1, 10*groupBlockCount).Draw(t, "count")
		separators := slices.Sorted(slices.Values(rapid.SliceOfN(drawKey, count, count).Draw(t, "separators")))
		var builder blockIndexBuilder
		for index, separator := range separators {
			handle := block.Handle{Offset: uint64(index * blockBytes), Length: blockBytes - block.TrailerLen}
			builder.add([]byte(separator), handle)
		}
		blocks := builder.finish()
		for _, key := range append(rapid.SliceOf(drawKey).Draw(t, "keys"), separators...) {
			expected, _ := slices.BinarySearch(separators, key)
			position, blockNumber := blocks.seek([]byte(key))
			require.Equal(t, expected, blockNumber, "%q", key)
			require.EqualValues(t, expected*blockBytes, position.fileOffset, "%q", key)
		}
	})
}

func TestFilterHasNoFalseNegativesAndFewFalsePositives(t *testing.T) {
	const keyCount = 100_000
	random := rand.New(rand.NewPCG(1, 1))
	writer := FilterPolicy{}.NewWriter(pebble.TableFilter)
	for index := range keyCount {
		writer.AddKey(fmt.Append(nil, "key", index))
	}
	filter := writer.Finish([]byte("header"))[len("header"):]
	mayContain := func(index int) bool {
		return FilterPolicy{}.MayContain(pebble.TableFilter, filter, fmt.Append(nil, "key", index))
	}
	falsePositiveCount := 0
	for index := range keyCount {
		require.True(t, mayContain(index))
		if mayContain(keyCount + random.IntN(1<<30)) {
			falsePositiveCount++
		}
	}
	require.Less(t, falsePositiveCount, keyCount*3/1000)
}
