package benchmark_test

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
	"github.com/finchline/splitkv/test/knownbugs"
)

func sumCPUSeconds(t *testing.T, cluster *localcluster.Cluster) (seconds float64) {
	for index := range cluster.Endpoints() {
		process, err := procfs.NewProc(cluster.GetProcessID(index))
		require.NoError(t, err)
		stat, err := process.Stat()
		require.NoError(t, err)
		seconds += stat.CPUTime()
	}
	return seconds
}

// This is the idle move of bench/repair, on a smaller shard.
func TestKnownBugMoveExceedsItsCPUTarget(t *testing.T) {
	skipWithoutSaturate(t)
	const shardID, batchCount, batchLength, valueBytes, targetSecondsPerGiB = 2, 64, 100_000, 64, 2
	cluster := harness.StartCluster(t, localcluster.Options{NodeCount: 4})
	harness.RunOn(t, cluster, "cluster", "freeze").RequireSuccess(t)
	kv, err := client.New(harness.NewContext(t), client.Config{Endpoints: cluster.Endpoints(), Timeout: harness.Timeout})
	require.NoError(t, err)
	defer kv.Close()
	for batch := range batchCount {
		records := make([]client.Record, batchLength)
		for index := range records {
			records[index] = client.Record{Key: fmt.Sprintf("seat/%03d#%06d", batch, index), Value: make([]byte, valueBytes)}
			rand.Read(records[index].Value)
		}
		require.NoError(t, kv.Load(harness.NewContext(t), records))
	}
	previousSeconds := 0.0
	require.Eventually(t, func() bool {
		seconds := sumCPUSeconds(t, cluster)
		defer func() { previousSeconds = seconds }()
		return seconds-previousSeconds < 0.1
	}, harness.Timeout, time.Second, "the compactions end")

	listing, err := cluster.Admin().ListShards(harness.NewContext(t), &pb.ListShardsRequest{ShardId: shardID})
	require.NoError(t, err)
	status := listing.Shards[0]
	var from, to string
	for index := range cluster.Endpoints() {
		if id := cluster.NodeID(index); status.Route.Shard.FindReplicaOnNode(id) == nil {
			to = fmt.Sprint(uint64(id))
		} else if uint64(id) != status.Route.LeaderNodeId {
			from = fmt.Sprint(uint64(id))
		}
	}
	startSeconds := sumCPUSeconds(t, cluster)
	harness.RunOn(t, cluster, "shard", "move", fmt.Sprint(shardID), "--from", from, "--to", to).RequireSuccess(t)
	secondsPerGiB := (sumCPUSeconds(t, cluster) - startSeconds) * (1 << 30) / float64(status.Load.DiskBytes)
	knownbugs.ExpectFailure(t, "SIZE-5", secondsPerGiB > targetSecondsPerGiB,
		fmt.Sprintf("a move of %d MiB took %.1f core-seconds for each GiB", status.Load.DiskBytes>>20, secondsPerGiB))
}
