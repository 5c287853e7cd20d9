package cli

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/shard/recovery"
	"github.com/finchline/splitkv/internal/tools/backup"
)

func newShardOnNodes(nodeIDs ...uint64) *pb.ShardStatus {
	shard := &pb.Shard{Id: 2}
	for _, id := range nodeIDs {
		shard.Replicas = append(shard.Replicas, &pb.Replica{ReplicaId: id, NodeId: id, Role: pb.Replica_ROLE_VOTER})
	}
	return &pb.ShardStatus{Route: &pb.Route{Shard: shard}}
}

func TestStatusNamesOldNodeThatLeadsSystemShard(t *testing.T) {
	cluster := &pb.GetClusterResponse{Nodes: []*pb.NodeStatus{
		{Node: &pb.Node{Id: 1, MaxClusterVersion: 4}}, {Node: &pb.Node{Id: 2, MaxClusterVersion: 3}},
	}}
	require.Equal(t, "node 2 last ran a release that lacks version 4", describeBlockedUpgrade(cluster))
	cluster.Nodes[1].Node.State = pb.Node_STATE_REMOVED
	require.Empty(t, describeBlockedUpgrade(cluster))
}

func TestDrainOfDeadNodeSaysWhyItWaits(t *testing.T) {
	cluster := &pb.GetClusterResponse{SystemLeaderNodeId: 1}
	for id := uint64(1); id <= 4; id++ {
		cluster.Nodes = append(cluster.Nodes, &pb.NodeStatus{Node: &pb.Node{Id: id, State: pb.Node_STATE_ACTIVE}, Live: id < 3})
	}
	shards := []*pb.ShardStatus{newShardOnNodes(1, 2, 3)}
	require.Contains(t, describeDrainWait(cluster, cluster.Nodes[2], shards), "no live, active and reachable node")
	require.Contains(t, describeDrainWait(cluster, cluster.Nodes[2], shards), "node 4 is not live")
	require.Empty(t, describeDrainWait(cluster, cluster.Nodes[3], shards))
	require.Contains(t, describeDrainWait(cluster, &pb.NodeStatus{Node: cluster.Nodes[3].Node, Live: true, Load: &pb.NodeLoad{UnarchivedLogCount: 1}}, shards),
		"logs that the archive still lacks: 1")
	shards[0].UnavailableReason = "no leader answered"
	require.Contains(t, describeDrainWait(cluster, cluster.Nodes[3], shards), "is unknown")
}

// singleShardAdmin lists one shard for any range.
type singleShardAdmin struct {
	pb.AdminClient
	shard *pb.ShardStatus
}

func (a singleShardAdmin) ListShards(context.Context, *pb.ListShardsRequest, ...grpc.CallOption) (*pb.ListShardsResponse, error) {
	return &pb.ListShardsResponse{Shards: []*pb.ShardStatus{a.shard}}, nil
}

func TestConfirmDiskIsAdvisedOnlyForUnservedKeys(t *testing.T) {
	replica, guard := newShardOnNodes(1, 2, 3), recovery.Guard{Self: 1, Node: 1}
	guard.Begin(1, replica.Route.Shard)
	guard.Evaluate(recovery.View{Shard: replica.Route.Shard})
	replica.UnavailableReason = guard.GetReason()

	removeNeedlessAdvice(t.Context(), singleShardAdmin{shard: &pb.ShardStatus{UnavailableReason: "no leader"}}, []*pb.ShardStatus{replica})
	require.Contains(t, replica.UnavailableReason, "confirm-disk")
	removeNeedlessAdvice(t.Context(), singleShardAdmin{shard: &pb.ShardStatus{}}, []*pb.ShardStatus{replica})
	require.NotContains(t, replica.UnavailableReason, "confirm-disk")
	require.Contains(t, replica.UnavailableReason, "nodes [2 3] have not answered")
}

func TestDrainEndsOnceLeadersHaveArchivedALaterTime(t *testing.T) {
	var wait archiveWait
	isDoneAt := func(seconds int64, awaitsEntries bool) bool {
		wait.observeStatus(&backup.ArchiveStatus{RestorableThrough: new(time.Unix(seconds, 0)), LagSeconds: new(3.0), AwaitsEntries: awaitsEntries}, 1)
		return wait.isDone
	}
	wait.observeStatus(&backup.ArchiveStatus{}, 1)
	require.False(t, wait.isDone)
	require.False(t, isDoneAt(100, false))
	require.False(t, isDoneAt(102, false))
	require.False(t, isDoneAt(104, true))
	require.True(t, isDoneAt(104, false))
}

func TestDrainWaitsForNodeThatMayFillGap(t *testing.T) {
	status := &backup.ArchiveStatus{
		RestorableThrough: new(time.Unix(100, 0)), Gaps: []*pb.ArchivePosition_Span{{ShardId: 2, AfterIndex: 10, ThroughIndex: 20}},
		RetainedSpans: map[uint64][]*pb.ArchivePosition_Span{
			1: {{ShardId: 2, AfterIndex: 19, ThroughIndex: 30}},
			2: {{ShardId: 2, AfterIndex: 20, ThroughIndex: 30}, {ShardId: 3, ThroughIndex: 30}},
		},
	}
	for nodeID, expected := range map[uint64]bool{1: false, 2: true, 3: false} {
		wait := archiveWait{start: time.Unix(90, 0)}
		wait.observeStatus(status, nodeID)
		require.Equal(t, expected, wait.isDone, "node %d", nodeID)
	}
}
