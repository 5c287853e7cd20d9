package directory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

func TestRemovalCountsReplicasThatNoDescriptorLists(t *testing.T) {
	c := newTestCluster(t, clusterOptions{nodeCount: 3, shardCount: 1})
	id := c.addNode().getID()
	c.scheduler.RunFor(liveTimeout)
	l := c.getSystemLeader().service.leader
	now, m := l.service.getElapsed(), l.registry.find(id)
	require.Zero(t, l.setNodeState(&pb.SetNodeStateRequest{NodeId: uint64(id), State: pb.Node_STATE_DRAINING}, now).Code)
	for _, m.load = range []*pb.NodeLoad{{ReplicaCount: 1}, {DamagedReplicaCount: 1}} {
		require.EqualValues(t, 1, l.describeNodes(now)[id-1].Load.ReplicaCount)
		require.EqualValues(t, codes.FailedPrecondition, l.setNodeState(&pb.SetNodeStateRequest{NodeId: uint64(id), State: pb.Node_STATE_REMOVED}, now).Code)
	}
	m.load = &pb.NodeLoad{ReplicaCount: 1, FrozenReplicaCount: 1}
	require.Zero(t, l.setNodeState(&pb.SetNodeStateRequest{NodeId: uint64(id), State: pb.Node_STATE_REMOVED}, now).Code)
}

func TestRemovalOfNodeWithUnarchivedLogsNeedsConfirmation(t *testing.T) {
	c := newTestCluster(t, clusterOptions{nodeCount: 3, shardCount: 1})
	id := c.addNode().getID()
	c.scheduler.RunFor(liveTimeout)
	l := c.getSystemLeader().service.leader
	now, request := l.service.getElapsed(), &pb.SetNodeStateRequest{NodeId: uint64(id), State: pb.Node_STATE_REMOVED}
	l.registry.find(id).load = &pb.NodeLoad{UnarchivedLogCount: 1}
	require.EqualValues(t, codes.FailedPrecondition, l.setNodeState(request, now).Code)
	request.LogsArchived = true
	require.Zero(t, l.setNodeState(request, now).Code)
}

func TestSplitThatNeverBeganEndsWithTheNextOne(t *testing.T) {
	c := newTestCluster(t, clusterOptions{nodeCount: 3, shardCount: 1})
	c.scheduler.RunFor(liveTimeout)
	parent := c.shards.get(ids.SystemShard + 1)
	allocated, err := c.allocateSplit(parent.leader, parent, false)
	require.NoError(t, err)
	getSplit := func() *pb.Split {
		split, err := await(c, func(done func(*pb.Split, error)) { c.nodes[0].service.GetSplit(ids.SplitID(allocated.Id), done) })
		require.NoError(t, err)
		return split
	}
	require.Equal(t, pb.Split_STATE_UNSPECIFIED, getSplit().State)
	require.EqualValues(t, parent.term, getSplit().AllocationTerm)
	c.beginSplit(parent, false)
	c.scheduler.RunFor(liveTimeout)
	require.Equal(t, pb.Split_STATE_ABORTED, getSplit().State)
}

// A new leader waits liveTimeout for the report of a stopped node before it changes a node's state.
func TestNodeStateChangesThroughElectionBesideStoppedNode(t *testing.T) {
	for delay := time.Duration(0); delay <= liveTimeout; delay += tickInterval {
		c := newTestCluster(t, clusterOptions{nodeCount: 5, shardCount: 1})
		c.scheduler.RunFor(liveTimeout)
		stopped := c.getSystemLeader()
		c.kill(stopped)
		c.scheduler.RunFor(delay)
		require.NoError(t, c.setNodeState(stopped, pb.Node_STATE_DRAINING), "%v after the leader stopped", delay)
	}
}
