package data_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

// counterLoad increments pairs of counters, each pair from one goroutine. An
// increment that is lost or repeated shows in the next result, and any error fails.
type counterLoad struct {
	t            *testing.T
	group        *errgroup.Group
	failed       context.Context
	stopped      atomic.Bool
	counts       []atomic.Int64
	maxLatencies []time.Duration
}

func getCounterKey(index int, side string) string { return fmt.Sprintf("counter/%02d#%s", index, side) }

func startCounterLoad(t *testing.T, store *client.Client, writerCount int) *counterLoad {
	load := &counterLoad{t: t, counts: make([]atomic.Int64, writerCount), maxLatencies: make([]time.Duration, writerCount)}
	load.group, load.failed = errgroup.WithContext(t.Context())
	for index := range writerCount {
		ops := []client.Op{client.OpIncrement(getCounterKey(index, "a"), 1), client.OpIncrement(getCounterKey(index, "z"), 1)}
		load.group.Go(func() error {
			for !load.stopped.Load() {
				startedAt := time.Now()
				result, err := store.Txn(t.Context(), ops)
				if err != nil {
					return err
				}
				load.maxLatencies[index] = max(load.maxLatencies[index], time.Since(startedAt))
				if expected := load.counts[index].Add(1); result.Counters[0] != expected || result.Counters[1] != expected {
					return fmt.Errorf("counters %d are %v; expected %d", index, result.Counters, expected)
				}
			}
			return nil
		})
	}
	return load
}

// waitForWrites waits until every writer has finished count more writes.
func (l *counterLoad) waitForWrites(count int64) {
	for index := range l.counts {
		expected := l.counts[index].Load() + count
		require.Eventually(l.t, func() bool {
			return l.counts[index].Load() >= expected || l.failed.Err() != nil
		}, harness.Timeout, time.Millisecond)
	}
}

func (l *counterLoad) stop() {
	l.stopped.Store(true)
	require.NoError(l.t, l.group.Wait())
}

func TestWritesApplyExactlyOnceThroughLeaderFailure(t *testing.T) {
	for name, injectFault := range map[string]func(*localcluster.Cluster, int) error{
		"kill":      (*localcluster.Cluster).Kill,
		"pause":     (*localcluster.Cluster).Pause,
		"drain":     (*localcluster.Cluster).Stop,
		"partition": func(cluster *localcluster.Cluster, index int) error { return cluster.Isolate(index, false) },
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, 3)
			leader := cluster.FindIndex(ids.NodeID(waitForRoute(t, cluster, "counter").LeaderNodeId))
			// The only endpoint is the node that fails.
			store := connect(t, cluster.Endpoints()[leader])
			load := startCounterLoad(t, store, 32)
			load.waitForWrites(20)
			require.NoError(t, injectFault(cluster, leader))
			load.waitForWrites(20)
			load.stop()
			stats := store.Stats()
			t.Logf("slowest write: %v; retries: %d", slices.Max(load.maxLatencies), stats.WriteAttemptCount-stats.WriteCount)
		})
	}
}

func TestClientFollowsSeveralSplits(t *testing.T) {
	cluster := startCluster(t, 3)
	idle := connect(t, cluster.Endpoints()...)
	_, err := idle.Get(t.Context(), "counter")
	require.ErrorIs(t, err, client.ErrNotFound)

	load := startCounterLoad(t, connect(t, cluster.Endpoints()...), 32)
	for _, index := range []int{16, 24, 28, 8} {
		splitAt(t, cluster, getCounterKey(index, ""))
		load.waitForWrites(5)
	}
	load.stop()

	var keys []string
	for index := range load.counts {
		keys = append(keys, getCounterKey(index, "a"))
	}
	records, err := idle.BatchGet(t.Context(), keys...)
	require.NoError(t, err)
	for index, record := range records {
		require.Equal(t, fmt.Sprint(load.counts[index].Load()), string(record.Value))
	}
}
