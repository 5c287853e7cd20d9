package data_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

func createBackup(t *testing.T, cluster *localcluster.Cluster, flags ...string) (directory string) {
	directory = t.TempDir()
	harness.RunOn(t, cluster, append([]string{"backup", directory}, flags...)...).RequireSuccess(t)
	return directory
}

func restoreIntoNewCluster(t *testing.T, directory string, splitKeys ...string) *client.Client {
	target := startCluster(t, 1, splitKeys...)
	harness.RunOn(t, target, "restore", directory).RequireSuccess(t)
	return connect(t, target.Endpoints()...)
}

func TestBackupHoldsNoSoldSeatWithoutItsOrder(t *testing.T) {
	const bucketCount = 8
	var splitKeys []string
	for _, prefix := range []string{"order", "seat"} {
		for bucket := range bucketCount {
			splitKeys = append(splitKeys, fmt.Sprintf("%s/%d", prefix, bucket))
		}
	}
	cluster := startCluster(t, 3, splitKeys...)
	store := connect(t, cluster.Endpoints()...)
	var buyers errgroup.Group
	var saleCount atomic.Int64
	var isStopped atomic.Bool
	for range 32 {
		buyers.Go(func() error {
			for ; !isStopped.Load(); saleCount.Add(1) {
				orderKey := fmt.Sprintf("order/%d/%x", rand.IntN(bucketCount), rand.Uint64())
				if _, err := store.Put(t.Context(), orderKey, nil); err != nil {
					return err
				}
				if _, err := store.Put(t.Context(), fmt.Sprintf("seat/%d/%x", rand.IntN(bucketCount), rand.Uint64()), []byte(orderKey)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	const minSaleCount = 200
	require.Eventually(t, func() bool { return saleCount.Load() >= minSaleCount }, harness.Timeout, time.Millisecond)
	directory := createBackup(t, cluster)
	isStopped.Store(true)
	require.NoError(t, buyers.Wait())

	isPresent, seatCount := map[string]bool{}, 0
	for _, record := range scanAll(t, restoreIntoNewCluster(t, directory)) {
		if isPresent[record.Key] = true; strings.HasPrefix(record.Key, "seat/") {
			require.True(t, isPresent[string(record.Value)], "%s is sold without %s", record.Key, record.Value)
			seatCount++
		}
	}
	require.GreaterOrEqual(t, seatCount, minSaleCount)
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
