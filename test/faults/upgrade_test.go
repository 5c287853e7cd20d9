package faults

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/test/harness"
)

func (a *audit) waitForClusterVersion(expected ids.ClusterVersion) {
	waitUntil(a.t, "the cluster has the expected version", func() error {
		cluster, err := a.cluster.Admin().GetCluster(a.t.Context(), &pb.GetClusterRequest{})
		if err != nil {
			return err
		}
		return expect(ids.DecodeClusterVersion(cluster.ClusterVersion) == expected, "%v", cluster)
	})
}

// TestRollingUpgrade upgrades one node at a time under load. Each mixture of
// releases moves a replica, and splits while a node fails.
func TestRollingUpgrade(t *testing.T) {
	t.Parallel()
	released, installed := harness.BuildRelease(t, harness.PreviousRelease), filepath.Join(t.TempDir(), "splitkv")
	require.NoError(t, os.Symlink(released, installed))
	a := startAuditOfBinary(t, installed)
	restartOn := func(binary string, index int) error {
		require.NoError(t, renameio.Symlink(binary, installed))
		require.NoError(t, a.cluster.Stop(index))
		return a.cluster.Restart(harness.NewContext(t), index)
	}
	partition := newPartitionFault("partition", false)
	for index := range nodeCount {
		a.startMove()
		a.runSplit(newRandomPlan(&partition))
		a.waitForRepair()
		a.waitForClusterVersion(ids.ClusterVersion2)
		if index == nodeCount-1 {
			require.NoError(t, restartOn(released, 0), "a node can return until the last one is upgraded")
			a.runSplit(splitPlan{})
			require.NoError(t, restartOn(harness.GetBinary(t), 0))
			a.waitForRepair()
		}
		require.NoError(t, restartOn(harness.GetBinary(t), index))
	}
	a.waitForClusterVersion(ids.MaxClusterVersion)
	a.runSplit(newRandomPlan(&partition))

	require.NoError(t, a.cluster.Stop(0))
	output, err := exec.CommandContext(harness.NewContext(t), released, "node", "start",
		"--data-dir", a.cluster.NodeDirectory(0), "--listen", a.cluster.Endpoints()[0], "--http-listen", "").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "version 3")
	a.restart(0)
	a.waitForRepair()

	// The released client and its checker, through a split that the released command begins.
	output, err = exec.CommandContext(harness.NewContext(t), released, "bench", "onsale",
		"--endpoints", strings.Join(a.cluster.Endpoints(), ","), "--shard-size", "1MiB", "--connections", "4",
		"--base-rate", "200", "--rate", "200", "--surge-at", "0s", "--split-at", "1s", "--duration", "2s").CombinedOutput()
	require.NoError(t, err, "%s", output)
	a.finish()
}
