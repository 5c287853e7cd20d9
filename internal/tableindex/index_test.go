package tableindex

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/finchline/splitkv/internal/sim"
)

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func openDB(t require.TestingT, fs vfs.FS) *pebble.DB {
	options := &pebble.Options{
		FS: fs, FormatMajorVersion: pebble.FormatFlushableIngestExcises,
		DisableAutomaticCompactions: true, L0StopWritesThreshold: 1000, Logger: quietLogger{pebble.DefaultLogger},
	}
	// Tiny blocks and files give two-level indexes and many tables in a level.
	options.TargetFileSizes[0] = 1 << 10
	options.Levels[0] = pebble.LevelOptions{
		BlockSize: 100, IndexBlockSize: 100, FilterPolicy: FilterPolicy{},
		Compression: func() *sstable.CompressionProfile { return sstable.NoCompression },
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
		db, loader, random := openDB(t, fs), NewLoader(fs, scheduler.NewProcess("node"), 1<<30), scheduler.Rand()
		defer db.Close()
		drawSpan := func(t *rapid.T) (start, end []byte) {
			a, b := rapid.SampledFrom(allKeys).Draw(t, "start"), rapid.SampledFrom(allKeys).Draw(t, "end")
			return []byte(min(a, b)), []byte(max(a, b) + "\x00")
		}
		index := loader.NewIndex("/db", nil, nil)
		var snapshots []*pebble.Snapshot
		var reader BlockReader
		flush := func(t *rapid.T) {
			start, end := drawSpan(t)
			for range 60 {
				switch key := allKeys[random.IntN(len(allKeys))]; {
				case key < string(start) || key >= string(end):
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
			"snapshot":    func(*rapid.T) { snapshots = append(snapshots, db.NewSnapshot()) },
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
				for _, key := range allKeys {
					value, ok := index.Get(&reader, []byte(key))
					if !ok {
						scheduler.RunFor(time.Second)
						value, ok = index.Get(&reader, []byte(key))
						require.True(t, ok, "declined %q after loading", key)
					}
					if expected, closer, err := db.Get([]byte(key)); err == nil {
						require.Equal(t, expected, value, "%q", key)
						require.NoError(t, closer.Close())
					} else {
						require.ErrorIs(t, err, pebble.ErrNotFound)
						require.Nil(t, value, "%q", key)
					}
				}
			},
		})
		scheduler.RunFor(time.Second)
		index.Release()
		require.Zero(t, loader.ByteCount())
		for _, snapshot := range snapshots {
			require.NoError(t, snapshot.Close())
		}
	})
}

func TestIndexDeclinesBeyondItsBudget(t *testing.T) {
	fs, scheduler := vfs.NewMem(), sim.NewScheduler(1)
	db, loader := openDB(t, fs), NewLoader(fs, scheduler.NewProcess("node"), minTableBytes)
	defer db.Close()
	for _, key := range []string{"a", "b"} {
		require.NoError(t, db.Set([]byte(key), []byte(key), pebble.NoSync))
		require.NoError(t, db.Flush())
	}
	levels, err := db.SSTables()
	require.NoError(t, err)
	index := loader.NewIndex("/db", levels, nil)
	defer index.Release()
	isAnswered := func(key string) bool {
		_, ok := index.Get(&BlockReader{}, []byte(key))
		return ok
	}
	require.False(t, isAnswered("a") || isAnswered("b"))
	scheduler.RunFor(time.Second)
	require.True(t, isAnswered("a"))
	require.False(t, isAnswered("b"))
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
