package benchmark_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/tools/bench"
	"github.com/finchline/splitkv/test/harness"
	"github.com/finchline/splitkv/test/knownbugs"
)

var saturatesCores = flag.Bool("saturate", false, "run the tests that saturate three cores; use taskset")

func skipWithoutSaturate(t *testing.T) {
	if !*saturatesCores {
		t.Skip("needs -saturate, and exactly three cores")
	}
}

func runSaturating(t *testing.T, flags string) bench.Result {
	skipWithoutSaturate(t)
	return runSaturatingBinary(t, harness.GetBinary(t), flags)
}

func runSaturatingBinary(t *testing.T, binary, flags string) (result bench.Result) {
	command := strings.Fields("bench onsale --output json --seed 1 --local-nodes 3 --freeze-automation " + flags)
	require.NoError(t, json.Unmarshal([]byte(harness.RunBinary(t, binary, command...).RequireSuccess(t)), &result))
	return result
}

func TestBacklogOfStallFailsNoRequest(t *testing.T) {
	result := runSaturating(t, "--shard-size 16MiB --no-split --rate 25000 --connections 1000 --duration 25s "+
		"--faults pause-followers --split-at 6s")
	require.Zero(t, result.FailedCount+result.UnknownCount)
}

func TestKnownBugConcurrentVerifiedSplitsPauseWrites(t *testing.T) {
	result := runSaturating(t, "--shard-size 1MiB --onsales 34 --shards 34 --rate 2000 --base-rate 100 --duration 12s --verify")
	knownbugs.ExpectFailure(t, "LOAD-13", result.MaxWritePauseMs > 2000, fmt.Sprint("writes paused for ", result.MaxWritePauseMs, " ms"))
}

func TestKnownBugWatchedCounterCollapsesAfterFaults(t *testing.T) {
	const flags = "--mix checkout-one-counter --rate 2500 --base-rate 500 --initial-parts 3 --shard-size 16MiB --duration 20s --split-at 5s --faults kill-leader,pause"
	unwatched, watched := runSaturating(t, flags), runSaturating(t, flags+" --watchers 1")
	knownbugs.ExpectFailure(t, "WATCH-4", 3*watched.AppliedCount < 2*unwatched.AppliedCount,
		fmt.Sprintf("%d checkouts applied with a watcher, and %d without", watched.AppliedCount, unwatched.AppliedCount))
}

// The excess waits in the sockets until its callers' timeouts end. SURGE-5 allows 1 in 100,000.
func TestKnownBugOverloadOfUnaryCallsEndsUnknown(t *testing.T) {
	result := runSaturating(t, "--interface unary --no-split --shard-size 16MiB --rate 100000 --request-timeout 1s --duration 8s")
	knownbugs.ExpectFailure(t, "LOAD-50", 100_000*result.UnknownCount > result.AppliedCount+result.FailedCount,
		fmt.Sprintf("%d writes ended as unknown, %d applied, and %d requests failed", result.UnknownCount, result.AppliedCount, result.FailedCount))
}

// Only large nodes show it. On three cores, the releases are equal.
func TestKnownBugReadsAreSlowerThanInPreviousRelease(t *testing.T) {
	const coreCount, flags = 32, "--cores-per-node 8 --mix reads-only --callers 4000 --no-split --shard-size 16MiB --duration 4s"
	if !*saturatesCores || runtime.NumCPU() < coreCount {
		t.Skipf("needs -saturate, and %d idle cores", coreCount)
	}
	previous := harness.BuildRelease(t, harness.PreviousRelease)
	var ratios []float64
	for range 3 {
		ratios = append(ratios, runSaturating(t, flags).ReadsPerSecond/runSaturatingBinary(t, previous, flags).ReadsPerSecond)
	}
	slices.Sort(ratios)
	knownbugs.ExpectFailure(t, "LOAD-52", ratios[1] < 0.97, fmt.Sprintf("the read rates were %.2f times those of v0.4.0", ratios))
}

func TestKnownBugOverloadedDiskDelaysExpiryEvents(t *testing.T) {
	result := runSaturating(t, "--connections 16 --shard-size 16MiB --watchers 1024 --mix mass-expiry --rate 20000 "+
		"--disk-throttle 3MiB --duration 12s --request-timeout 2s")
	require.Positive(t, result.Watch.ExpiryCount)
	knownbugs.ExpectFailure(t, "WATCH-2", result.Watch.ExpiryLagP99Ms > 1000, fmt.Sprint("the p99 lag of expiries was ", result.Watch.ExpiryLagP99Ms, " ms"))
}
