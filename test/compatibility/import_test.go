package compatibility_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

func writeSeatInput(t *testing.T) (path string) {
	path = filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, []byte(`{"key":"seat","value":"free"}`), 0o600))
	return path
}

func TestUnsafeTransferCommandsOfOldReleasesAreRefused(t *testing.T) {
	directory, path := backUpWithRelease(t, harness.BuildRelease(t, "7744f2b"), "put", "seat", "sold"), writeSeatInput(t)
	cluster := harness.StartCluster(t, localcluster.Options{NodeCount: 1})
	for _, release := range []struct {
		version, commit string
		commands        [][]string
	}{
		{"v0.2.0", "7744f2b", [][]string{{"restore", directory}, {"import", path}}},
		{"v0.3.0", "729ebc2", [][]string{{"restore", directory}, {"import", path}, {"import", path, "--overwrite"}}},
	} {
		for _, command := range release.commands {
			result := harness.RunBinary(t, harness.BuildRelease(t, release.commit), append(command, "--endpoints", cluster.Endpoints()[0])...)
			require.Contains(t, result.Stderr, "of release "+release.version+" are unsafe", command)
			require.Empty(t, harness.RunOn(t, cluster, "export").RequireSuccess(t))
		}
	}
}

func TestTransferCommandsOfPreviousReleaseWork(t *testing.T) {
	release, directory := harness.BuildRelease(t, harness.PreviousRelease), t.TempDir()
	source, target := harness.StartCluster(t, localcluster.Options{NodeCount: 1}), harness.StartCluster(t, localcluster.Options{NodeCount: 1})
	harness.RunBinary(t, release, "--endpoints", source.Endpoints()[0], "import", writeSeatInput(t)).RequireSuccess(t)
	harness.RunBinary(t, release, "--endpoints", source.Endpoints()[0], "backup", directory).RequireSuccess(t)
	harness.RunBinary(t, release, "--endpoints", target.Endpoints()[0], "restore", directory).RequireSuccess(t)
	require.Equal(t, "free\n", harness.RunOn(t, target, "get", "seat").RequireSuccess(t))
}

func TestImportRefusesNodesOfPreviousRelease(t *testing.T) {
	cluster := harness.StartCluster(t, localcluster.Options{NodeCount: 1, Binary: harness.BuildRelease(t, harness.PreviousRelease)})
	const exitUsage = 3
	harness.RunOn(t, cluster, "import", writeSeatInput(t)).RequireFailure(t, exitUsage, "upgrade from release v0.4.0")
	require.Empty(t, harness.RunOn(t, cluster, "export").RequireSuccess(t))
}
