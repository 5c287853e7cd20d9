package benchmark_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/tools/bench"
	"github.com/finchline/splitkv/test/harness"
	"github.com/finchline/splitkv/test/knownbugs"
)

var saturatesCores = flag.Bool("saturate", false, "run the tests that saturate three cores; use taskset")

func runSaturating(t *testing.T, flags string) (result bench.Result) {
	if !*saturatesCores {
		t.Skip("needs -saturate, and exactly three cores")
	}
	command := strings.Fields("bench onsale --output json --seed 1 --local-nodes 3 --freeze-automation " + flags)
	require.NoError(t, json.Unmarshal([]byte(harness.Run(t, command...).RequireSuccess(t)), &result))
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
