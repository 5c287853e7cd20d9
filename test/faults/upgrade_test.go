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
// releases moves a replica, splits while a node fails, and serves an on-sale of the released client.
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
			a.runOnSale(released, "--split-at=1s", func() {})
			require.NoError(t, restartOn(harness.GetBinary(t), 0))
			a.waitForRepair()
		}
		a.runOnSale(released, "--no-split", func() { require.NoError(t, restartOn(harness.GetBinary(t), index)) })
	}
	a.waitForClusterVersion(ids.MaxClusterVersion)
	a.runSplit(newRandomPlan(&partition))

	require.NoError(t, a.cluster.Stop(0))
	output, err := exec.CommandContext(harness.NewContext(t), released, "node", "start",
		"--data-dir", a.cluster.NodeDirectory(0), "--listen", a.cluster.Endpoints()[0], "--http-listen", "").CombinedOutput()
	require.Error(t, err)
	// The log's format is checked first, and rises when the node first retains a log or compacts a tombstone.
	require.Regexp(t, "version 4|format version 2 is newer than version 1", string(output))
	a.restart(0)
	a.waitForRepair()

	a.runOnSale(released, "--split-at=1s", func() {})
	a.runOnSale(released, "--no-split", a.mergeAllShards)
	harness.RunBinary(t, released, "split", "list", "--endpoints", strings.Join(a.cluster.Endpoints(), ",")).RequireSuccess(t)
	a.finish()
}

// runOnSale runs the clients and the checker of binary, and action under their load.
func (a *audit) runOnSale(binary, splitFlag string, action func()) {
	outputPath := filepath.Join(a.t.TempDir(), "output")
	output, err := os.Create(outputPath)
	require.NoError(a.t, err)
	defer output.Close()
	readOutput := func() string {
		content, err := os.ReadFile(outputPath)
		require.NoError(a.t, err)
		return string(content)
	}
	command := exec.CommandContext(harness.NewContext(a.t), binary, "bench", "onsale", splitFlag,
		"--endpoints", strings.Join(a.cluster.Endpoints(), ","), "--shard-size", "1MiB", "--connections", "4",
		"--base-rate", "200", "--rate", "200", "--surge-at", "0s", "--duration", "2s")
	command.Stdout, command.Stderr = output, output
	require.NoError(a.t, command.Start())
	waitUntil(a.t, "the load begins", func() error { return expect(strings.Contains(readOutput(), "Offering"), "%s", readOutput()) })
	action()
	err = command.Wait()
	require.NoError(a.t, err, readOutput())
}
