package operations_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

func TestNodeNearOpenFileLimitRefusesSplitsAndReplicas(t *testing.T) {
	t.Parallel()
	// The founder can hold 60 replicas and grows to 54; the node that joins grows to 27.
	options := localcluster.Options{
		NodeCount: 1, Binary: harness.WrapBinary(t, `case "$*" in */node0\ *) ulimit -n 600 ;; *) ulimit -n 300 ;; esac`),
	}
	for index := range 51 {
		options.SplitKeys = append(options.SplitKeys, fmt.Appendf(nil, "key%02d", index))
	}
	cluster := testCluster{harness.StartCluster(t, options), t}

	cluster.run("shard", "split", firstShard, "--at", "b").RequireFailure(t, exitConflict,
		"node 1 would hold 55 replicas, which need 550 open files")

	joiner, err := cluster.AddNode(harness.NewContext(t))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		log, _ := os.ReadFile(cluster.LogPath(joiner))
		return strings.Contains(string(log), "open files, but its limit allows 270")
	}, harness.Timeout, 100*time.Millisecond)
	cluster.mustRun("put", "a", "1")
}
