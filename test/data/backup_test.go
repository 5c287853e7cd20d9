package data_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/storage/catalog"
	"github.com/finchline/splitkv/internal/tools/backup"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

func createBackup(t testing.TB, cluster *localcluster.Cluster, flags ...string) (directory string) {
	directory = t.TempDir()
	harness.RunOn(t, cluster, append([]string{"backup", directory}, flags...)...).RequireSuccess(t)
	return directory
}

func restoreIntoNewCluster(t testing.TB, directory string, splitKeys ...string) *client.Client {
	target := startCluster(t, 1, splitKeys...)
	harness.RunOn(t, target, "restore", directory).RequireSuccess(t)
	return connect(t, target.Endpoints()...)
}

// salesLoad writes orders, and sells a seat for each once the order is acknowledged.
type salesLoad struct {
	cluster   *localcluster.Cluster
	buyers    errgroup.Group
	saleCount atomic.Int64
	isStopped atomic.Bool
}

// startSalesLoad starts a cluster with an empty shard, and then bucketCount shards each of orders and of seats.
func startSalesLoad(t testing.TB, bucketCount int) *salesLoad {
	var splitKeys []string
	for _, prefix := range []string{"order", "seat"} {
		for bucket := range bucketCount {
			splitKeys = append(splitKeys, fmt.Sprintf("%s/%03d", prefix, bucket))
		}
	}
	load := &salesLoad{cluster: startCluster(t, 3, splitKeys...)}
	store := connect(t, load.cluster.Endpoints()...)
	drawKey := func(prefix string) string {
		return fmt.Sprintf("%s/%03d/%x", prefix, rand.IntN(bucketCount), rand.Uint64())
	}
	for range 32 {
		load.buyers.Go(func() (err error) {
			for ; err == nil && !load.isStopped.Load(); load.saleCount.Add(1) {
				orderKey := drawKey("order")
				if _, err = store.Put(t.Context(), orderKey, nil); err == nil {
					_, err = store.Put(t.Context(), drawKey("seat"), []byte(orderKey))
				}
			}
			return err
		})
	}
	return load
}

func (l *salesLoad) stop(t testing.TB) {
	l.isStopped.Store(true)
	require.NoError(t, l.buyers.Wait())
}

func countRestoredSeats(t testing.TB, directory string) (seatCount, withoutOrderCount int) {
	isPresent := map[string]bool{}
	for record, err := range restoreIntoNewCluster(t, directory).Scan(t.Context(), "order/", "") {
		require.NoError(t, err)
		if isPresent[record.Key] = true; strings.HasPrefix(record.Key, "seat/") {
			if seatCount++; !isPresent[string(record.Value)] {
				withoutOrderCount++
			}
		}
	}
	return seatCount, withoutOrderCount
}

func TestBackupHoldsNoSoldSeatWithoutItsOrder(t *testing.T) {
	const minSaleCount = 200
	load := startSalesLoad(t, 8)
	require.Eventually(t, func() bool { return load.saleCount.Load() >= minSaleCount }, harness.Timeout, time.Millisecond)
	directory := createBackup(t, load.cluster)
	load.stop(t)
	seatCount, withoutOrderCount := countRestoredSeats(t, directory)
	require.GreaterOrEqual(t, seatCount, minSaleCount)
	require.Zero(t, withoutOrderCount)
}

// BenchmarkBackupDuringOnSale backs up 129 shards, of which one takes 60,000 writes a second. Use -benchtime 1x.
func BenchmarkBackupDuringOnSale(b *testing.B) {
	for b.Loop() {
		load := startSalesLoad(b, 64)
		harness.RunOn(b, load.cluster, "cluster", "freeze").RequireSuccess(b)
		onSale := make(chan harness.Result)
		go func() {
			onSale <- harness.RunOn(b, load.cluster, "bench", "onsale", "--duration", "12s", "--shard-size", "32MiB", "--no-split", "-o", "json")
		}()
		time.Sleep(7 * time.Second)
		startedAt := time.Now()
		directory := createBackup(b, load.cluster)
		b.ReportMetric(time.Since(startedAt).Seconds(), "backup-seconds")
		result := decodeObject(b, (<-onSale).RequireSuccess(b))
		load.stop(b)
		for _, name := range []string{"failed_count", "unknown_count", "max_write_pause_ms", "max_ms", "worst_second_p99_ms"} {
			b.ReportMetric(result[name].(float64), name)
		}
		seatCount, withoutOrderCount := countRestoredSeats(b, directory)
		b.ReportMetric(float64(seatCount), "seats")
		b.ReportMetric(float64(withoutOrderCount), "seats-without-order")
		for index := range load.cluster.Endpoints() {
			log, err := os.ReadFile(load.cluster.LogPath(index))
			require.NoError(b, err)
			b.Logf("%s", regexp.MustCompile(`captured? the cluster.*`).FindAll(log, -1))
		}
	}
}

func TestVersionFromAfterBackupNeverMatchesAfterRestore(t *testing.T) {
	source := startCluster(t, 1)
	store := connect(t, source.Endpoints()...)
	isUsed := map[uint64]bool{}
	writeNewVersions := func(store *client.Client) {
		for range 5 {
			version, err := store.Put(t.Context(), "seat", nil)
			require.NoError(t, err)
			require.False(t, isUsed[version], "version %d repeats", version)
			require.Less(t, version, uint64(1<<53))
			isUsed[version] = true
		}
	}
	writeNewVersions(store)
	directory := createBackup(t, source)
	writeNewVersions(store)
	for range 2 {
		restored := restoreIntoNewCluster(t, directory)
		for version := range isUsed {
			_, err := restored.Put(t.Context(), "seat", nil, client.IfVersion(version))
			require.ErrorAs(t, err, new(*client.ConflictError))
		}
		// The source imports the restored version, and so enters that epoch, but not the next.
		require.NoError(t, store.Load(t.Context(), scanAll(t, restored)))
		writeNewVersions(restored)
		isUsed[scanAll(t, store)[0].Version] = true
	}
}

func TestRestoreKeepsIdempotencyKeys(t *testing.T) {
	source := startCluster(t, 1, "c")
	incrementAll := func(store *client.Client) {
		for _, key := range []string{"a#n", "b\x00\x01\x00\xff#n", "b\x00", "c", "d#n", "z"} {
			result, err := store.Txn(t.Context(), []client.Op{client.OpIncrement(key, 1)}, client.WithIdempotencyKey("\x00\x01"+key))
			require.NoError(t, err)
			require.Equal(t, []int64{1}, result.Counters, "%q", key)
		}
	}
	incrementAll(connect(t, source.Endpoints()...))
	incrementAll(restoreIntoNewCluster(t, createBackup(t, source), "b", "e"))

	perShard := createBackup(t, source, "--per-shard")
	require.Contains(t, harness.Run(t, "restore", perShard, "--verify-only").Stderr, "different moments")
	incrementAll(restoreIntoNewCluster(t, perShard))
}

// interruptedSource fails the read of every shard but the first.
type interruptedSource struct{ *backup.ClusterSource }

func (s interruptedSource) ReadShard(
	ctx context.Context, node ids.NodeID, request *pb.ReadShardRequest, visit func(*pb.ReadShardResponse) error,
) error {
	if len(request.Start) > 0 {
		return io.ErrUnexpectedEOF
	}
	return s.ClusterSource.ReadShard(context.WithoutCancel(ctx), node, request, visit)
}

func TestResumedBackupReadsItsCaptureAfterNodesRestart(t *testing.T) {
	cluster, directory := startCluster(t, 3, "p"), t.TempDir()
	store := connect(t, cluster.Endpoints()...)
	writeBothShards := func(value string) {
		require.NoError(t, store.Load(t.Context(), []client.Record{{Key: "order", Value: []byte(value)}, {Key: "seat", Value: []byte(value)}}))
	}
	writeBothShards("captured")
	expected := clearVersions(scanAll(t, store))
	_, err := backup.Create(t.Context(), interruptedSource{&backup.ClusterSource{Admin: cluster.Admin()}}, directory,
		backup.CreateOptions{}, new(backup.Progress))
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)

	writeBothShards("later")
	splitAt(t, cluster, "q")
	for index := range cluster.Endpoints() {
		require.NoError(t, cluster.Restart(harness.NewContext(t), index))
	}
	harness.RunOn(t, cluster, "backup", directory, "--resume").RequireSuccess(t)
	require.Equal(t, expected, clearVersions(scanAll(t, restoreIntoNewCluster(t, directory))))
	for index := range cluster.Endpoints() {
		require.Eventually(t, func() bool {
			entries, _ := os.ReadDir(catalog.Layout(cluster.NodeDirectory(index)).Captures())
			return len(entries) == 0
		}, harness.Timeout, 10*time.Millisecond)
	}
}
