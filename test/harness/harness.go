// Package harness gives tests the splitkv binary and local clusters that run it.
//
// A test package that uses it declares:
//
//	func TestMain(m *testing.M) { harness.Main(m) }
package harness

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/tools/localcluster"
)

const (
	// Timeout bounds any one wait. It is generous: it detects a hang, not slowness.
	Timeout = 2 * time.Minute
	// failureLogLines is how much of each node's log a failed test prints.
	failureLogLines = 40

	mainPackage = "github.com/finchline/splitkv/cmd/splitkv"
)

var binaryDirectory string

var binaryFlag = flag.String("binary", "", "the absolute path of a splitkv binary to test in place of this tree's, such as a release")

// Main runs the package's tests and deletes the binary afterwards.
func Main(m *testing.M) {
	var err error
	if binaryDirectory, err = os.MkdirTemp("", "splitkv-binary-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDirectory)
	m.Run()
}

var buildBinary = sync.OnceValues(func() (string, error) {
	if *binaryFlag != "" {
		return *binaryFlag, nil
	}
	return linkBinary("splitkv", "")
})

var buildDevelopmentBinary = sync.OnceValues(func() (string, error) {
	return linkBinary("development/splitkv", "-X github.com/finchline/splitkv/internal/base/ids.developmentBuild=true")
})

func linkBinary(name, linkerFlags string) (string, error) {
	path := filepath.Join(binaryDirectory, name)
	output, err := exec.Command("go", "build", "-buildvcs=false", "-ldflags", linkerFlags, "-o", path, mainPackage).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("build splitkv: %w\n%s", err, output)
	}
	return path, registerSources()
}

// registerSources opens the binary's source directories, so that `go test` reuses no result after one has changed.
func registerSources() error {
	output, err := exec.Command("go", "list", "-buildvcs=false", "-deps", "-f", "{{if and .Module .Module.Main}}{{.Dir}}{{end}}", mainPackage).Output()
	for directory := range strings.Lines(string(output)) {
		err = errors.Join(err, filepath.WalkDir(strings.TrimSpace(directory), func(_ string, _ fs.DirEntry, err error) error { return err }))
	}
	return err
}

// GetBinary returns the path of the splitkv binary, which it builds on first use.
func GetBinary(t testing.TB) string {
	t.Helper()
	require.NotEmpty(t, binaryDirectory, "TestMain must call harness.Main")
	path, err := buildBinary()
	require.NoError(t, err)
	return path
}

// GetDevelopmentBinary is GetBinary for a binary whose clusters reach ids.DevelopmentClusterVersion.
func GetDevelopmentBinary(t testing.TB) string {
	t.Helper()
	require.NotEmpty(t, binaryDirectory, "TestMain must call harness.Main")
	path, err := buildDevelopmentBinary()
	require.NoError(t, err)
	return path
}

// NewContext returns a context that ends after Timeout or with the test.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}

// StartCluster starts a cluster that is destroyed when the test ends. Unless
// options.OnExit is set, a node that exits by itself fails the test. A failed
// test prints the end of each node's log.
func StartCluster(t testing.TB, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	// The first TempDir registers the removal of all later ones, which must follow the exit of nodes that write to them.
	t.TempDir()
	options.Binary = cmp.Or(options.Binary, GetBinary(t))
	if options.OnExit == nil {
		options.OnExit = func(index int, err error) { t.Errorf("node %d exited: %v", index, err) }
	}
	cluster, err := localcluster.Start(NewContext(t), options)
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			printLogs(t, cluster)
		}
		require.NoError(t, cluster.Destroy())
	})
	return cluster
}

func printLogs(t testing.TB, cluster *localcluster.Cluster) {
	for index := range cluster.Endpoints() {
		if log, err := os.ReadFile(cluster.LogPath(index)); err == nil {
			lines := strings.Split(string(log), "\n")
			t.Logf("log of node%d:\n%s", index, strings.Join(lines[max(0, len(lines)-failureLogLines):], "\n"))
		}
	}
}
