package replay

import (
	"flag"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

var openLoopRate = flag.Int("open-loop-rate", 2500, "writes per second of TestFaultsUnderOpenLoop; a read follows each")

// TestFaultsUnderOpenLoop adds steady arrivals, because a node paces no rounds for callers that wait for responses.
// A read follows each write at once, when a follower is most likely to lack it.
func TestFaultsUnderOpenLoop(t *testing.T) {
	skipIfDurationIsShort(t)
	for name, arguments := range map[string][]string{"direct": nil, "gateways": {"--eager-relays"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startRun(t, localcluster.Options{NodeArguments: append(arguments, "--eager-follower-reads", "--memory-limit", "512MiB")})
			r.extraSteps = []func(){r.sendOpenLoop}
			r.recordAndCheck(r.injectFault)
			followerReadCount := r.sumMetric("splitkv_follower_reads_total")
			t.Logf("follower reads since each node's last start: %.0f", followerReadCount)
			require.Positive(t, followerReadCount)
		})
	}
}

// sendOpenLoop outlasts the faults, so that the nodes' last processes have counted some of its reads.
func (r *run) sendOpenLoop() {
	var requests sync.WaitGroup
	defer requests.Wait()
	end := r.start.Add(*duration + 10*time.Second)
	for due := time.Now(); due.Before(end) && !r.t.Failed(); due = due.Add(time.Second / time.Duration(*openLoopRate)) {
		time.Sleep(time.Until(due))
		requests.Go(func() {
			partition := choosePartition()
			r.sendWrite(partition)
			r.sendRead(partition)
		})
	}
}

func (r *run) sumMetric(name string) (total float64) {
	for index := range nodeCount {
		_, metrics := harness.FetchURL(r.t, "http://"+r.cluster.HTTPAddress(index)+"/metrics", nil)
		value, err := strconv.ParseFloat(regexp.MustCompile(`\n` + name + ` (.*)`).FindStringSubmatch(metrics)[1], 64)
		require.NoError(r.t, err)
		total += value
	}
	return total
}
