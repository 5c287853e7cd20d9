package benchmark_test

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/tools/bench"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
	"github.com/finchline/splitkv/test/knownbugs"
)

var (
	runsSurge   = flag.Bool("surge", false, "run the surge on a busy cluster, which needs 14 idle cores, and pins the test process")
	surgeBinary = flag.String("surge-binary", "", "the executable of its nodes and drivers (default this build)")
)

// startDriver starts `bench onsale`, and returns a function that waits for its result.
func startDriver(t *testing.T, binary string, cluster *localcluster.Cluster, flags string) (awaitResult func() bench.Result) {
	var stdout, stderr strings.Builder
	arguments := strings.Fields("bench onsale --output json --no-split --endpoints " + strings.Join(cluster.Endpoints(), ",") + " " + flags)
	command := exec.CommandContext(harness.NewContext(t), binary, arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	require.NoError(t, command.Start())
	return func() (result bench.Result) {
		require.NoError(t, command.Wait(), "%s%s", &stdout, &stderr)
		require.NoError(t, json.Unmarshal([]byte(stdout.String()), &result))
		return result
	}
}

// The surge follows the measured capacity, so that it stays an overload on a faster machine or build.
func TestSurgeOnBusyClusterFailsNoRequest(t *testing.T) {
	for _, surge := range []struct {
		capacityClientCount           int
		offeredShare, minGoodputShare float64
	}{
		{3000, 1.4, 0.8},
		// A build that collapses under many clients would get too small a surge from their capacity.
		{16, 0.9, 0.6},
	} {
		t.Run(fmt.Sprintf("capacity-of-%d-clients", surge.capacityClientCount), func(t *testing.T) {
			capacity, sale, others := runSurgeOnBusyCluster(t, surge.capacityClientCount, surge.offeredShare)
			assert.Zero(t, sale.FailedCount+sale.UnknownCount, "%+v", sale.Failures)
			assert.Zero(t, others.FailedCount+others.UnknownCount, "%+v", others.Failures)
			assert.GreaterOrEqual(t, sale.AppliedPerSecond, surge.minGoodputShare*capacity)
			assert.Positive(t, sale.AutomaticSplitCount)
		})
	}
}

// This surge needs more than the three voters' cores.
func TestKnownBugLargerSurgeOnBusyClusterFailsRequests(t *testing.T) {
	const overloadFactor, minGoodputShare = 2.5, 0.8
	capacity, sale, others := runSurgeOnBusyCluster(t, 3000, overloadFactor)
	failedCount := sale.FailedCount + sale.UnknownCount + others.FailedCount + others.UnknownCount
	knownbugs.ExpectFailure(t, "SURGE-1", failedCount > 0 || sale.AppliedPerSecond < minGoodputShare*capacity || sale.AutomaticSplitCount == 0,
		fmt.Sprintf("%d requests failed, and goodput was %.0f/s of a capacity of %.0f, with %d splits",
			failedCount, sale.AppliedPerSecond, capacity, sale.AutomaticSplitCount))
}

// runSurgeOnBusyCluster measures the capacity with capacityClientCount clients, and offers offeredShare of it from 3,000.
// The other shards have a driver of their own, because the previous release lacks --background-shards.
func runSurgeOnBusyCluster(t *testing.T, capacityClientCount int, offeredShare float64) (capacity float64, sale, others bench.Result) {
	const nodeCount, driverCoreCount, otherShardCount, surgeSecond = 6, 8, 18, 2
	if !*runsSurge || runtime.NumCPU() < nodeCount+driverCoreCount {
		t.Skipf("needs -surge, and %d cores", nodeCount+driverCoreCount)
	}
	var splitKeys [][]byte
	for number := range otherShardCount {
		splitKeys = append(splitKeys, fmt.Appendf(nil, "other/%03d/", number))
	}
	binary := cmp.Or(*surgeBinary, harness.GetBinary(t))
	cluster := harness.StartCluster(t, localcluster.Options{
		Binary: binary, NodeCount: nodeCount, MachineCount: nodeCount, CoresPerNode: 1,
		SplitKeys: append(splitKeys, []byte("surge")), NodeArguments: []string{"--memory-limit", "3GiB"},
	})
	require.NoError(t, bench.PinProcess(cluster.ListSpareCores()))
	t.Cleanup(func() { assert.NoError(t, bench.PinProcess(localcluster.ListAllowedCores())) })
	runSale := func(flags string) bench.Result {
		return startDriver(t, binary, cluster, fmt.Sprintf("--shard-size 256MiB --surge-at %ds %s", surgeSecond, flags))()
	}

	harness.RunOn(t, cluster, "cluster", "freeze").RequireSuccess(t)
	awaitOthers := startDriver(t, binary, cluster, fmt.Sprintf(
		"--key-prefix other --onsales %d --shard-size 1MiB --base-rate 500 --rate 500 --connections 16 --duration 50s", otherShardCount))
	capacity = runSale(fmt.Sprintf("--key-prefix capacity --connections %d --callers 8000 --duration 7s", capacityClientCount)).AppliedPerSecond
	harness.RunOn(t, cluster, "cluster", "unfreeze").RequireSuccess(t)
	sale = runSale(fmt.Sprintf("--key-prefix surge --connections 3000 --rate %.0f --duration 14s --max-in-flight 1000000", offeredShare*capacity))
	others = awaitOthers()

	var appliedCounts []int64
	for _, second := range sale.Timeline[surgeSecond:] {
		appliedCounts = append(appliedCounts, second.AppliedCount)
	}
	t.Logf("capacity %.0f/s; applied in each second %v; worst second %.0f ms, and %.0f ms on the other shards",
		capacity, appliedCounts, sale.WorstSecondP99Ms, others.WorstSecondP99Ms)
	return capacity, sale, others
}
