package compatibility_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
	"github.com/finchline/splitkv/test/harness"
)

// The old cluster has finished one split and is in the middle of another. One node lacks the last writes, and one is killed.
func TestUpgradeWithAllNodesStoppedLosesNothing(t *testing.T) {
	forEachUnsupportedRelease(t, func(t *testing.T, old, current string) {
		const rowCount = 2000
		nodes, endpoints := harness.FoundCluster(t, old, 3)
		runCommand := func(binary string, arguments ...string) string {
			return harness.RunBinary(t, binary, append(arguments, "--endpoints", endpoints)...).RequireSuccess(t)
		}
		var input []byte
		for index := range rowCount {
			input = fmt.Appendf(input, `{"key":"seat/%04d#","value":"%0100d"}`+"\n", index, index)
		}
		inputPath := filepath.Join(t.TempDir(), "input")
		require.NoError(t, os.WriteFile(inputPath, input, 0o600))
		runCommand(old, "import", inputPath)
		runCommand(old, "shard", "split", "2", "--at", "seat/1000#")
		var running struct{ Split struct{ ID json.Number } }
		require.NoError(t, json.Unmarshal([]byte(runCommand(old,
			"shard", "split", "4", "--at", "seat/1500#", "--cut", "copy", "--copy-rate", "20KiB", "--detach", "-o", "json")), &running))
		nodes[0].Stop(syscall.SIGTERM)
		increment := []string{"incr", "sold", "--idempotency-key", "order-1"}
		runCommand(old, increment...)
		runCommand(old, "put", "seat/1400#", "cart", "--ttl", "1h")
		runCommand(old, "delete", "seat/1600#")
		expected := runCommand(old, "export")
		require.Equal(t, rowCount, strings.Count(expected, "\n"))
		nodes[1].Stop(os.Kill)
		nodes[2].Stop(syscall.SIGTERM)

		for _, node := range nodes {
			node.Start(current)
		}
		runCommand(current, "cluster", "status", "--wait")
		require.Equal(t, expected, runCommand(current, "export"))
		admin, err := adminclient.New(adminclient.Options{Endpoints: strings.Split(endpoints, ",")})
		require.NoError(t, err)
		defer admin.Close()
		splitID, err := running.Split.ID.Int64()
		require.NoError(t, err)
		split, err := admin.WaitForSplit(harness.NewContext(t), uint64(splitID), func(*pb.GetSplitResponse) {})
		require.NoError(t, err)
		require.Equal(t, pb.Split_STATE_COMPLETED, split.Split.State)
		require.Eventually(t, func() bool {
			cluster, _ := admin.GetCluster(t.Context(), &pb.GetClusterRequest{})
			return ids.ClusterVersion(cluster.GetClusterVersion()) == ids.MaxClusterVersion
		}, harness.Timeout, 100*time.Millisecond)

		runCommand(current, "cluster", "status", "--wait")
		for _, shard := range []string{"3", "5", "6"} {
			runCommand(current, "shard", "verify", shard)
		}
		nodes[2].Stop(os.Kill)
		runCommand(current, increment...)
		require.Equal(t, expected, runCommand(current, "export"))
	})
}
