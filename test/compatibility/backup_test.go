package compatibility_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

// backUpWithRelease returns a backup that release took of its own cluster, after command.
func backUpWithRelease(t *testing.T, release string, command ...string) (directory string) {
	_, endpoint := harness.FoundCluster(t, release, 1)
	directory = t.TempDir()
	harness.RunBinary(t, release, append(command, "--endpoints", endpoint)...).RequireSuccess(t)
	harness.RunBinary(t, release, "--endpoints", endpoint, "backup", directory).RequireSuccess(t)
	return directory
}

func TestRetryDoesNotApplyTwiceAfterBackupOfReleasedNode(t *testing.T) {
	increment := []string{"incr", "sold", "--idempotency-key", "order-1"}
	directory := backUpWithRelease(t, harness.BuildRelease(t, "7744f2b"), increment...)
	target := harness.StartCluster(t, localcluster.Options{NodeCount: 1})
	harness.RunOn(t, target, "restore", directory).RequireSuccess(t)
	const exitRejected = 4
	harness.RunOn(t, target, increment...).RequireFailure(t, exitRejected, "lacks its idempotency keys")
	harness.RunOn(t, target, "shard", "split", "2", "--at", "m").RequireSuccess(t)
	require.NoError(t, target.Restart(harness.NewContext(t), 0))
	require.NoError(t, target.WaitUntilServing(harness.NewContext(t)))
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
	restored, directory = harness.StartCluster(t, localcluster.Options{NodeCount: 1}), t.TempDir()
	harness.RunOn(t, restored, "restore", backUpWithRelease(t, release, command...)).RequireSuccess(t)
	harness.RunOn(t, restored, "backup", directory).RequireSuccess(t)
	return restored, directory
}

func TestFirstReleaseVerifiesBackupOfRestoredCluster(t *testing.T) {
	release := harness.BuildRelease(t, "7744f2b")
	_, directory := backUpRestoredCluster(t, release, "put", "seat", "sold")
	output, err := exec.CommandContext(harness.NewContext(t), release, "restore", "--verify-only", directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestNodeOfLatestReleaseReplaysNoWriteThatPrefixRestoreHadUndone(t *testing.T) {
	t.Parallel()
	source, before, after := harness.StartCluster(t, localcluster.Options{NodeCount: 1}), t.TempDir(), t.TempDir()
	hold := []string{"put", "seat/1", "held", "--idempotency-key", "cart"}
	for _, command := range [][]string{{"backup", before}, hold, {"restore", before, "--replace", "--prefix", "seat/"}, {"backup", after}} {
		harness.RunOn(t, source, command...).RequireSuccess(t)
	}
	_, endpoint := harness.FoundCluster(t, harness.BuildRelease(t, harness.LatestRelease), 1)
	harness.Run(t, "--endpoints", endpoint, "restore", after).RequireSuccess(t)
	harness.Run(t, append(hold, "--endpoints", endpoint)...).RequireFailure(t, exitUnavailable, "lacks its idempotency keys")
}
