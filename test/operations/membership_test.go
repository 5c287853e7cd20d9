package operations_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

var threeShards = [][]byte{[]byte("d"), []byte("p")}

func (c testCluster) getNodeState(nodeID ids.NodeID) pb.Node_State {
	c.t.Helper()
	node, err := c.getStatus().FindNode(nodeID)
	require.NoError(c.t, err)
	return node.Node.State
}

func TestJoinMoveDrainAndRemoveUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{SplitKeys: threeShards})
	seats := cluster.loadSeats(1000)
	load := cluster.startLoad()
	cluster.mustRun("cluster", "freeze")
	require.True(t, cluster.getStatus().AutomationFrozen)

	index, err := cluster.AddNode(harness.NewContext(t))
	require.NoError(t, err)
	joined := cluster.NodeID(index)
	require.Contains(t, cluster.mustRun("node", "status", formatID(joined)), cluster.Endpoints()[index])
	require.Contains(t, cluster.runOnNode(index, "get", "z").RequireSuccess(t), "\n")

	// Moving the leader's own replica also needs a new leader.
	source := cluster.listShards("4")[0].Route.LeaderNodeId
	moved := decode(t, &pb.ShardStatus{},
		cluster.run("shard", "move", "4", "--from", formatID(source), "--to", formatID(joined), "-o", "json"))
	require.Nil(t, moved.Route.Shard.FindReplicaOnNode(ids.NodeID(source)))
	transferred := decode(t, &pb.ShardStatus{},
		cluster.run("shard", "transfer-leader", "4", "--to", formatID(joined), "-o", "json"))
	require.EqualValues(t, joined, transferred.Route.LeaderNodeId)
	cluster.mustRun("shard", "verify", "4")

	cluster.mustRun("cluster", "unfreeze")
	require.False(t, cluster.getStatus().AutomationFrozen)
	require.Contains(t, cluster.mustRun("node", "drain", "1"), "drained")
	require.Zero(t, cluster.countReplicas(1))
	cluster.mustRun("node", "undrain", "1")
	require.Equal(t, pb.Node_STATE_ACTIVE, cluster.getNodeState(1))

	cluster.mustRun("node", "remove", "2")
	require.Zero(t, cluster.countReplicas(2))
	cluster.run("node", "undrain", "2").RequireFailure(t, exitNotFound, "no node 2")
	require.NoError(t, cluster.Stop(cluster.FindIndex(2)))
	cluster.waitForReplication()
	load.stop()
	cluster.requireSeats(seats)
}

func TestWipedNodeGetsNewIDAndDeadNodeIsRepaired(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{SplitKeys: threeShards, NodeArguments: []string{"--dead-node-timeout", "3s"}})
	seats := cluster.loadSeats(1000)
	load := cluster.startLoad()
	dead := cluster.NodeID(0)
	require.NoError(t, cluster.Wipe(0))
	require.NoError(t, cluster.Restart(harness.NewContext(t), 0))
	require.Greater(t, cluster.NodeID(0), ids.NodeID(3))

	waitUntil(t, "the dead node's replicas are rebuilt", func() bool { return cluster.countReplicas(dead) == 0 })
	cluster.waitForReplication()
	cluster.mustRun("node", "remove", formatID(dead))

	// Every majority now needs the rebuilt replicas.
	require.NoError(t, cluster.Kill(1))
	load.stop()
	cluster.requireSeats(seats)
}

func TestRollingRestartFailsNoRequest(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{SplitKeys: threeShards})
	load := cluster.startLoad()
	for index := range cluster.Endpoints() {
		require.NoError(t, cluster.Stop(index))
		load.waitForProgress()
		waitUntil(t, "the status shows that every shard lacks a voter", func() bool {
			return cluster.getStatus().DegradedShardCount == 4
		})
		require.NoError(t, cluster.Restart(harness.NewContext(t), index))
		cluster.mustRun("cluster", "status", "--wait")
	}
	load.stop()
}

func TestConfirmDiskEndsWaitForLostVoter(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{})
	seats := cluster.loadSeats(100)
	for index := range cluster.Endpoints() {
		require.NoError(t, cluster.Kill(index))
		require.NoError(t, cluster.RemoveRollbackDetector(index))
	}
	remainingIndexes := []int{0, 1}
	for _, index := range remainingIndexes {
		require.NoError(t, cluster.Restart(harness.NewContext(t), index))
	}
	cluster.run("cluster", "status", "--check").RequireFailure(t, exitUnavailable, "no leader")
	require.Contains(t, cluster.runOnNode(0, "node", "status").RequireSuccess(t), "confirm-disk")

	cluster.runOnNode(0, "node", "confirm-disk").RequireFailure(t, exitUsage, "--accept-data-loss")
	for _, index := range remainingIndexes {
		cluster.runOnNode(index, "node", "confirm-disk", "--accept-data-loss").RequireSuccess(t)
	}
	require.NoError(t, cluster.WaitUntilServing(harness.NewContext(t)))
	cluster.requireSeats(seats)
}
