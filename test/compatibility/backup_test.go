package compatibility_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
	"github.com/finchline/splitkv/test/knownbugs"
)

func TestBackupDuringUpgradeIsPerShardOnlyOnRequest(t *testing.T) {
	installed := filepath.Join(t.TempDir(), "splitkv")
	require.NoError(t, os.Symlink(harness.BuildRelease(t, "7744f2b"), installed))
	cluster := harness.StartCluster(t, localcluster.Options{NodeCount: 3, Binary: installed, SplitKeys: [][]byte{[]byte("m")}})
	harness.RunOn(t, cluster, "put", "seat", "sold").RequireSuccess(t)
	require.NoError(t, renameio.Symlink(harness.GetBinary(t), installed))
	for index := range 2 {
		directory := t.TempDir()
		const exitConflict = 5
		harness.RunOn(t, cluster, "backup", directory).RequireFailure(t, exitConflict, "--per-shard")
		require.Contains(t, harness.RunOn(t, cluster, "backup", directory, "--per-shard").RequireSuccess(t), "backed up 1 records")
		if index == 0 {
			require.Contains(t, harness.Run(t, "restore", directory, "--verify-only").Stderr, "lacks the idempotency keys")
		}
		require.NoError(t, cluster.Restart(harness.NewContext(t), index))
	}
}

func TestImportStartsEpochOnReleasedNodes(t *testing.T) {
	cluster := harness.StartCluster(t, localcluster.Options{
		NodeCount: 1, Binary: harness.BuildRelease(t, "7744f2b"), SplitKeys: [][]byte{[]byte("seat")},
	})
	harness.RunOn(t, cluster, "put", "seat", "sold").RequireSuccess(t)
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, []byte(`{"key":"order","value":"paid"}`), 0o600))
	harness.RunOn(t, cluster, "import", path, "--overwrite").RequireSuccess(t)
	require.Equal(t, 2, strings.Count(harness.RunOn(t, cluster, "export").RequireSuccess(t), "\n"))
	var result struct{ Version uint64 }
	require.NoError(t, json.Unmarshal([]byte(harness.RunOn(t, cluster, "put", "seat/1", "cart", "-o", "json").RequireSuccess(t)), &result))
	require.Greater(t, result.Version, uint64(1<<36))
}

func TestCheckpointIdentifiesClusterOfReleasedNodes(t *testing.T) {
	const exitFailure, exitConflict = 1, 5
	const line = `{"key":"seat","value":"free"}` + "\n"
	options := localcluster.Options{NodeCount: 1, Binary: harness.BuildRelease(t, "7744f2b")}
	cluster, other := harness.StartCluster(t, options), harness.StartCluster(t, options)
	path := filepath.Join(t.TempDir(), "input")
	arguments := []string{"import", path, "--overwrite", "--checkpoint", path + ".checkpoint"}
	require.NoError(t, os.WriteFile(path, []byte(line+"{\n"), 0o600))
	harness.RunOn(t, cluster, arguments...).RequireFailure(t, exitFailure, "line 2")
	harness.RunOn(t, cluster, "put", "seat", "sold").RequireSuccess(t)

	require.NoError(t, os.WriteFile(path, []byte(line), 0o600))
	harness.RunOn(t, other, arguments...).RequireFailure(t, exitConflict, "but this is cluster")
	harness.RunOn(t, cluster, arguments...).RequireSuccess(t)
	require.Equal(t, "sold\n", harness.RunOn(t, cluster, "get", "seat").RequireSuccess(t))
}

func TestRetryDoesNotApplyTwiceAfterBackupOfReleasedNode(t *testing.T) {
	source := harness.StartCluster(t, localcluster.Options{NodeCount: 1, Binary: harness.BuildRelease(t, "7744f2b")})
	target, directory := harness.StartCluster(t, localcluster.Options{NodeCount: 1}), t.TempDir()
	increment := []string{"incr", "sold", "--idempotency-key", "order-1"}
	harness.RunOn(t, source, increment...).RequireSuccess(t)
	harness.RunOn(t, source, "backup", directory, "--per-shard").RequireSuccess(t)
	harness.RunOn(t, target, "restore", directory).RequireSuccess(t)
	const exitRejected = 4
	harness.RunOn(t, target, increment...).RequireFailure(t, exitRejected, "lacks its idempotency keys")
	harness.RunOn(t, target, "shard", "split", "2", "--at", "m").RequireSuccess(t)
	require.NoError(t, target.Restart(harness.NewContext(t), 0))
	harness.RunOn(t, target, increment...).RequireFailure(t, exitRejected, "lacks its idempotency keys")
	require.Equal(t, "1\n", harness.RunOn(t, target, "get", "sold").RequireSuccess(t))
	harness.RunOn(t, target, "incr", "sold").RequireSuccess(t)

	// A backup of the restored cluster lacks the same results.
	for _, flag := range []string{"--per-shard=false", "--per-shard=true"} {
		secondTarget, directory := harness.StartCluster(t, localcluster.Options{NodeCount: 1}), t.TempDir()
		harness.RunOn(t, target, "backup", directory, flag).RequireSuccess(t)
		harness.RunOn(t, secondTarget, "restore", directory).RequireSuccess(t)
		harness.RunOn(t, secondTarget, increment...).RequireFailure(t, exitRejected, "lacks its idempotency keys")
	}
}

// backUpRestoredCluster restores a backup that release took after command, and backs up the restored cluster.
func backUpRestoredCluster(t *testing.T, release string, command ...string) (restored *localcluster.Cluster, directory string) {
	source, sourceDirectory := harness.StartCluster(t, localcluster.Options{NodeCount: 1, Binary: release}), t.TempDir()
	restored, directory = harness.StartCluster(t, localcluster.Options{NodeCount: 1}), t.TempDir()
	harness.RunOn(t, source, command...).RequireSuccess(t)
	harness.RunOn(t, source, "backup", sourceDirectory, "--per-shard").RequireSuccess(t)
	harness.RunOn(t, restored, "restore", sourceDirectory).RequireSuccess(t)
	harness.RunOn(t, restored, "backup", directory).RequireSuccess(t)
	return restored, directory
}

func TestFirstReleaseVerifiesBackupOfRestoredCluster(t *testing.T) {
	release := harness.BuildRelease(t, "7744f2b")
	_, directory := backUpRestoredCluster(t, release, "put", "seat", "sold")
	output, err := exec.CommandContext(harness.NewContext(t), release, "restore", "--verify-only", directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestKnownBugRestoreCommandOfEarlierReleaseLetsRetryApplyTwice(t *testing.T) {
	release, increment := harness.BuildRelease(t, "729ebc2"), []string{"incr", "sold", "--idempotency-key", "order-1"}
	_, directory := backUpRestoredCluster(t, harness.BuildRelease(t, "7744f2b"), increment...)
	target := harness.StartCluster(t, localcluster.Options{NodeCount: 1})
	output, err := exec.CommandContext(harness.NewContext(t), release, "--endpoints", target.Endpoints()[0], "restore", directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	harness.RunOn(t, target, increment...)
	knownbugs.ExpectFailure(t, "LOSS-16", harness.RunOn(t, target, "get", "sold").RequireSuccess(t) != "1\n", "the retry applied twice")
}
