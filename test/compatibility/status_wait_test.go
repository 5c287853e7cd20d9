package compatibility_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

func TestStatusWaitsForDamagedVoterUnderReleasedLeader(t *testing.T) {
	installed, valuePath := filepath.Join(t.TempDir(), "splitkv"), filepath.Join(t.TempDir(), "value")
	require.NoError(t, os.Symlink(harness.BuildRelease(t, harness.PreviousRelease), installed))
	cluster := harness.StartCluster(t, localcluster.Options{NodeCount: 3, Binary: installed, NodeArguments: []string{"--snapshot-rate", "200KiB"}})
	value := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value) // It never fails.
	require.NoError(t, os.WriteFile(valuePath, value, 0o600))
	harness.RunOn(t, cluster, "put", "seat-map", "--value-file", valuePath).RequireSuccess(t)
	harness.RunOn(t, cluster, "cluster", "status", "--wait").RequireSuccess(t)
	harness.RunOn(t, cluster, "shard", "transfer-leader", "2", "--to", fmt.Sprint(cluster.NodeID(1))).RequireSuccess(t)
	time.Sleep(3 * time.Second) // The shard becomes idle.

	require.NoError(t, cluster.Stop(0))
	manifests, err := filepath.Glob(filepath.Join(cluster.NodeDirectory(0), "stores", "2-*", "MANIFEST*"))
	require.NoError(t, err)
	require.NotEmpty(t, manifests)
	for _, manifest := range manifests {
		require.NoError(t, os.Remove(manifest))
	}
	require.NoError(t, renameio.Symlink(harness.GetBinary(t), installed))
	require.NoError(t, cluster.Restart(harness.NewContext(t), 0))
	harness.RunOn(t, cluster, "cluster", "status", "--wait").RequireSuccess(t)
	require.NotContains(t, harness.RunOn(t, cluster, "node", "status").RequireSuccess(t), "DOES NOT SERVE")
}
