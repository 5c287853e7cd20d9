package operations_test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
	"github.com/finchline/splitkv/test/knownbugs"
)

func (c testCluster) fetchPath(index int, path string) (int, string) {
	return harness.FetchURL(c.t, "http://"+c.HTTPAddress(index)+path, nil)
}

func TestToolsReportMissingNodes(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{})
	dead := cluster.NodeID(2)
	require.NoError(t, cluster.Stop(2))
	waitUntil(t, "the node is not live", func() bool {
		node, err := cluster.getStatus().FindNode(dead)
		return err == nil && !node.Live && !node.LivenessUnknown
	})
	cluster.mustRun("shard", "split", firstShard, "--at", "m")

	t.Run("scatter", func(t *testing.T) {
		_, err := cluster.Admin().Scatter(harness.NewContext(t), &pb.ScatterRequest{})
		require.Equal(t, codes.Unavailable, status.Code(err))
		require.ErrorContains(t, err, "voter on node "+formatID(dead))
	})
	t.Run("dashboard", func(t *testing.T) {
		_, state := cluster.fetchPath(0, "/state.json")
		require.Contains(t, state, `"degraded":true`)
	})
	t.Run("readiness with a frozen parent", func(t *testing.T) {
		require.NoError(t, cluster.Kill(1))
		waitUntil(t, "the last node is unready", func() bool {
			code, _ := cluster.fetchPath(0, "/readyz")
			return code == http.StatusServiceUnavailable
		})
	})
}

func TestDashboardWorksWithoutTheSystemShard(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{})
	require.NoError(t, cluster.Kill(1))
	require.NoError(t, cluster.Kill(2))
	require.NoError(t, cluster.Restart(harness.NewContext(t), 0)) // An idle leader would still answer.
	_, state := cluster.fetchPath(0, "/state.json")
	require.Contains(t, state, `"splitHistoryUnknown":true`)
}

func TestCommandsLeaveAnIsolatedEndpoint(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{})
	require.NoError(t, cluster.Isolate(0, false))
	waitUntil(t, "the status is that of the majority", func() bool { return cluster.run("cluster", "status", "--check").ExitCode == 0 })
}

func TestSplitOfIdleShardBeginsWithItsCommand(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{})
	cluster.mustRun("cluster", "status", "--wait")
	time.Sleep(5 * time.Second) // The shard quiesces, and its readings of the clocks expire.
	start := time.Now()
	split := decode(t, &pb.GetSplitResponse{}, cluster.run("shard", "split", firstShard, "--at", "m", "-o", "json")).Split
	require.WithinRange(t, time.UnixMicro(split.BeginTimeMicros), start.Add(-time.Second), time.Now().Add(time.Second))
}

func TestRepeatedPrepareAddsOnlyMissingParts(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{NodeCount: 1})
	cluster.mustRun("shard", "prepare", "--prefix", "seat/e42/", "--parts", "4")
	cluster.loadSeats(1000)
	// The guessed keys leave all seats in one shard. The other shards are no parts of the rows.
	const emptyShardCount = 3
	for _, partCount := range []int{4, 4, 6} {
		cluster.mustRun("shard", "prepare", "--prefix", "seat/e42/", "--parts", fmt.Sprint(partCount))
		require.Len(t, cluster.listShards("--prefix", "seat/e42/sec"), partCount)
		require.Len(t, cluster.listShards("--prefix", "seat/e42/"), partCount+emptyShardCount)
		cluster.loadSeats(1100) // The added section shifts the quantiles by less than half a part.
	}
}

func TestShardSplitsAfterItsLargeFirstPartition(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{
		NodeCount: 1, SplitKeys: [][]byte{[]byte("a#")}, NodeArguments: []string{"--auto-split-size", "10MiB"},
	})
	records := make([]client.Record, 120)
	for index := range records {
		records[index] = client.Record{Key: fmt.Sprint("a#", index), Value: make([]byte, 100_000)}
		if _, _ = rand.Read(records[index].Value); index >= 90 {
			records[index].Key = fmt.Sprint("b", index)
		}
	}
	require.NoError(t, cluster.newClient().Load(harness.NewContext(t), records))
	require.NoError(t, cluster.Stop(0)) // The size counts flushed rows.
	require.NoError(t, cluster.Restart(harness.NewContext(t), 0))
	waitUntil(t, "the shard splits", func() bool { return len(cluster.listShards()) == 3 })
}

func TestLocalClusterIgnoresClusterIDVariable(t *testing.T) {
	t.Setenv("SPLITKV_CLUSTER_ID", "abcdefghijklmnop")
	cluster := startCluster(t, localcluster.Options{NodeCount: 1})
	require.NoError(t, cluster.WaitUntilServing(harness.NewContext(t)))
}

func startClusterWithUndialableNode(t *testing.T) testCluster {
	cluster := startCluster(t, localcluster.Options{NodeCount: 1})
	startBackground(t, "node", "start", "--data-dir", newNodeDirectory(t, t.TempDir(), "unreachable"), "--machine", "unreachable",
		"--listen", findFreeAddress(t), "--advertise", findFreeAddress(t), "--join", cluster.Endpoints()[0])
	waitUntil(t, "the status names the cause", func() bool {
		return strings.Contains(cluster.mustRun("cluster", "status"), "cannot dial its --advertise address")
	})
	return cluster
}

func TestUndialableNodeIsNotReady(t *testing.T) {
	t.Parallel()
	cluster, httpAddress := startCluster(t, localcluster.Options{NodeCount: 1}), findFreeAddress(t)
	startBackground(t, "node", "start", "--data-dir", newNodeDirectory(t, t.TempDir(), "unreachable"), "--machine", "unreachable",
		"--listen", findFreeAddress(t), "--advertise", findFreeAddress(t), "--http-listen", httpAddress, "--join", cluster.Endpoints()[0])
	waitUntil(t, "the status names the cause", func() bool {
		return strings.Contains(cluster.mustRun("cluster", "status"), "cannot dial its --advertise address")
	})
	code, body := harness.FetchURL(t, "http://"+httpAddress+"/readyz", nil)
	require.Equal(t, http.StatusServiceUnavailable, code)
	require.Contains(t, body, "[-]address failed: other nodes cannot dial")
}

func TestPendingRepairWaitsForDialBack(t *testing.T) {
	t.Parallel()
	require.Zero(t, startClusterWithUndialableNode(t).countReplicas(2))
}

func TestRefusedTransferLeavesPlacementOn(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{MachineCount: 2})
	cluster.run("shard", "transfer-leader", firstShard, "--to", "9").RequireFailure(t, exitConflict, "9")
	address := findFreeAddress(t)
	startBackground(t, "node", "start", "--data-dir", newNodeDirectory(t, t.TempDir(), "third"), "--machine", "third",
		"--listen", address, "--advertise", address, "--join", cluster.Endpoints()[0])
	waitUntil(t, "a voter moves to the third machine", func() bool {
		return cluster.listShards(firstShard)[0].Route.Shard.FindReplicaOnNode(4) != nil
	})
}

// The node's advertised address is closed, as it is to an operator behind a load balancer.
func TestNodeStatusNeedsNoAdvertisedAddress(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithUndialableNode(t)
	require.Regexp(t, `(?s)Node: +2\n.*Machine: +unreachable\n`, cluster.mustRun("node", "status", "2"))
}

func TestKnownBugPrepareGuessesKeysOfEmptyPrefix(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{NodeCount: 1})
	exitCode := cluster.run("shard", "prepare", "--prefix", "seat/e42/", "--parts", "4").ExitCode
	shardCount := len(cluster.listShards("--prefix", "seat/e42/sec"))
	knownbugs.ExpectFailure(t, "TOOL-6", exitCode == 0 && shardCount == 1,
		fmt.Sprintf("shard prepare exited with %d, and the sections lie in %d of 4 shards", exitCode, shardCount))
}
