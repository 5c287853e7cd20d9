package harness

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// BuildRelease builds the binary of an earlier commit, for a test in a package
// directly under test/. It skips the test in a checkout that lacks the commit.
func BuildRelease(t testing.TB, commit string) string {
	t.Helper()
	const root = "../.."
	if err := exec.Command("git", "-C", root, "cat-file", "-e", commit).Run(); err != nil {
		t.Skipf("commit %s is not in this checkout's history: %v", commit, err)
	}
	directory := t.TempDir()
	archive := filepath.Join(directory, "source.tar")
	for _, arguments := range [][]string{
		{"git", "-C", root, "archive", "--output", archive, commit},
		{"tar", "-C", directory, "-xf", archive},
		{"go", "-C", directory, "build", "-trimpath", "-buildvcs=false", "./cmd/splitkv"},
	} {
		output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput()
		require.NoError(t, err, "%v: %s", arguments, output)
	}
	return filepath.Join(directory, "splitkv")
}
