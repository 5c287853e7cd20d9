package operations_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

// startWithLogPipe returns a cluster of one node, and the pipe that is its standard error.
func startWithLogPipe(t *testing.T) (testCluster, *os.File) {
	path := filepath.Join(t.TempDir(), "log")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	pipe, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	t.Cleanup(func() { pipe.Close() })
	binary := harness.WrapBinary(t, "exec 2>'"+path+"'")
	return startCluster(t, localcluster.Options{NodeCount: 1, Binary: binary, OnExit: func(int, error) {}}), pipe
}

func TestNodeSurvivesBlockedAndClosedStandardError(t *testing.T) {
	t.Parallel()
	t.Run("blocked", func(t *testing.T) {
		t.Parallel()
		cluster, pipe := startWithLogPipe(t)
		require.NoError(t, pipe.SetWriteDeadline(time.Now().Add(time.Second)))
		_, err := pipe.Write(make([]byte, 4<<20))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		cluster.mustRun("shard", "split", "2", "--at", "m")
		require.NoError(t, cluster.Stop(0))

		// A node that fails must exit, although it cannot print the error.
		require.NoError(t, os.WriteFile(filepath.Join(cluster.NodeDirectory(0), "FORMATION"), []byte("corrupt"), 0o600))
		require.ErrorContains(t, cluster.Restart(harness.NewContext(t), 0), "exit status 1")
	})
	t.Run("closed", func(t *testing.T) {
		t.Parallel()
		cluster, pipe := startWithLogPipe(t)
		require.NoError(t, pipe.Close())
		cluster.mustRun("shard", "split", "2", "--at", "m")
		_, metrics := harness.FetchURL(t, "http://"+cluster.HTTPAddress(0)+"/metrics", nil)
		require.Regexp(t, `\nsplitkv_dropped_log_lines_total [1-9]`, metrics)
	})
	t.Run("SIGHUP", func(t *testing.T) {
		t.Parallel()
		cluster := startCluster(t, localcluster.Options{NodeCount: 1, NodeArguments: []string{"--log-level", "error"}})
		node, err := cluster.Admin().GetNode(t.Context(), &pb.GetNodeRequest{})
		require.NoError(t, err)
		require.NoError(t, syscall.Kill(int(node.ProcessId), syscall.SIGHUP))
		cluster.mustRun("shard", "split", "2", "--at", "m")
		require.NoError(t, cluster.Kill(0))
		log, err := os.ReadFile(cluster.LogPath(0))
		require.NoError(t, err)
		require.Regexp(t, `admin action.*SplitShard`, string(log), "audit records ignore --log-level")
	})
}
