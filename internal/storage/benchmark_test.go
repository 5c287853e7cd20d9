package storage_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/heap"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/storagetest"
	"github.com/finchline/splitkv/internal/storage/tablefile"
)

var (
	seedMebibytes   = flag.Int64("seed-mib", 256, "size of the store that benchmarks start with")
	memoryMebibytes = flag.Int64("memory-mib", 4096, "the node's share for memory tables")
	rowsPerSecond   = flag.Int("rows-per-second", 0, "rate of BenchmarkWrite; 0 is unlimited")
)

const entryRowCount = 250

// adviseHugePages gives the heap huge pages, as in a node, but does not populate them.
var adviseHugePages = sync.OnceFunc(func() {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	heap.FollowAllocation(ctx)
})

func createSeededStore(b *testing.B, workload *storagetest.Workload) (*storage.Engine, *storage.Store) {
	adviseHugePages()
	runtime, directory := env.NewSystem(), b.TempDir()
	b.Cleanup(runtime.Close)
	engine := storage.NewEngine(storage.Options{
		FS: vfs.Default, Runtime: runtime, MemoryBytes: *memoryMebibytes << 20, OnFailure: func(err error) { b.Error(err) },
	})
	b.Cleanup(engine.Close)
	go func(ctx context.Context) {
		for ticks := time.Tick(100 * time.Millisecond); ctx.Err() == nil; <-ticks {
			engine.ScheduleCompactions(math.MaxInt64)
		}
	}(b.Context())
	store, err := engine.Create(directory+"/store", storage.Mark{}, nil, workload.WriteSeedTables(b, engine, directory))
	require.NoError(b, err)
	b.Cleanup(func() { storagetest.WaitForCallback(store.Close) })
	return engine, store
}

// writeRows applies rowCount rows, and seals as a replica does.
func writeRows(
	b *testing.B, store *storage.Store, workload *storagetest.Workload, rowCount int,
	beforeApply ...func(*testing.B, *storage.Store, []byte),
) (applyTime, generateTime time.Duration) {
	return generateEntries(workload, rowCount, func() {
		storagetest.WaitForAdmission(store)
	}, func(effects []byte, index ids.Index) {
		for _, step := range beforeApply {
			step(b, store, effects)
		}
		require.NoError(b, store.Apply(effects, storage.Mark{Index: index}))
		if store.NeedsSeal() {
			store.Seal(nil)
		}
	})
}

// readKeys reads every key of effects, as a leader does for conditional writes.
func readKeys(b *testing.B, store *storage.Store, effects []byte) {
	snapshot, err := store.Snapshot()
	require.NoError(b, err)
	defer snapshot.Close()
	require.NoError(b, storage.RangeEffects(effects, func(key, _ []byte) {
		if _, err := snapshot.Get(key); err != nil {
			b.Fatal(err)
		}
	}, nil))
}

func generateEntries(
	workload *storagetest.Workload, rowCount int, admit func(), apply func([]byte, ids.Index),
) (applyTime, generateTime time.Duration) {
	var effects []byte
	start := time.Now()
	for index := 0; index*entryRowCount < rowCount; index++ {
		if *rowsPerSecond > 0 {
			time.Sleep(time.Until(start.Add(time.Duration(index*entryRowCount) * time.Second / time.Duration(*rowsPerSecond))))
		}
		admit()
		generateStart := time.Now()
		effects = workload.AppendEffects(effects[:0], entryRowCount)
		applyStart := time.Now()
		apply(effects, ids.Index(index+1))
		applyTime, generateTime = applyTime+time.Since(applyStart), generateTime+applyStart.Sub(generateStart)
	}
	return applyTime, generateTime
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkWrite compares a Store with batches into Pebble's own memtable, on
// the same files and with the same compaction settings. An operation is one
// row. Use -benchtime=10000000x or more, so that compactions are included.
func BenchmarkWrite(b *testing.B) {
	measure := func(b *testing.B, write func() (applyTime, generateTime time.Duration), getWrittenBytes func() uint64) {
		b.ResetTimer()
		cpuTime := getCPUTime(b)
		applyTime, generateTime := write()
		b.StopTimer()
		b.ReportMetric(float64(applyTime)/float64(b.N), "apply-ns/row")
		b.ReportMetric(float64(getCPUTime(b)-cpuTime-generateTime)/float64(b.N), "cpu-ns/row")
		b.ReportMetric(float64(getWrittenBytes())/float64(b.N), "disk-B/row")
	}
	for _, newKeyPercent := range []int{20, 100} {
		newWorkload := func() *storagetest.Workload {
			return storagetest.NewWorkload(1, *seedMebibytes<<20, float64(newKeyPercent)/100)
		}
		b.Run(fmt.Sprintf("new=%d/store", newKeyPercent), func(b *testing.B) {
			workload := newWorkload()
			engine, store := createSeededStore(b, workload)
			measure(b, func() (_, _ time.Duration) { return writeRows(b, store, workload, b.N) },
				func() uint64 { return engine.Stats().FlushedBytes + engine.Stats().CompactedBytes })
			b.ReportMetric(float64(store.ReadAmplification()), "sublevels")
			b.ReportMetric(float64(store.FileBytes()>>20), "file-MiB")
			b.ReportMetric(float64(engine.Stats().CompactedBytes)/float64(b.N), "compacted-B/row")
		})
		b.Run(fmt.Sprintf("new=%d/leader", newKeyPercent), func(b *testing.B) {
			workload := newWorkload()
			engine, store := createSeededStore(b, workload)
			measure(b, func() (_, _ time.Duration) { return writeRows(b, store, workload, b.N, readKeys) },
				func() uint64 { return engine.Stats().FlushedBytes + engine.Stats().CompactedBytes })
			b.ReportMetric(float64(engine.Stats().PebbleGetCount)/float64(b.N), "declined/row")
		})
		b.Run(fmt.Sprintf("new=%d/pebble", newKeyPercent), func(b *testing.B) {
			workload := newWorkload()
			db := openPlainPebble(b, workload)
			measure(b, func() (_, _ time.Duration) { return writeBatches(b, db, workload, b.N) }, func() uint64 {
				total := db.Metrics().Total()
				return total.TableBytesFlushed - total.TableBytesIn + total.TableBytesCompacted
			})
			b.ReportMetric(float64(db.Metrics().Levels[0].Sublevels), "sublevels")
		})
	}
}

func openPlainPebble(b *testing.B, workload *storagetest.Workload) *pebble.DB {
	adviseHugePages()
	engine, directory := storage.NewEngine(storage.Options{FS: vfs.Default, Runtime: env.NewSystem()}), b.TempDir()
	defer engine.Close()
	options := tablefile.NewPebbleOptions()
	options.MemTableSize, options.MemTableStopWritesThreshold, options.L0StopWritesThreshold = 64<<20, 3, 36
	options.CacheSize, options.TargetFileSizes[0], options.Logger = 1<<30, 4<<20, storagetest.QuietLogger
	db, err := pebble.Open(directory+"/store", options)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, db.Close()) })
	require.NoError(b, db.Ingest(b.Context(), workload.WriteSeedTables(b, engine, directory)))
	return db
}

func writeBatches(
	b *testing.B, db *pebble.DB, workload *storagetest.Workload, rowCount int,
) (applyTime, generateTime time.Duration) {
	batch := db.NewBatch()
	return generateEntries(workload, rowCount, func() {}, func(effects []byte, _ ids.Index) {
		batch.Reset()
		// Set fails only on an indexed batch.
		require.NoError(b, storage.RangeEffects(effects, func(key, value []byte) { _ = batch.Set(key, value, nil) }, nil))
		require.NoError(b, batch.Commit(pebble.NoSync))
	})
}

// BenchmarkGet reads a store that has taken two million writes, through one
// snapshot per 32 reads. Each result includes drawing the key.
func BenchmarkGet(b *testing.B) {
	const writtenRowCount = 2_000_000
	run := func(name string, workload *storagetest.Workload, getBatch func(b *testing.B, drawKey func() []byte)) {
		uniformIndex, hotKey := 0, storagetest.AppendSeedKey(nil, 0)
		var buffer []byte
		for _, pattern := range []struct {
			name    string
			drawKey func() []byte
		}{
			{"hot", func() []byte { return hotKey }},
			{"zipf", workload.DrawSeedKey},
			{"uniform", func() []byte {
				uniformIndex = (uniformIndex + 1_000_003) % workload.SeedRowCount
				buffer = storagetest.AppendSeedKey(buffer[:0], uniformIndex)
				return buffer
			}},
			{"new", workload.DrawNewKey},
		} {
			b.Run(pattern.name+"/"+name, func(b *testing.B) {
				for index := 0; index < b.N; index += 32 {
					getBatch(b, pattern.drawKey)
				}
			})
		}
	}

	workload := storagetest.NewWorkload(1, *seedMebibytes<<20, 0.2)
	engine, store := createSeededStore(b, workload)
	writeRows(b, store, workload, writtenRowCount)
	loadStart := time.Now()
	storagetest.WaitForCallback(func(done func()) { require.NoError(b, store.LoadTableIndex(done)) })
	b.Logf("loaded %d MiB of table index in %s", engine.Stats().TableIndex.ByteCount>>20, time.Since(loadStart))
	run("store", workload, func(b *testing.B, drawKey func() []byte) {
		snapshot, err := store.Snapshot()
		for index := 0; index < 32 && err == nil; index++ {
			_, err = snapshot.Get(drawKey())
		}
		require.NoError(b, err)
		snapshot.Close()
	})

	workload = storagetest.NewWorkload(1, *seedMebibytes<<20, 0.2)
	db := openPlainPebble(b, workload)
	writeBatches(b, db, workload, writtenRowCount)
	run("pebble", workload, func(b *testing.B, drawKey func() []byte) {
		for range 32 {
			if _, closer, err := db.Get(drawKey()); err == nil {
				_ = closer.Close()
			} else if !errors.Is(err, pebble.ErrNotFound) {
				b.Fatal(err)
			}
		}
	})
}

// BenchmarkScan reads 100 rows from a store whose memory table is nearly full.
func BenchmarkScan(b *testing.B) {
	workload := storagetest.NewWorkload(1, *seedMebibytes<<20, 0.2)
	_, store := createSeededStore(b, workload)
	writeRows(b, store, workload, 1_050_000)
	snapshot, err := store.Snapshot()
	require.NoError(b, err)
	defer snapshot.Close()
	for b.Loop() {
		rowCount := 0
		require.NoError(b, snapshot.Scan(keys.Span{Start: workload.DrawSeedKey(), End: keys.StateKey()}, func(_, _ []byte) bool {
			rowCount++
			return rowCount < 100
		}))
	}
}
