package harness

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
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

func buildRelease(commit string) (string, error) {
	directory, archive := filepath.Join(binaryDirectory, commit), filepath.Join(binaryDirectory, commit+".tar")
	for _, arguments := range [][]string{
		{"git", "-C", repositoryRoot, "archive", "--prefix", commit + "/", "--output", archive, commit},
		{"tar", "-C", binaryDirectory, "-xf", archive},
		{"go", "-C", directory, "build", "-trimpath", "-buildvcs=false", "./cmd/splitkv"},
	} {
		if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
			return "", fmt.Errorf("%v: %w\n%s", arguments, err, output)
		}
	}
	return filepath.Join(directory, "splitkv"), nil
}
