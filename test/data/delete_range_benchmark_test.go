package data_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

func formatEventKey(event, index int) string {
	return fmt.Sprintf("seat/e%d/sec%04d#%03d", event, index/1000, index%1000)
}

func loadEvent(b *testing.B, store *client.Client, event, rowCount int) {
	random := rand.NewChaCha8([32]byte{byte(event)})
	for first := 0; first < rowCount; first += 10_000 {
		records := make([]client.Record, min(10_000, rowCount-first))
		for index := range records {
			records[index] = client.Record{Key: formatEventKey(event, (first+index)*7919%rowCount), Value: make([]byte, 256)}
			_, _ = random.Read(records[index].Value) // cannot fail
		}
		require.NoError(b, store.Load(b.Context(), records))
	}
}

func measureStoreMegabytes(cluster *localcluster.Cluster) (megabytes float64) {
	paths, _ := filepath.Glob(filepath.Join(cluster.NodeDirectory(0), "stores/*/*.sst"))
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil { // A compaction may have deleted it.
			megabytes += float64(info.Size()) / 1e6
		}
	}
	return megabytes
}

// measureLookupRate returns the keys a second of batches of uniform keys.
func measureLookupRate(b *testing.B, store *client.Client, event, rowCount int, isPresent bool) float64 {
	start, keys, keyCount := time.Now(), make([]string, 1000), 0
	for ; time.Since(start) < time.Second; keyCount += len(keys) {
		for index := range keys {
			keys[index] = formatEventKey(event, rand.IntN(rowCount))
		}
		records, err := store.BatchGet(b.Context(), keys...)
		require.NoError(b, err)
		require.False(b, slices.ContainsFunc(records, func(r client.Record) bool { return (r.Version != 0) != isPresent }))
	}
	return float64(keyCount) / time.Since(start).Seconds()
}

// BenchmarkDeleteRange deletes the second of five events in one shard.
func BenchmarkDeleteRange(b *testing.B) {
	// The load counts as a surge, after which the tables at the ends of the range wait 5 minutes.
	const eventCount, rowCount, reclaimedShare = 5, 1_000_000, 0.75
	for b.Loop() {
		cluster := startCluster(b, 3)
		harness.RunOn(b, cluster, "cluster", "freeze").RequireSuccess(b)
		store := connect(b, cluster.Endpoints()...)
		for event := range eventCount {
			loadEvent(b, store, event, rowCount)
		}
		time.Sleep(30 * time.Second) // The flushes and compactions of the load end.
		b.ReportMetric(measureLookupRate(b, store, 2, rowCount, true), "gets/s-before")
		megabytes, start := measureStoreMegabytes(cluster), time.Now()
		_, err := store.DeleteRange(b.Context(), "seat/e1/", client.PrefixEnd("seat/e1/"))
		require.NoError(b, err)
		b.ReportMetric(time.Since(start).Seconds()*1000, "delete-ms")
		page, err := store.ScanPage(b.Context(), "seat/e1/", "", 1)
		require.NoError(b, err)
		require.Equal(b, formatEventKey(2, 0), page.Records[0].Key)
		b.ReportMetric(time.Since(start).Seconds()*1000, "delete-and-scan-ms")
		b.ReportMetric(measureLookupRate(b, store, 1, rowCount, false), "gets/s-deleted")
		rates := []float64{measureLookupRate(b, store, 2, rowCount, true)}
		for measureStoreMegabytes(cluster) > megabytes*(1-reclaimedShare/eventCount) {
			require.Less(b, time.Since(start), time.Minute, "%.0f of %.0f MB remain", measureStoreMegabytes(cluster), megabytes)
			rates = append(rates, measureLookupRate(b, store, 2, rowCount, true))
		}
		b.ReportMetric(time.Since(start).Seconds(), "reclaim-s")
		b.ReportMetric(slices.Min(rates), "gets/s-lowest")
		b.ReportMetric(measureLookupRate(b, store, 2, rowCount, true), "gets/s-after")
		b.ReportMetric(megabytes-measureStoreMegabytes(cluster), "freed-MB")
	}
}

// BenchmarkSmallRangeDeletes measures conditional writes to a skewed event, while its shard also deletes 200 carts a second.
func BenchmarkSmallRangeDeletes(b *testing.B) {
	const rowCount, writerCount = 1_000_000, 256
	cluster := startCluster(b, 3)
	harness.RunOn(b, cluster, "cluster", "freeze").RequireSuccess(b)
	store := connect(b, cluster.Endpoints()...)
	loadEvent(b, store, 1, rowCount)
	start := time.Now()
	harness.RunOn(b, cluster, "delete", "--prefix", "seat/e1/", "--dry-run").RequireSuccess(b)
	b.Logf("a dry run took %v", time.Since(start))
	deleteCart := map[string]func(prefix string) error{
		"key": func(prefix string) error { return store.Delete(b.Context(), prefix) },
		"range": func(prefix string) error {
			_, err := store.DeleteRange(b.Context(), prefix, client.PrefixEnd(prefix))
			return err
		},
	}
	drawCart := func() string { return fmt.Sprint("cart/", rand.Uint32(), "#") }
	runWriters := func(b *testing.B, write func() error) {
		b.SetParallelism(writerCount / runtime.GOMAXPROCS(0))
		b.RunParallel(func(iterations *testing.PB) {
			for iterations.Next() {
				assert.NoError(b, write())
			}
		})
		b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "writes/s")
	}
	for _, name := range slices.Repeat([]string{"key", "range"}, 3) {
		b.Run(name, func(b *testing.B) {
			var deleter sync.WaitGroup
			var isStopped atomic.Bool
			deleter.Go(func() {
				for ticks := time.Tick(5 * time.Millisecond); !isStopped.Load(); <-ticks {
					deleter.Go(func() { assert.NoError(b, deleteCart[name](drawCart())) })
				}
			})
			runWriters(b, func() error {
				_, err := store.Put(b.Context(), formatEventKey(1, int(rowCount*math.Pow(rand.Float64(), 3))), make([]byte, 256), client.IfPresent())
				return err
			})
			isStopped.Store(true)
			deleter.Wait()
		})
	}
	b.Run("only ranges", func(b *testing.B) { runWriters(b, func() error { return deleteCart["range"](drawCart()) }) })
}
