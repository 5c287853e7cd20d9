package operations_test

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/localcluster"
)

var assertsDurations = flag.Bool("assert-durations", false, "run the tests that need an idle machine")

// measureLongestWrite writes up to 1 MB/s to each shard, until duration has passed or a write exceeds maxLatency.
func measureLongestWrite(ctx context.Context, kv *client.Client, shardCount int, duration, maxLatency time.Duration) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	latencies := make([]time.Duration, shardCount)
	var writers sync.WaitGroup
	for index := range shardCount {
		writers.Go(func() {
			for ticks := time.Tick(100 * time.Millisecond); ctx.Err() == nil; <-ticks {
				value := make([]byte, 100_000)
				_, _ = rand.Read(value)
				start := time.Now()
				_, _ = kv.Put(ctx, fmt.Sprintf("%03d%s", index, rand.Text()), value) // A failed write's latency counts too.
				if latencies[index] = max(latencies[index], time.Since(start)); latencies[index] > maxLatency {
					cancel()
				}
			}
		})
	}
	writers.Wait()
	return slices.Max(latencies)
}

// This uses the real disk scheduler, and so needs an idle disk. test/simulation has a deterministic version.
func TestCaptureDoesNotSlowWritesOnSaturatedDisk(t *testing.T) {
	if !*assertsDurations {
		t.Skip("it asserts a duration, so it runs only with -assert-durations")
	}
	t.Parallel()
	const shardCount, duration = 16, 10 * time.Second
	// The disk just sustains the load, with its flushes.
	options := localcluster.Options{NodeCount: 1, NodeArguments: []string{"--disk-throttle", "29MiB", "--memory-limit", "512MiB"}}
	for index := 1; index < shardCount; index++ {
		options.SplitKeys = append(options.SplitKeys, fmt.Appendf(nil, "%03d", index))
	}
	cluster := startCluster(t, options)
	kv := cluster.newClient()
	baseline := measureLongestWrite(t.Context(), kv, shardCount, duration, duration)
	maxLatency := max(2*baseline, 500*time.Millisecond)

	var capture sync.WaitGroup
	t.Cleanup(capture.Wait) // The test's end cancels the capture.
	capture.Go(func() { _, _ = cluster.Admin().CaptureCluster(t.Context(), &pb.CaptureClusterRequest{}) })
	latency := measureLongestWrite(t.Context(), kv, shardCount, duration, maxLatency)
	require.LessOrEqual(t, latency, maxLatency, "the longest write before the capture took %v", baseline)
}
