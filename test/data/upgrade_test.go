package data_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

const lastWatchedKey = "last"

// listWatchedChainKeys returns the sorted keys of a writeChain's events, from cursor through the put of lastWatchedKey.
func listWatchedChainKeys(ctx context.Context, store *client.Client, cursor string) (keys []string, _ error) {
	var endTime time.Time
	for changes, err := range store.Watch(ctx, "", "", client.WatchOptions{Cursor: cursor}) {
		if err != nil {
			return nil, err
		}
		for _, event := range changes.Events {
			if event.Key == lastWatchedKey {
				endTime = time.Now()
			} else if strings.Contains(event.Key, "/chain/") {
				keys = append(keys, event.Key)
			}
		}
		if !endTime.IsZero() && changes.CompleteBefore.After(endTime) {
			break
		}
	}
	slices.Sort(keys)
	return keys, nil
}

// holdSeatPair holds two seats in different shards, and returns the difference between their expiries.
func holdSeatPair(ctx context.Context, store *client.Client, index int) (time.Duration, error) {
	const ttl = time.Hour
	first, second := fmt.Sprint("a/seat/", index), fmt.Sprint("z/seat/", index)
	start := time.Now()
	if _, err := store.Txn(ctx, []client.Op{
		client.OpPut(first, nil, client.IfAbsent(), client.WithTTL(ttl)), client.OpPut(second, nil, client.IfAbsent(), client.WithTTL(ttl)),
	}); err != nil {
		return 0, err
	}
	seats, err := store.BatchGet(ctx, first, second)
	if err != nil {
		return 0, err
	}
	for _, seat := range seats {
		if seat.ExpiresAt.Before(start.Add(ttl)) || seat.ExpiresAt.After(time.Now().Add(ttl+time.Minute)) {
			return 0, fmt.Errorf("seat %q, held at %v, expires at %v", seat.Key, start, seat.ExpiresAt)
		}
	}
	return seats[0].ExpiresAt.Sub(seats[1].ExpiresAt), nil
}

// Each node is killed under load, so locks and decisions of the latest release are open when it returns.
func TestRollingUpgradeKeepsTransactionsCursorsAndArchive(t *testing.T) {
	t.Parallel()
	released, installed := harness.BuildRelease(t, harness.LatestRelease), filepath.Join(t.TempDir(), "splitkv")
	require.NoError(t, os.Symlink(released, installed))
	cluster := harness.StartCluster(t, localcluster.Options{NodeCount: 3, Binary: installed, SplitKeys: [][]byte{[]byte("c"), []byte("m")}})
	store, location := connect(t, cluster.Endpoints()...), filepath.Join(t.TempDir(), "archive")
	harness.RunBinary(t, released, "archive", "start", location, "--endpoints", strings.Join(cluster.Endpoints(), ",")).RequireSuccess(t)

	var cursor string
	for changes, err := range store.Watch(harness.NewContext(t), "", "", client.WatchOptions{}) {
		require.NoError(t, err)
		if cursor = changes.Cursor; changes.Established {
			break
		}
	}
	var tasks errgroup.Group
	var watchedKeys []string
	var isStopped atomic.Bool
	tasks.Go(func() (err error) {
		watchedKeys, err = listWatchedChainKeys(t.Context(), store, cursor)
		return err
	})
	tasks.Go(func() (err error) {
		for index := 1; err == nil && !isStopped.Load(); index++ {
			_, err = holdSeatPair(t.Context(), store, index)
		}
		return err
	})
	bank, chain := harness.StartBank(t, store), startWriteChain(t, connect(t, cluster.Endpoints()...))
	require.NoError(t, renameio.Symlink(harness.GetBinary(t), installed))
	var restoreTimes []time.Time
	for index := range 3 {
		bank.WaitForTransfers(30)
		restoreTimes = append(restoreTimes, time.Now())
		require.NoError(t, cluster.Kill(index))
		require.NoError(t, cluster.Restart(harness.NewContext(t), index))
		harness.RunOn(t, cluster, "cluster", "status", "--wait").RequireSuccess(t)
	}
	require.Eventually(t, func() bool {
		status, _ := cluster.Admin().GetCluster(t.Context(), &pb.GetClusterRequest{})
		return ids.ClusterVersion(status.GetClusterVersion()) == ids.MaxClusterVersion
	}, harness.Timeout, 100*time.Millisecond)
	splitAt(t, cluster, "t")
	bank.WaitForTransfers(30)
	restoreTimes = append(restoreTimes, time.Now())

	isStopped.Store(true)
	chain.isStopped.Store(true)
	require.NoError(t, chain.writer.Wait())
	bank.StopAndCheck()
	_, err := store.Put(t.Context(), lastWatchedKey, nil)
	require.NoError(t, err)
	require.NoError(t, tasks.Wait())
	difference, err := holdSeatPair(t.Context(), store, 0)
	require.NoError(t, err)
	require.Zero(t, difference)

	resumedKeys, err := listWatchedChainKeys(harness.NewContext(t), store, cursor)
	require.NoError(t, err)
	require.Len(t, watchedKeys, len(chain.times)-1)
	require.Equal(t, watchedKeys, resumedKeys)
	chain.checkState(t, watchedKeys, time.Now())

	waitUntilArchived(t, cluster, time.Now().Add(maxRestoreError))
	for _, at := range restoreTimes {
		target := startCluster(t, 1)
		harness.RunOn(t, target, "restore", location, "--as-of", formatTime(at)).RequireSuccess(t)
		restored := connect(t, target.Endpoints()...)
		chain.checkState(t, listKeys(t, restored), at)
		_, err := harness.ReadBankBalances(t.Context(), restored)
		require.NoError(t, err)
	}
	require.Equal(t, harness.RunOn(t, cluster, "export").RequireSuccess(t),
		harness.Run(t, "export", "--from-backup", location, "--as-of", "latest").RequireSuccess(t))
}
