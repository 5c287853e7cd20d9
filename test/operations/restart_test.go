package operations_test

import (
	"context"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

var restartShardCount = flag.Int("restart-shards", 16, "the number of shards in TestEveryShardServesAfterAllNodesAreKilled")

// With -v, it prints the time from the restart to a write on every shard.
func TestEveryShardServesAfterAllNodesAreKilled(t *testing.T) {
	t.Parallel()
	options := localcluster.Options{NodeCount: 4}
	formatKey := func(index int) string { return fmt.Sprintf("%05d", index) }
	for index := 1; index < *restartShardCount; index++ {
		options.SplitKeys = append(options.SplitKeys, []byte(formatKey(index)))
	}
	cluster := startCluster(t, options)
	runInParallel := func(count int, task func(ctx context.Context, index int) error) {
		group, ctx := errgroup.WithContext(harness.NewContext(t))
		for index := range count {
			group.Go(func() error { return task(ctx, index) })
		}
		require.NoError(t, group.Wait())
	}
	incrementAll := func(expected int64) {
		kv := cluster.newClient()
		runInParallel(*restartShardCount, func(ctx context.Context, index int) error {
			count, err := kv.Increment(ctx, formatKey(index), 1)
			if err == nil && count != expected {
				err = fmt.Errorf("key %s is %d, expected %d", formatKey(index), count, expected)
			}
			return err
		})
	}
	incrementAll(1)
	for round, isReboot := range []bool{false, true} {
		for index := range options.NodeCount {
			require.NoError(t, cluster.Kill(index))
			if isReboot {
				require.NoError(t, cluster.RemoveRollbackDetector(index))
			}
		}
		start := time.Now()
		runInParallel(options.NodeCount, cluster.Restart)
		startDuration := time.Since(start)
		incrementAll(int64(round) + 2)
		t.Logf("reboot=%t: nodes started after %v, and all shards served after %v", isReboot, startDuration, time.Since(start))
	}
}

func TestGetSplitAnswersWithinDeadlineWhileReplicaIsSilent(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{})
	split := cluster.split(firstShard, "--at", "m", "--verify").Split
	admin, err := cluster.DialNode(0)
	require.NoError(t, err)
	defer admin.Close()
	cluster.pauseAndWait(2)
	defer func() { require.NoError(t, cluster.Resume(2)) }()

	// The deadline is below the time for which a node waits for another's verification.
	waitUntil(t, "GetSplit answers within its deadline", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		response, err := admin.GetSplit(ctx, &pb.GetSplitRequest{SplitId: split.Id})
		return err == nil && response.Split.State == pb.Split_STATE_COMPLETED
	})
}
