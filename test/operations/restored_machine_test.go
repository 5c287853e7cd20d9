package operations_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

func TestNodesRestartAndRecoverWhenGenerationCounterChanges(t *testing.T) {
	const versionOffset, generationFlagOffset, generationOffset = 8, 25, 104 // in struct vmclock_abi
	page := make([]byte, os.Getpagesize())
	copy(page, "VCLK")
	page[versionOffset], page[generationFlagOffset] = 1, 1
	device, err := os.Create(filepath.Join(t.TempDir(), "vmclock"))
	require.NoError(t, err)
	defer device.Close()
	_, err = device.Write(page)
	require.NoError(t, err)
	cluster := harness.StartCluster(t, localcluster.Options{NodeArguments: []string{"--vmclock", device.Name()}})
	harness.RunOn(t, cluster, "put", "seat#1", "first", "--if-absent").RequireSuccess(t)

	_, err = device.WriteAt([]byte{1}, generationOffset)
	require.NoError(t, err)
	for index := range cluster.Endpoints() {
		waitUntil(t, "the node restarts as after a reboot", func() bool {
			log, err := os.ReadFile(cluster.LogPath(index))
			require.NoError(t, err)
			_, afterRestore, _ := strings.Cut(string(log), "restored from a snapshot")
			return strings.Contains(afterRestore, "replicas will consult their peers") && strings.Contains(afterRestore, "node started")
		})
	}
	require.Equal(t, "first\n", harness.RunOn(t, cluster, "get", "seat#1").RequireSuccess(t))
}
