package operations_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

// startUnprivilegedNode starts a node without capabilities, after setup has run in its own mount namespace.
func startUnprivilegedNode(t *testing.T, setup string) testCluster {
	command := fmt.Sprintf(`unshare --map-root-user --mount sh -ec '%s; exec unshare --map-user=1000 "$@"' sh`, setup)
	if output, err := exec.Command("sh", "-c", command+" true").CombinedOutput(); err != nil {
		t.Skipf("cannot set up the namespaces: %v: %s", err, output)
	}
	binary := harness.WrapBinary(t, fmt.Sprintf(`exec %s '%s' "$@"`, command, harness.GetBinary(t)))
	return startCluster(t, localcluster.Options{NodeCount: 1, Binary: binary})
}

func (c testCluster) requireWriteSurvivesRestart() {
	c.mustRun("put", "seat", "held")
	require.NoError(c.t, c.Kill(0))
	require.NoError(c.t, c.Restart(harness.NewContext(c.t), 0))
	require.Contains(c.t, c.mustRun("get", "seat"), "held")
}

func TestNodeServesOnRestrictedHost(t *testing.T) {
	t.Parallel()
	const privateSharedMemory = "mount -t tmpfs -o size=4k none /dev/shm"
	for name, setup := range map[string]string{
		"read-only shared memory": "mount -t tmpfs -o ro none /dev/shm",
		"full shared memory":      privateSharedMemory + "; head -c 4096 /dev/zero > /dev/shm/other",
		"proc without sys":        "mount -t tmpfs none /proc/sys",
	} {
		t.Run(name, func(t *testing.T) { startUnprivilegedNode(t, setup).requireWriteSurvivesRestart() })
	}
	t.Run("unreadable parent directory", func(t *testing.T) {
		cluster := startUnprivilegedNode(t, privateSharedMemory)
		parent := filepath.Dir(cluster.NodeDirectory(0))
		require.NoError(t, os.Chmod(parent, 0o111))
		defer func() { require.NoError(t, os.Chmod(parent, 0o700)) }()
		cluster.requireWriteSurvivesRestart()
	})
}

func TestNodeRefusesTooLittleMemory(t *testing.T) {
	t.Parallel()
	harness.Run(t, "node", "start", "--data-dir", t.TempDir(), "--memory-limit", "511MiB").
		RequireFailure(t, exitUsage, "it needs at least 512 MiB")
}
