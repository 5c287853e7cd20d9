package operations_test

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

func TestMergeUndoesPrepareUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{NodeCount: 5, SplitKeys: [][]byte{[]byte("b"), []byte("c")}})
	seats := cluster.loadSeats(2000)
	load := cluster.startLoad()
	cluster.mustRun("shard", "prepare", "--prefix", "seat/e42/", "--parts", "5")
	require.Len(t, cluster.listBoundaries(), 9)
	cluster.mustRun("shard", "merge", "--prefix", "seat/e42/")
	require.Equal(t, []string{"", "b", "c"}, cluster.listBoundaries())
	cluster.mustRun("shard", "merge", "--prefix", "seat/e42/")

	last := formatID(cluster.listShards()[2].Route.Shard.ShardID())
	cluster.run("shard", "merge", firstShard, last).RequireFailure(t, exitConflict, "does not follow it")
	cluster.run("shard", "merge", firstShard, firstShard).RequireFailure(t, exitConflict, "does not follow it")
	cluster.run("shard", "merge", "1", "3").RequireFailure(t, exitConflict, "system shard")
	cluster.run("shard", "merge", firstShard, "999").RequireFailure(t, exitNotFound, "999")
	cluster.run("shard", "merge", firstShard).RequireFailure(t, exitUsage, "two shard IDs")
	cluster.run("shard", "merge", "--prefix", "").RequireFailure(t, exitUsage, "two shard IDs")
	require.Regexp(t, `Merge \d+ of shards 2 and 3 completed in .*: shard \d+\n`, cluster.mustRun("shard", "merge", "3", firstShard))
	require.Equal(t, []string{"", "c"}, cluster.listBoundaries())
	load.stop()
	cluster.requireSeats(seats)
	load.requireCounters()
	waitUntil(t, "the directory has the merge", func() bool {
		events := decode(t, &pb.ListEventsResponse{}, cluster.run("cluster", "events", "-o", "json")).Events
		return slices.ContainsFunc(events, func(event *pb.Event) bool { return event.Action == "merge with shard 3" })
	})
	require.Regexp(t, `completed +2,3 +\d+ +"b"`, cluster.mustRun("split", "list"))

	cluster.mustRun("cluster", "set-replicas", "5", "--prefix", "seat/")
	cluster.run("shard", "merge", "--start", "c").RequireFailure(t, exitConflict, "replicas, but shard")
}

// Each round of merges removes boundaries from which the backup's workers have started.
func TestBackupsOfEitherKindPassThroughMerges(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{})
	cluster.loadSeats(2000)
	cluster.mustRun("shard", "prepare", "--prefix", "seat/e42/", "--parts", "16")
	merged := make(chan harness.Result, 1)
	go func() { merged <- cluster.run("shard", "merge", "--prefix", "seat/e42/") }()
	for count := 0; count < 2 || len(merged) == 0; count++ {
		directory := filepath.Join(t.TempDir(), "backup")
		cluster.mustRun(append([]string{"backup", directory}, [][]string{{"--per-shard"}, nil}[count%2]...)...)
		require.Contains(t, harness.Run(t, "restore", directory, "--verify-only").RequireSuccess(t), "verified 2,000 records")
	}
	(<-merged).RequireSuccess(t)

	stream, err := cluster.Admin().ReadShard(harness.NewContext(t), &pb.ReadShardRequest{End: []byte("seat/e42/sec001#a")})
	require.NoError(t, err)
	_, err = stream.Recv()
	require.ErrorContains(t, err, "expected a partition boundary")
}

// Placement changes one shard after another, so neighbors have different numbers of replicas for a while.
func TestMergeWaitsForChangeOfReplicaCount(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{NodeCount: 5, SplitKeys: [][]byte{[]byte("m")}})
	seats, load := cluster.loadSeats(2000), cluster.startLoad()
	waitForReplicaCounts := func(expected ...int) {
		waitUntil(t, fmt.Sprint("the shards have ", expected, " replicas"), func() bool {
			return slices.EqualFunc(cluster.listShards(), expected, func(shard *pb.ShardStatus, count int) bool {
				return !shard.Moving && len(shard.Replicas) == count
			})
		})
	}
	cluster.mustRun("cluster", "set-replicas", "5", "--prefix", "seat/")
	waitForReplicaCounts(3, 5)
	cluster.mustRun("cluster", "freeze")
	cluster.mustRun("cluster", "set-replicas", "5")
	_, err := cluster.Admin().MergeShards(harness.NewContext(t), &pb.MergeShardsRequest{ShardId: cluster.listShards()[1].Route.Shard.Id})
	require.Equal(t, codes.Unavailable, status.Code(err), err)
	cluster.mustRun("cluster", "unfreeze")
	cluster.mustRun("shard", "merge", "--start", "m")
	waitForReplicaCounts(5)

	cluster.mustRun("shard", "prepare", "--prefix", "seat/e42/", "--parts", "6")
	cluster.mustRun("cluster", "set-replicas", "3")
	cluster.mustRun("cluster", "set-replicas", "3", "--prefix", "seat/")
	cluster.mustRun("shard", "merge", "--prefix", "seat/e42/")
	waitForReplicaCounts(3)
	load.stop()
	cluster.requireSeats(seats)
}

// A leader knows a change of members as soon as it proposes it, but its status shows only an applied one.
func TestMergeWaitsForProposedChangeOfMembers(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{NodeCount: 3, SplitKeys: [][]byte{[]byte("m")}})
	cluster.mustRun("cluster", "freeze")
	rightID := cluster.listShards()[1].Route.Shard.ShardID()
	for index := range 2 {
		added, err := cluster.AddNode(harness.NewContext(t))
		require.NoError(t, err)
		waitUntil(t, "the new node is live", func() bool {
			node, _ := cluster.getStatus().FindNode(cluster.NodeID(added))
			return node.GetLive()
		})
		cluster.mustRun("shard", "move", formatID(rightID), "--from", formatID(cluster.NodeID(index+1)), "--to", formatID(cluster.NodeID(added)))
	}
	cluster.mustRun("shard", "transfer-leader", formatID(rightID), "--to", formatID(cluster.NodeID(0)))
	admin, err := cluster.DialNode(0)
	require.NoError(t, err)
	defer admin.Close()

	cluster.pauseAndWait(3, 4)
	moveContext, cancel := context.WithTimeout(harness.NewContext(t), 200*time.Millisecond)
	defer cancel()
	_, err = admin.MoveShard(moveContext, &pb.MoveShardRequest{
		ShardId: uint64(rightID), FromNodeId: uint64(cluster.NodeID(4)), ToNodeId: uint64(cluster.NodeID(2)),
	})
	require.Error(t, err, "the move cannot commit")
	mergeContext, cancel := context.WithTimeout(harness.NewContext(t), 2*time.Second)
	defer cancel()
	_, err = admin.MergeShards(mergeContext, &pb.MergeShardsRequest{ShardId: uint64(rightID)})
	require.Contains(t, []codes.Code{codes.Unavailable, codes.DeadlineExceeded}, status.Code(err), err)
}

func TestMergeBeginsNoMoveTowardANodeThatIsDown(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{NodeCount: 4, SplitKeys: [][]byte{[]byte("m")}})
	cluster.mustRun("cluster", "freeze")
	shards := cluster.listShards()
	left, right := shards[0].Route.Shard, shards[1].Route.Shard
	index := slices.IndexFunc(left.Replicas, func(member *pb.Replica) bool { return right.FindReplicaOnNode(member.NodeID()) == nil })
	require.GreaterOrEqual(t, index, 0, "both shards are on the same nodes")
	require.NoError(t, cluster.Kill(cluster.FindIndex(left.Replicas[index].NodeID())))
	waitUntil(t, "the leader misses the node", func() bool {
		return slices.ContainsFunc(cluster.listShards()[0].Replicas, (*pb.ReplicaStatus).GetDisconnected)
	})
	cluster.run("shard", "merge", formatID(left.ShardID()), formatID(right.ShardID())).RequireFailure(t, exitConflict, "must first move")
	require.Equal(t, right.Generation, cluster.listShards()[1].Route.Shard.Generation)
}
