package harness

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/tools/localcluster"
)

// Node runs any release on one data directory. A localcluster.Cluster, like every client, refuses the unsupported ones.
type Node struct {
	Address            string
	t                  testing.TB
	directory, logPath string
	command            *exec.Cmd
}

// StartNode starts binary on an empty data directory. The node is killed when the test ends.
func StartNode(t testing.TB, binary string, arguments ...string) *Node {
	t.Helper()
	address, err := localcluster.FindFreeAddress()
	require.NoError(t, err)
	n := &Node{Address: address, t: t, directory: t.TempDir(), logPath: filepath.Join(t.TempDir(), "log")}
	t.Cleanup(func() {
		n.Stop(os.Kill)
		diskio.RemoveRollbackDetectors(n.directory)
		if t.Failed() {
			t.Logf("log of %s:\n%.20000s", address, n.ReadLog())
		}
	})
	n.Start(binary, arguments...)
	return n
}

// FoundCluster starts nodeCount nodes of binary, whose own commands then found a cluster and wait for it.
func FoundCluster(t testing.TB, binary string, nodeCount int) (nodes []*Node, endpoints string) {
	t.Helper()
	var addresses []string
	for range nodeCount {
		node := StartNode(t, binary)
		nodes, addresses = append(nodes, node), append(addresses, node.Address)
	}
	endpoints = strings.Join(addresses, ",")
	RunBinary(t, binary, "--endpoints", endpoints, "cluster", "init").RequireSuccess(t)
	RunBinary(t, binary, "--endpoints", endpoints, "cluster", "status", "--wait").RequireSuccess(t)
	return nodes, endpoints
}

// Start begins a new log, and returns once the stopped node listens again.
func (n *Node) Start(binary string, arguments ...string) {
	n.t.Helper()
	log, err := os.Create(n.logPath)
	require.NoError(n.t, err)
	defer log.Close()
	command := exec.Command(binary, slices.Concat([]string{
		"node", "start", "--data-dir", n.directory, "--listen", n.Address, "--advertise", n.Address, "--http-listen", "", "--machine", n.Address,
	}, arguments)...)
	command.Stderr = log
	require.NoError(n.t, command.Start())
	n.command = command
	n.WaitForLog("listening")
}

// Stop sends signal to the node, if it runs, and waits for its exit.
func (n *Node) Stop(signal os.Signal) {
	if n.command != nil {
		// The node may have exited already, with any code.
		_ = n.command.Process.Signal(signal)
		_ = n.command.Wait()
		n.command = nil
	}
}

// ReadLog returns what the node has logged since its last start.
func (n *Node) ReadLog() string {
	log, err := os.ReadFile(n.logPath)
	assert.NoError(n.t, err)
	return string(log)
}

// WaitForLog waits until ReadLog contains text.
func (n *Node) WaitForLog(text string) {
	n.t.Helper()
	require.Eventually(n.t, func() bool { return strings.Contains(n.ReadLog(), text) }, Timeout, 20*time.Millisecond,
		"the log of %s lacks %q", n.Address, text)
}
