package operations_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/storage/catalog"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

func TestNodeRestartsAfterScrubOfItsDamagedLog(t *testing.T) {
	t.Parallel()
	const value = "a value in the first segment"
	cluster := startCluster(t, localcluster.Options{NodeCount: 3, NodeArguments: []string{"--scrub-interval", "500ms"}})
	cluster.mustRun("put", "order/1", value)
	path, offset := filepath.Join(catalog.Layout(cluster.NodeDirectory(0)).Log(), "0000000000000001.log"), -1
	waitUntil(t, "the node has logged the value", func() bool {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		offset = bytes.Index(content, []byte(value))
		return offset >= 0
	})
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("A"), int64(offset))
	require.NoError(t, err)
	require.NoError(t, file.Close())

	waitUntil(t, "the node has repaired its log", func() bool {
		scrub := decode(t, &pb.GetNodeResponse{}, cluster.runOnNode(0, "node", "status", "-o", "json")).Scrub
		return scrub.DamagedFileCount > 0 && !scrub.LogDamaged && scrub.PassCount > 0
	})
	require.Contains(t, cluster.runOnNode(0, "node", "status").RequireSuccess(t), "damaged files: 1")
	require.NoError(t, cluster.Kill(0))
	require.NoError(t, cluster.Restart(harness.NewContext(t), 0))
	require.Equal(t, value+"\n", cluster.runOnNode(0, "get", "order/1").RequireSuccess(t))
}
