package client

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/platform/cputime"
	"github.com/finchline/splitkv/internal/protocol/routing"
)

func formatShardKey(shardIndex int) string { return fmt.Sprintf("%05d", shardIndex) }

// startLargeMock applies every request, and spreads shardCount shards over its nodes.
func startLargeMock(t testing.TB, nodeCount, shardCount int) *mockCluster {
	cluster, routes := startMockNodes(t, nodeCount, func(exchange) *pb.Response { return newApplied() }), routing.NewTable()
	for index := range shardCount {
		routes.Update(cluster.newRoute(uint64(10+index), 1, formatShardKey(index), formatShardKey(index+1), index%nodeCount))
	}
	for _, node := range cluster.nodes {
		node.routes.Store(routes)
	}
	return cluster
}

// putToRandomShards makes writeCount writes from callerCount goroutines, and returns how many failed.
func putToRandomShards(c *testClient, shardCount, callerCount, writeCount int) int64 {
	var startedCount, failedCount atomic.Int64
	var callers sync.WaitGroup
	for range callerCount {
		callers.Go(func() {
			for startedCount.Add(1) <= int64(writeCount) {
				if result := <-submitPut(c, formatShardKey(rand.IntN(shardCount))); result.Outcome != pb.Outcome_OUTCOME_APPLIED {
					failedCount.Add(1)
				}
			}
		})
	}
	callers.Wait()
	return failedCount.Load()
}

func TestColdClientOfLargeClusterSendsEachWriteOnce(t *testing.T) {
	const nodeCount, shardCount, writeCount = 180, 900, 5000
	c := startLargeMock(t, nodeCount, shardCount).connect(Config{})
	require.Zero(t, putToRandomShards(c, shardCount, 500, writeCount))
	require.EqualValues(t, writeCount, c.Stats().WriteAttemptCount)
	require.LessOrEqual(t, c.Stats().DialCount, uint64(nodeCount))
}

// BenchmarkLargeCluster measures one warm client under 500 callers. Its figures include the mock nodes' work.
func BenchmarkLargeCluster(b *testing.B) {
	for _, nodeCount := range []int{3, 198, 1998} {
		b.Run(fmt.Sprint("nodes=", nodeCount), func(b *testing.B) {
			const callerCount = 500
			shardCount := 5 * nodeCount
			c := startLargeMock(b, nodeCount, shardCount).connect(Config{})
			putToRandomShards(c, shardCount, callerCount, 10*shardCount)
			b.ResetTimer()
			start := cputime.Read()
			require.Zero(b, putToRandomShards(c, shardCount, callerCount, b.N))
			b.StopTimer()
			b.ReportMetric(float64(cputime.Read()-start)/float64(b.N), "cpu-ns/op")
		})
	}
}
