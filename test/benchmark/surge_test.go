package benchmark_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/tools/bench"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

var (
	runsSurge  = flag.Bool("surge", false, "run the surge on a busy cluster, which needs 12 idle cores, and pins the test process")
	nodeBinary = flag.String("node-binary", "", "the executable of that cluster's nodes (default this build)")
)

// The surge is a multiple of the measured capacity, so that it stays an overload on a faster machine or build.
func TestSurgeOnBusyClusterFailsNoRequest(t *testing.T) {
	const nodeCount, driverCoreCount, backgroundShardCount = 6, 6, 18
	const overloadFactor, surgeSecond = 1.3, 2
	if !*runsSurge || runtime.NumCPU() < nodeCount+driverCoreCount {
		t.Skipf("needs -surge, and %d cores", nodeCount+driverCoreCount)
	}
	splitKeys := [][]byte{[]byte("surge")}
	for _, prefix := range []string{"capacity", "surge"} {
		for number := 1; number <= backgroundShardCount; number++ {
			splitKeys = append(splitKeys, fmt.Appendf(nil, "~%s/%03d/", prefix, number))
		}
	}
	cluster := harness.StartCluster(t, localcluster.Options{
		Binary: *nodeBinary, NodeCount: nodeCount, MachineCount: nodeCount, CoresPerNode: 1,
		SplitKeys: splitKeys, NodeArguments: []string{"--memory-limit", "3GiB"},
	})
	require.NoError(t, bench.PinProcess(cluster.ListSpareCores()))
	runLoad := func(flags string) (result bench.Result) {
		command := fmt.Sprintf("bench onsale --output json --no-split --shard-size 256MiB --connections 2000 --surge-at %ds "+
			"--background-shards %d --background-rate 500 --background-shard-size 1MiB %s", surgeSecond, backgroundShardCount, flags)
		require.NoError(t, json.Unmarshal([]byte(harness.RunOn(t, cluster, strings.Fields(command)...).RequireSuccess(t)), &result))
		return result
	}

	harness.RunOn(t, cluster, "cluster", "freeze").RequireSuccess(t)
	capacity := runLoad("--key-prefix capacity --callers 8000 --duration 7s").AppliedPerSecond
	harness.RunOn(t, cluster, "cluster", "unfreeze").RequireSuccess(t)
	result := runLoad(fmt.Sprintf("--key-prefix surge --rate %.0f --duration 12s --max-in-flight 1000000", overloadFactor*capacity))

	var appliedCounts []int64
	for _, second := range result.Timeline[surgeSecond:] {
		appliedCounts = append(appliedCounts, second.AppliedCount)
	}
	t.Logf("capacity %.0f/s; applied in each second %v; worst second %.0f ms, and %.0f ms in the background",
		capacity, appliedCounts, result.WorstSecondP99Ms, result.Background.WorstSecondP99Ms)
	assert.Zero(t, result.FailedCount+result.UnknownCount, "%+v", result.Failures)
	assert.Zero(t, result.Background.FailedCount+result.Background.UnknownCount, "%+v", result.Background.Failures)
	assert.GreaterOrEqual(t, result.AppliedPerSecond, 0.8*capacity)
	assert.Positive(t, result.AutomaticSplitCount)
}
