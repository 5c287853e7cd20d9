package operations_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/test/harness"
)

// manualCluster starts three nodes as an operator would, each on any directory.
type manualCluster struct {
	t           *testing.T
	addresses   []string
	directories []string
	processes   [3]*exec.Cmd
}

func newManualCluster(t *testing.T) *manualCluster {
	t.Parallel()
	c := &manualCluster{t: t}
	for range c.processes {
		c.addresses = append(c.addresses, findFreeAddress(t))
		c.directories = append(c.directories, newNodeDirectory(t, t.TempDir(), "data"))
	}
	return c
}

func (c *manualCluster) run(index int, arguments ...string) harness.Result {
	return harness.Run(c.t, append(arguments, "--endpoints", c.addresses[index])...)
}

func (c *manualCluster) start(index int, directory string, joinAddresses []string) {
	c.processes[index], _ = startBackground(c.t, "node", "start", "--data-dir", directory, "--listen", c.addresses[index],
		"--machine", c.addresses[index], "--join", strings.Join(joinAddresses, ","))
	waitUntil(c.t, "the node listens", func() bool { return c.run(index, "node", "status").ExitCode == 0 })
}

func (c *manualCluster) kill(index int) {
	require.NoError(c.t, c.processes[index].Process.Kill())
	require.ErrorContains(c.t, c.processes[index].Wait(), "killed")
}

func (c *manualCluster) copyDirectory(index int) string {
	directory := newNodeDirectory(c.t, c.t.TempDir(), "copy")
	require.NoError(c.t, os.CopyFS(directory, os.DirFS(c.directories[index])))
	return directory
}

// requireWait checks that the node recovers, and that no write succeeds through it.
func (c *manualCluster) requireWait(index int) {
	result := c.run(index, "put", "seat#1", "second", "--if-absent", "--command-timeout", "3s")
	require.Contains(c.t, []int{exitUnavailable, exitUnknown}, result.ExitCode, "%s%s", result.Stdout, result.Stderr)
	waitUntil(c.t, "the node waits for its peers", func() bool { return strings.Contains(c.run(index, "node", "status").Stdout, "confirm-disk") })
}

func TestOriginalDirectoryRecoversAfterItsCopyRan(t *testing.T) {
	c := newManualCluster(t)
	for index, directory := range c.directories {
		c.start(index, directory, c.addresses)
	}
	c.run(0, "cluster", "init").RequireSuccess(t)
	c.kill(1)
	c.start(1, c.copyDirectory(1), c.addresses)
	c.run(0, "cluster", "status", "--wait").RequireSuccess(t)
	c.kill(2)
	c.run(0, "put", "seat#1", "first", "--if-absent").RequireSuccess(t)
	c.kill(0)
	c.kill(1)

	c.start(2, c.directories[2], c.addresses)
	c.start(1, c.directories[1], c.addresses)
	c.requireWait(1)
	c.start(0, c.directories[0], c.addresses)
	require.Equal(t, "first\n", c.run(1, "get", "seat#1").RequireSuccess(t))
}

func TestOneNodeCopyWaitsForItsJoinAddressesAfterReboot(t *testing.T) {
	c := newManualCluster(t)
	c.start(0, c.directories[0], c.addresses[:1])
	c.run(0, "cluster", "init").RequireSuccess(t)
	c.kill(0)
	oneNodeCopy := c.copyDirectory(0)
	for index, directory := range c.directories {
		c.start(index, directory, c.addresses)
	}
	waitUntil(t, "each shard has three voters", func() bool {
		return strings.Count(c.run(0, "shard", "list", "1", "-o", "json").Stdout+c.run(0, "shard", "list", "-o", "json").Stdout, "ROLE_VOTER") == 6
	})
	c.run(0, "put", "seat#1", "first", "--if-absent").RequireSuccess(t)
	for index := range c.processes {
		c.kill(index)
	}

	diskio.RemoveRollbackDetectors(c.directories[0])
	c.start(0, oneNodeCopy, c.addresses)
	c.requireWait(0)
	c.start(1, c.directories[1], c.addresses)
	c.start(2, c.directories[2], c.addresses)
	require.Equal(t, "first\n", c.run(1, "get", "seat#1").RequireSuccess(t))
}

func TestSecondProcessOnCopyOfDirectoryIsRefused(t *testing.T) {
	c := newManualCluster(t)
	c.start(0, c.directories[0], c.addresses[:1])
	c.run(0, "cluster", "init").RequireSuccess(t)
	c.kill(0)
	c.start(0, c.copyDirectory(0), c.addresses[:1])
	harness.Run(t, "node", "start", "--data-dir", c.directories[0], "--listen", findFreeAddress(t)).
		RequireFailure(t, exitFailure, "runs the same node")
}
