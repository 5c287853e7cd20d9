package harness

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// PreviousRelease is the oldest release whose nodes run beside those of this tree.
const PreviousRelease = "7502f6a"

// LatestRelease is the newest published release.
const LatestRelease = "f81485f6"

const repositoryRoot = "../.."

// releaseBuilds maps a commit to the sync.OnceValues of its buildRelease.
var releaseBuilds sync.Map

// BuildRelease builds the binary of an earlier commit once, for the tests of a package
// directly under test/. It skips the test in a checkout that lacks the commit.
func BuildRelease(t testing.TB, commit string) string {
	t.Helper()
	require.NotEmpty(t, binaryDirectory, "TestMain must call harness.Main")
	if err := exec.Command("git", "-C", repositoryRoot, "cat-file", "-e", commit).Run(); err != nil {
		t.Skipf("commit %s is not in this checkout's history: %v", commit, err)
	}
	build, _ := releaseBuilds.LoadOrStore(commit, sync.OnceValues(func() (string, error) { return buildRelease(commit) }))
	path, err := build.(func() (string, error))()
	require.NoError(t, err)
	return path
}

// buildRelease extracts the sources to the same path in every test process, so that the build cache has their packages.
// -trimpath would do that too, but would compile all dependencies a second time.
func buildRelease(commit string) (string, error) {
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		cacheDirectory = binaryDirectory
	}
	lock, err := lockDirectory(filepath.Join(cacheDirectory, "splitkv-tests", commit))
	if err != nil {
		return "", err
	}
	defer lock.Close()
	sources, archive := filepath.Join(lock.Name(), "sources"), filepath.Join(binaryDirectory, commit+".tar")
	defer os.RemoveAll(sources)
	path := filepath.Join(binaryDirectory, commit, "splitkv")
	for _, arguments := range [][]string{
		{"git", "-C", repositoryRoot, "archive", "--prefix", "sources/", "--output", archive, commit},
		{"tar", "-C", lock.Name(), "-xf", archive},
		{"go", "-C", sources, "build", "-buildvcs=false", "-o", path, "./cmd/splitkv"},
	} {
		if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
			return "", fmt.Errorf("%v: %w\n%s", arguments, err, output)
		}
	}
	return path, nil
}

// lockDirectory creates path, and waits for an exclusive lock on it, which lasts until the result is closed.
func lockDirectory(path string) (*os.File, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return directory, nil
}
