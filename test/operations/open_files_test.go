package operations_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

func TestNodeNearOpenFileLimitRefusesSplitsAndReplicas(t *testing.T) {
	t.Parallel()
	// The founder can hold 60 replicas and grows to 54; the node that joins grows to 27.
	const script = "#!/bin/sh\ncase \"$*\" in */node0\\ *) ulimit -n 600 ;; *) ulimit -n 300 ;; esac\nexec '%s' \"$@\"\n"
	options := localcluster.Options{
		NodeCount: 1, Binary: filepath.Join(t.TempDir(), "splitkv"),
		OnExit: func(index int, err error) { t.Errorf("node %d exited: %v", index, err) },
	}
	content := fmt.Appendf(nil, script, harness.GetBinary(t))
	// A process that another test forks meanwhile would inherit the descriptor, and make the file busy.
	syscall.ForkLock.RLock()
	writeErr := os.WriteFile(options.Binary, content, 0o700)
	syscall.ForkLock.RUnlock()
	require.NoError(t, writeErr)
	for index := range 51 {
		options.SplitKeys = append(options.SplitKeys, fmt.Appendf(nil, "key%02d", index))
	}
	started, err := localcluster.Start(harness.NewContext(t), options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, started.Destroy()) })
	cluster := testCluster{started, t}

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
