// Package benchmark_test runs the demo and the benchmark against real processes.
package benchmark_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/platform/packetloss"
	"github.com/finchline/splitkv/internal/tools/bench"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

const (
	exitUsage       = 3
	exitUnavailable = 4
)

func TestMain(m *testing.M) { harness.Main(m) }

// runOnSale runs a small benchmark, which must exit with 0 and complete its splits.
func runOnSale(t *testing.T, flags string, arguments ...string) bench.Result {
	command := strings.Fields("bench onsale --output json --rate 1000 --connections 8 --shard-size 4MiB --duration 3s " + flags)
	var result bench.Result
	require.NoError(t, json.Unmarshal([]byte(harness.Run(t, append(command, arguments...)...).RequireSuccess(t)), &result))
	require.Zero(t, result.ViolationCount)
	require.Positive(t, result.AppliedCount)
	require.Equal(t, bench.SplitCompleted, result.SplitState, "%+v", result.Splits)
	return result
}

func TestDemo(t *testing.T) {
	output := harness.Run(t, "demo").RequireSuccess(t)
	require.Contains(t, output, "children equal the parent on 3 replicas")
	require.Contains(t, output, "PASS")
}

func TestVerifyFailsWithoutSplit(t *testing.T) {
	result := harness.Run(t, strings.Fields("bench onsale --local-nodes 1 --rate 300 --base-rate 100 --connections 2 "+
		"--shard-size 1MiB --duration 3s --verify --no-split --freeze-automation")...)
	require.Equal(t, exitUnavailable, result.ExitCode, result.Stderr)
	require.Contains(t, result.Stderr, "nothing was verified")
}

func TestClosedLoopsRunOnlyDuringTheSurge(t *testing.T) {
	result := runOnSale(t, "--local-nodes 1 --callers 8 --scanners 4 --scan-timeout 10s --surge-at 1s --surge-end 2s --base-rate 1")
	require.Zero(t, result.Timeline[0].ScanCount)
	require.Positive(t, result.Scans.ServedPerSecond)
	require.Zero(t, result.Scans.FailedCount)
}

func TestEachFaultGetsASplit(t *testing.T) {
	result := runOnSale(t, "--local-nodes 3 --faults kill-leader,kill-follower,pause,partition --fault-duration 1s")
	require.Len(t, result.Splits, 4)
	require.Len(t, result.Faults, 4)
	require.Zero(t, result.FailedCount+result.UnknownCount, "%+v", result.Failures)
}

func TestSlowLeaderIsReplaced(t *testing.T) {
	for _, fault := range []string{"slow-network", "packet-loss", "slow-disk", "slow-cpu"} {
		t.Run(fault, func(t *testing.T) {
			directory := t.TempDir()
			result := harness.Run(t, strings.Fields("bench onsale --rate 1000 --connections 8 --shard-size 4MiB --duration 3s --local-nodes 3 "+
				"--no-split --freeze-automation --fault-duration 6s --keep-data --faults "+fault+" --data-dir "+directory)...)
			if err := packetloss.CheckSupport(); err != nil && fault == "packet-loss" {
				require.NotZero(t, result.ExitCode)
				require.Contains(t, result.Stderr, err.Error())
				t.Skip(err)
			}
			output := result.RequireSuccess(t)
			require.Contains(t, output, " 0 failed, 0 unknown")
			paths, err := filepath.Glob(filepath.Join(directory, "*", "*.log"))
			require.NoError(t, err)
			var logs []byte
			for _, path := range paths {
				log, err := os.ReadFile(path)
				require.NoError(t, err)
				logs = append(logs, log...)
			}
			require.Contains(t, string(logs), "node is unhealthy", output)
		})
	}
}

func TestLocalClusterOptions(t *testing.T) {
	directory := t.TempDir()
	result := runOnSale(t, "--local-nodes 3 --tls --share-preload --verify --cut copy --interface unary --mix hot-partition",
		"--plot", filepath.Join(directory, "plot.svg"), "--cpu-profile-dir", directory)
	require.True(t, result.SharedPreload)
	require.Equal(t, 3, result.Splits[0].VerifiedReplicaCount)
	require.Positive(t, result.ServerCPUUsPerWrite)
	require.Positive(t, result.PeakRSSBytes)
	for _, name := range []string{"plot.svg", "driver.pprof", "node2.pprof"} {
		require.FileExists(t, filepath.Join(directory, name))
	}
}

func TestLeanClientsWithValuesThatCompress(t *testing.T) {
	result := runOnSale(t, "--local-nodes 3 --tls --interface frames --mix json-values")
	require.EqualValues(t, 1, result.AttemptsPerWrite)
}

// The leader alone could answer only five requests in six.
func TestGatewaysCarryMoreThanTheLeadersPacketRate(t *testing.T) {
	result := runOnSale(t, "--local-nodes 3 --packet-rate 7000 --rate 8400 --connections 300 --mix single-key --surge-at 1s")
	require.Positive(t, result.RelayedShare)
	require.Zero(t, result.FailedCount+result.UnknownCount, "%+v", result.Failures)
}

func TestBackgroundShardsAreReportedApart(t *testing.T) {
	result := runOnSale(t, "--local-nodes 3 --surge-at 1s --background-shards 4 --background-rate 100 --background-shard-size 1MiB")
	background := result.Background
	require.EqualValues(t, 400, background.OfferedPerSecond)
	require.Zero(t, background.FailedCount+background.UnknownCount, "%+v", background.Failures)
	var appliedCount int64
	for _, second := range result.Timeline {
		appliedCount += second.BackgroundAppliedCount
	}
	require.InEpsilon(t, 400*result.DurationSeconds, appliedCount, 0.3)
	require.InEpsilon(t, 1000*result.DurationSeconds, result.AppliedCount, 0.15)
	require.Positive(t, result.ServerCPUUsPerWrite)
	require.Equal(t, runtime.GOOS == "linux", result.PacketsPerWrite > 0)
}

func TestRemoteCluster(t *testing.T) {
	cluster := harness.StartCluster(t, localcluster.Options{})
	endpoints := "--endpoints " + strings.Join(cluster.Endpoints(), ",")
	result := runOnSale(t, endpoints+" --seed 1 --onsales 2 --neighbor-rate 100 --reconnect-at 2s")
	require.Len(t, result.Splits, 2)
	require.NotEqual(t, result.Splits[0].ParentID, result.Splits[1].ParentID)
	require.Positive(t, result.Neighbor.AppliedPerSecond)
	harness.RunOn(t, cluster, "bench", "onsale", "--seed", "1").RequireFailure(t, 1, "already holds key")
}

func TestBadFlags(t *testing.T) {
	for flags, message := range map[string]string{
		"--mix other":                    "unknown mix",
		"--faults flood":                 "unknown fault",
		"--rate 0":                       "--rate",
		"--rate NaN":                     "--rate",
		"--duration 5s --split-at 6s":    "--split-at",
		"--background-shards 513":        "--background-shards",
		"--background-rate 0":            "--background-rate",
		"--cut move":                     "--cut",
		"--interface http":               "--interface",
		"--key-prefix a#b":               "--key-prefix",
		"--share-preload --onsales 2":    "--share-preload",
		"--local-nodes 1 --faults pause": "at least 3",
	} {
		harness.Run(t, strings.Fields("bench onsale --local-nodes 3 "+flags)...).RequireFailure(t, exitUsage, message)
	}
}
