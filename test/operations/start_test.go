package operations_test

import (
	"bufio"
	"encoding/json"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/protocol/security"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

// startBackground starts a command that runs until it gets a signal, and returns its standard output.
func startBackground(t *testing.T, arguments ...string) (*exec.Cmd, *bufio.Reader) {
	t.Helper()
	var stderr strings.Builder
	command := exec.CommandContext(harness.NewContext(t), harness.GetBinary(t), arguments...)
	command.Stderr = &stderr
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Wait() // The test's context has ended, which kills the process.
		if t.Failed() {
			t.Logf("standard error of %q:\n%s", arguments, &stderr)
		}
	})
	return command, bufio.NewReader(stdout)
}

func stopGracefully(t *testing.T, command *exec.Cmd) {
	t.Helper()
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, command.Wait())
}

// newNodeDirectory returns a data directory whose rollback detector is deleted with it.
func newNodeDirectory(t *testing.T, parent, name string) string {
	directory := filepath.Join(parent, name)
	t.Cleanup(func() { diskio.RemoveRollbackDetectors(directory) })
	return directory
}

func findFreeAddress(t *testing.T) string {
	t.Helper()
	address, err := localcluster.FindFreeAddress()
	require.NoError(t, err)
	return address
}

func readTree(t *testing.T, directory string) map[string]string {
	t.Helper()
	contents := map[string]string{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		contents[path] = string(content)
		return err
	}))
	return contents
}

func TestClusterStartReopensItsData(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	for _, name := range []string{"node0", "node1", "node2"} {
		newNodeDirectory(t, directory, name)
	}
	arguments := []string{"cluster", "start", "--shards", "128", "--data-dir", directory, "--base-port", "0", "-o", "json"}
	start := func() (*exec.Cmd, string) {
		launcher, stdout := startBackground(t, arguments...)
		var ready struct{ Endpoints []string }
		require.NoError(t, json.NewDecoder(stdout).Decode(&ready))
		require.Len(t, ready.Endpoints, 3)
		return launcher, ready.Endpoints[2]
	}

	launcher, endpoint := start()
	status := decode(t, &pb.GetClusterResponse{},
		harness.Run(t, "cluster", "status", "--check", "--endpoints", endpoint, "-o", "json"))
	require.EqualValues(t, 128, status.ShardCount)
	harness.Run(t, "put", "seat#1", "held", "--endpoints", endpoint).RequireSuccess(t)
	harness.Run(t, arguments...).RequireFailure(t, exitFailure, "in use")
	stopGracefully(t, launcher)

	// Every node has a new port.
	launcher, endpoint = start()
	require.Equal(t, "held\n", harness.Run(t, "get", "seat#1", "--endpoints", endpoint).RequireSuccess(t))
	require.NoError(t, launcher.Process.Kill())
	waitUntil(t, "the nodes die with their launcher", func() bool {
		// The launcher's reservation of the port has ended, so another cluster may answer.
		result := harness.Run(t, "node", "status", "--endpoints", endpoint, "-o", "json")
		return result.ExitCode == exitUnavailable ||
			result.ExitCode == 0 && decode(t, &pb.GetNodeResponse{}, result).ClusterId != status.ClusterId
	})
}

func TestDeployWithTLS(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	certs := filepath.Join(directory, "certs")
	for _, arguments := range [][]string{{"create-ca"}, {"create-node", "127.0.0.1"},
		{"create-client", "ops", "--role", "admin"}, {"create-client", "shop"}} {
		harness.Run(t, append([]string{"cert", "--certs-dir", certs}, arguments...)...).RequireSuccess(t)
	}
	addresses := []string{findFreeAddress(t), findFreeAddress(t), findFreeAddress(t)}
	runAs := func(name string, arguments ...string) harness.Result {
		files := security.GetClientFiles(certs, name)
		return harness.Run(t, append(arguments, "--endpoints", addresses[0], "--cacert",
			filepath.Join(certs, security.CACertFile), "--cert", files.CertFile, "--key", files.KeyFile)...)
	}
	var nodes []*exec.Cmd
	for index, address := range addresses {
		node, _ := startBackground(t, "node", "start", "--data-dir", newNodeDirectory(t, directory, formatID(uint64(index))),
			"--listen", address, "--join", strings.Join(addresses, ","), "--certs-dir", certs)
		nodes = append(nodes, node)
	}
	waitUntil(t, "the first node listens", func() bool { return runAs("ops", "node", "status").ExitCode == 0 })
	runAs("ops", "shard", "list").RequireFailure(t, exitUnavailable, "cluster init")
	runAs("shop", "cluster", "init").RequireFailure(t, exitPermissionDenied, "admin")

	founded := decode(t, &pb.InitClusterResponse{}, runAs("ops", "cluster", "init", "--split-keys", "seat/,cart/", "-o", "json"))
	require.Len(t, founded.Nodes, 3)
	require.EqualValues(t, 3, founded.ShardCount)
	hostName, err := os.Hostname()
	require.NoError(t, err)
	require.Equal(t, hostName, founded.Nodes[0].Machine)
	runAs("shop", "put", "seat/1", "held").RequireSuccess(t)
	runAs("ops", "shard", "split", "4", "--at", "user/", "--verify").RequireSuccess(t)
	for _, node := range nodes {
		stopGracefully(t, node)
	}
}

func TestNodeRefusesWrongDataDirectory(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{NodeCount: 1})
	other := startCluster(t, localcluster.Options{NodeCount: 1})
	cluster.mustRun("put", "seat#1", "held")
	startNode := func(directory string, arguments ...string) harness.Result {
		return harness.Run(t, append([]string{"node", "start", "--data-dir", directory, "--listen", findFreeAddress(t)},
			arguments...)...)
	}
	directory := cluster.NodeDirectory(0)
	startNode(directory).RequireFailure(t, exitFailure, "in use")
	cluster.mustRun("put", "seat#2", "held")

	require.NoError(t, cluster.Stop(0))
	before := readTree(t, directory)
	startNode(directory, "--join", other.Endpoints()[0]).RequireFailure(t, exitConflict, "another cluster")
	startNode(directory, "--cluster-id", other.getStatus().ClusterId).RequireFailure(t, exitConflict, "another cluster")
	require.Equal(t, before, readTree(t, directory))
	startNode(newNodeDirectory(t, t.TempDir(), "empty"), "--join", other.Endpoints()[0],
		"--cluster-id", "x").RequireFailure(t, exitConflict, "--cluster-id x")
	require.Len(t, other.getStatus().Nodes, 1)

	require.NoError(t, cluster.Restart(harness.NewContext(t), 0))
	require.Equal(t, "held\n", cluster.mustRun("get", "seat#2"))
}

func TestNodeRefusesPlaintextBeyondLoopback(t *testing.T) {
	t.Parallel()
	_, port, err := net.SplitHostPort(findFreeAddress(t))
	require.NoError(t, err)
	directory := filepath.Join(t.TempDir(), "data")
	// The refusal precedes every bind, and the unusable --advertise would stop the node if it did not.
	harness.Run(t, "node", "start", "--data-dir", directory, "--listen", ":"+port, "--advertise",
		"invalid").RequireFailure(t, exitUsage, "--insecure")
	require.NoDirExists(t, directory)
}
