package operations_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

func (c testCluster) split(shardID string, arguments ...string) *pb.GetSplitResponse {
	c.t.Helper()
	response := decode(c.t, &pb.GetSplitResponse{},
		c.run(append([]string{"shard", "split", shardID, "-o", "json"}, arguments...)...))
	require.Equal(c.t, pb.Split_STATE_COMPLETED, response.Split.State)
	require.True(c.t, response.ChildrenServing)
	return response
}

// beginSlowSplit starts a copy cut at copyRate and returns the split's ID.
func (c testCluster) beginSlowSplit(shardID, copyRate string) string {
	c.t.Helper()
	result := c.run("shard", "split", shardID, "--at", "m", "--cut", "copy", "--copy-rate", copyRate, "--detach", "-o", "json")
	return formatID(decode(c.t, &pb.SplitShardResponse{}, result).Split.Id)
}

func (c testCluster) listBoundaries(arguments ...string) (starts []string) {
	c.t.Helper()
	for _, shard := range c.listShards(arguments...) {
		require.Empty(c.t, shard.UnavailableReason)
		starts = append(starts, string(shard.Route.Shard.Start))
	}
	return starts
}

func TestSplitTwiceUnderLoadThenKillAllNodes(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{})
	seats := cluster.loadSeats(2000)
	load := cluster.startLoad()

	require.Contains(t, cluster.mustRun("shard", "split", firstShard, "--at", "m", "--dry-run"), "Nothing changed")
	require.Equal(t, []string{""}, cluster.listBoundaries())
	first := cluster.split(firstShard, "--at", "m", "--cut", "copy", "--verify")
	second := cluster.split(formatID(first.Split.RightId), "--at", "seat/e42/sec010#", "--verify")
	for _, response := range []*pb.GetSplitResponse{first, second} {
		require.Len(t, response.Verifications, 3)
		for _, verification := range response.Verifications {
			require.GreaterOrEqual(t, verification.RowCount, uint64(len(seats)))
		}
	}
	boundaries := []string{"", "m", "seat/e42/sec010#"}
	require.Equal(t, boundaries, cluster.listBoundaries())
	require.Contains(t, cluster.mustRun("shard", "verify", formatID(second.Split.RightId)), "are equal")
	for index := range cluster.Endpoints() {
		// Neither the parent nor the right child of the first split exists any more.
		output := cluster.runOnNode(index, "split", "status", formatID(first.Split.Id), "--wait").RequireSuccess(t)
		require.Contains(t, output, "completed in")
	}
	waitUntil(t, "the listing shows the load", func() bool {
		return cluster.listShards("--sort", "writes")[0].Load.WritesPerSecond > 0
	})
	load.stop()

	for index := range cluster.Endpoints() {
		require.NoError(t, cluster.Kill(index))
	}
	for index := range cluster.Endpoints() {
		require.NoError(t, cluster.Restart(harness.NewContext(t), index))
	}
	require.NoError(t, cluster.WaitUntilServing(harness.NewContext(t)))
	require.Equal(t, boundaries, cluster.listBoundaries())
	cluster.requireSeats(seats)
	load.requireCounters()
	splits := decode(t, &pb.ListSplitsResponse{}, cluster.run("split", "list", "-o", "json")).Splits
	require.Len(t, splits, 2)
	require.Equal(t, second.Split.Id, splits[0].Id)
}

func TestSplitKeyComesFromLoad(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{})
	load := cluster.startLoad()
	waitUntil(t, "the leader has sampled the load", func() bool {
		result := cluster.run("shard", "split", firstShard, "--dry-run")
		return strings.Contains(result.Stdout, "Recent load divides")
	})
	require.Contains(t, counterKeys[2:7], string(cluster.split(firstShard).Split.Key))
	load.stop()
}

func TestBadInputChangesNothing(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{SplitKeys: [][]byte{[]byte("t")}})
	seats := cluster.loadSeats(2000)
	writeFile := func(content string) string {
		path := filepath.Join(t.TempDir(), "input")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		return path
	}
	const operation = `{"op": "put", "key": "seat/x#1", "value": "v"}`
	for _, bad := range []struct {
		exitCode  int
		message   string
		arguments []string
	}{
		{exitUsage, "4096", []string{"put", "seat/" + strings.Repeat("k", 4096), "v"}},
		{exitUsage, "1048576", []string{"put", "seat/x", "--value-file", writeFile(strings.Repeat("v", 1<<20+1))}},
		{exitUsage, "128", []string{"txn", writeFile("[" + strings.Repeat(operation+",", 128) + operation + "]")}},
		{exitUsage, `"z"`, []string{"shard", "split", firstShard, "--at", "z"}},
		{exitUsage, `"t"`, []string{"shard", "split", "3", "--at", "t"}},
		{exitUsage, "partition", []string{"shard", "split", firstShard, "--at", "seat/e42/sec001#07"}},
		{exitConflict, "system", []string{"shard", "split", formatID(ids.SystemShard), "--at", "m"}},
		{exitNotFound, "99", []string{"shard", "split", "99"}},
		{exitNotFound, "99", []string{"shard", "list", "99"}},
		{exitNotFound, "99", []string{"shard", "verify", "99"}},
		{exitNotFound, "99", []string{"split", "status", "99"}},
		{exitNotFound, "99", []string{"split", "abort", "99"}},
		{exitNotFound, "99", []string{"node", "drain", "99"}},
		{exitNotFound, "99", []string{"shard", "move", firstShard, "--from", "1", "--to", "99"}},
		{exitConflict, "node 2", []string{"shard", "move", firstShard, "--from", "1", "--to", "2"}},
		{exitConflict, "99", []string{"shard", "transfer-leader", firstShard, "--to", "99"}},
		{exitConflict, "already initialized", []string{"cluster", "init"}},
	} {
		cluster.run(bad.arguments...).RequireFailure(t, bad.exitCode, bad.message)
	}
	require.Equal(t, []string{"", "t"}, cluster.listBoundaries())
	require.Empty(t, decode(t, &pb.ListSplitsResponse{}, cluster.run("split", "list", "-o", "json")).Splits)
	cluster.requireSeats(seats)
}

func TestAbortSplit(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{})
	seats := cluster.loadSeats(4000)
	load := cluster.startLoad()
	splitID := cluster.beginSlowSplit(firstShard, "1KiB")
	cluster.run("shard", "split", firstShard, "--at", "n").RequireFailure(t, exitConflict, "split")
	require.Contains(t, cluster.mustRun("split", "status"), "BACKLOG")
	require.Contains(t, cluster.mustRun("shard", "list"), "splitting")

	require.Contains(t, cluster.mustRun("split", "abort", splitID), "aborted")
	cluster.mustRun("split", "abort", splitID)
	cluster.run("split", "status", splitID, "--wait").RequireFailure(t, exitSplitAborted, "operator")
	require.Equal(t, []string{""}, cluster.listBoundaries())

	completed := cluster.split(firstShard, "--at", "n")
	cluster.run("split", "abort", formatID(completed.Split.Id)).RequireFailure(t, exitConflict, "cannot be aborted")
	load.stop()
	cluster.requireSeats(seats)
}

func TestPrepareRange(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{NodeCount: 4})
	seats := cluster.loadSeats(800)
	expected := []string{"seat/e42/", "seat/e42/sec002#", "seat/e42/sec004#", "seat/e42/sec006#"}
	for range 2 {
		cluster.mustRun("shard", "prepare", "--prefix", "seat/e42/", "--parts", "4")
		require.Equal(t, expected, cluster.listBoundaries("--prefix", "seat/e42/"))
	}
	leaders := map[uint64]bool{}
	for _, shard := range cluster.listShards("--prefix", "seat/e42/") {
		leaders[shard.Route.LeaderNodeId] = true
	}
	require.Len(t, leaders, 4)
	require.Regexp(t, `Pinned: +4 shards stay where an operator put them for up to \d+m`, cluster.mustRun("cluster", "status"))

	cluster.run("shard", "prepare", "--prefix", "cart/", "--at", "order/").RequireFailure(t, exitUsage, "outside")
	cluster.mustRun("shard", "prepare", "--start", "cart/", "--end", "cart0", "--at", "cart/5")
	cluster.mustRun("shard", "prepare", "--prefix", "order/", "--parts", "2")
	require.Equal(t, []string{"", "cart/", "cart/5", "cart0", "order/", "order/i", "order0"},
		cluster.listBoundaries("--end", "p"))
	cluster.requireSeats(seats)
}

func TestBegunSplitCompletesWhileSystemShardIsDown(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{NodeCount: 5})
	cluster.mustRun("cluster", "freeze")
	system := cluster.listShards(formatID(ids.SystemShard))[0].Route.Shard
	killedNodes := []ids.NodeID{system.Replicas[0].NodeID(), system.Replicas[1].NodeID()}
	for _, killedNode := range killedNodes {
		shard := cluster.listShards(firstShard)[0].Route.Shard
		for target := ids.NodeID(1); shard.FindReplicaOnNode(killedNode) != nil; target++ {
			if !slices.Contains(killedNodes, target) && shard.FindReplicaOnNode(target) == nil {
				cluster.mustRun("shard", "move", firstShard, "--from", formatID(killedNode), "--to", formatID(target))
				break
			}
		}
	}
	seats := cluster.loadSeats(5000)
	load := cluster.startLoad()
	splitID := cluster.beginSlowSplit(firstShard, "1MiB")
	for _, killedNode := range killedNodes {
		require.NoError(t, cluster.Kill(cluster.FindIndex(killedNode)))
	}
	require.NotEqual(t, pb.Split_STATE_COMPLETED, cluster.listShards()[0].Split.State, "the split must outlast the kills")

	require.Contains(t, cluster.mustRun("split", "status", splitID, "--wait"), "completed in")
	require.Equal(t, []string{"", "m"}, cluster.listBoundaries())
	listing := cluster.run("split", "list")
	require.Contains(t, listing.RequireSuccess(t), "completed")
	require.Contains(t, listing.Stderr, "only the splits that the shards' leaders know")
	require.Zero(t, cluster.getStatus().SystemLeaderNodeId)
	rightID := formatID(cluster.listShards()[1].Route.Shard.Id)
	waitUntil(t, "a dry run names the system shard", func() bool {
		result := cluster.run("shard", "split", rightID, "--at", "p", "--dry-run")
		return result.ExitCode == exitUnavailable && strings.Contains(result.Stderr, "system shard")
	})
	load.waitForProgress()
	cluster.requireSeats(seats)

	for _, killedNode := range killedNodes {
		require.NoError(t, cluster.Restart(harness.NewContext(t), cluster.FindIndex(killedNode)))
	}
	waitUntil(t, "a node without the children learns of them from the directory", func() bool {
		result := cluster.runOnNode(cluster.FindIndex(killedNodes[0]), "cluster", "status", "--check")
		return result.ExitCode == 0 && strings.Contains(result.Stdout, "2, of which 0")
	})
	load.stop()
}

func TestSplitStatusWithoutAnyLeaderIsUnavailable(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{})
	require.NoError(t, cluster.Kill(1))
	require.NoError(t, cluster.Kill(2))
	cluster.runOnNode(0, "split", "status", "--command-timeout", "1m").RequireFailure(t,
		exitUnavailable, "the system shard does not answer")
}
