package admin

import (
	"bytes"
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/cluster/placement"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/reshard"
)

// MergeShards implements pb.AdminServer.
func (s *Service) MergeShards(ctx context.Context, request *pb.MergeShardsRequest) (*pb.MergeShardsResponse, error) {
	left, right, err := s.getMergeParents(ctx, request)
	if err != nil {
		return nil, err
	}
	cluster, err := s.GetCluster(ctx, &pb.GetClusterRequest{})
	if err != nil {
		return nil, err
	}
	if err := s.checkMerge(cluster, left, right); err != nil {
		return nil, err
	}
	moved, target := right, left
	if placement.IsSmaller(left.Load, right.Load) {
		moved, target = left, right
	}
	from, to := placement.ChooseColocatingMove(moved.Route.Shard, target.Route.Shard, func(id ids.NodeID) *pb.Node {
		found, _ := cluster.FindNode(id) // newMoveCommand reports an unknown node.
		return found.GetNode()
	})
	switch {
	case reshard.IsRunning(left.Split) && left.Split.HasRightParent(right.Route.Shard.ShardID()):
		return &pb.MergeShardsResponse{Merge: left.Split}, nil
	case left.Moving:
		return &pb.MergeShardsResponse{MovingShard: left}, nil
	case right.Moving:
		return &pb.MergeShardsResponse{MovingShard: right}, nil
	case len(left.Route.Shard.Replicas) != len(right.Route.Shard.Replicas): // checkMerge has found them set to the same number.
		return nil, status.Errorf(codes.Unavailable, "shard %d has %d replicas, but shard %d has %d, until automation has changed that",
			left.Route.Shard.Id, len(left.Route.Shard.Replicas), right.Route.Shard.Id, len(right.Route.Shard.Replicas))
	// The shard's leader knows that before the directory does, and would cancel the move at once.
	case slices.ContainsFunc(target.Replicas, func(member *pb.ReplicaStatus) bool { return ids.NodeID(member.NodeId) == to && member.Disconnected }):
		return nil, status.Errorf(codes.FailedPrecondition, "shard %d must first move to node %d, which is not live", moved.Route.Shard.Id, to)
	case to != 0:
		command, err := newMoveCommand(cluster, moved.Route.Shard,
			&pb.MoveShardRequest{ShardId: moved.Route.Shard.Id, FromNodeId: uint64(from), ToNodeId: uint64(to)})
		if err != nil {
			return nil, err
		}
		s.node.Load().Directory().PinShard(target.Route.Shard.ShardID())
		moving, err := s.relocate(ctx, command)
		return &pb.MergeShardsResponse{MovingShard: moving}, markRefusalTransient(err)
	}
	result, err := s.execute(ctx, &peerpb.Command{
		ShardId: left.Route.Shard.Id, Action: &peerpb.Command_Merge{Merge: &peerpb.Merge{RightShardId: right.Route.Shard.Id}},
	})
	if err != nil {
		return nil, markRefusalTransient(err)
	}
	s.splits.put(result.Split.Split)
	return &pb.MergeShardsResponse{Merge: result.Split.Split}, nil
}

// markRefusalTransient maps a leader's refusal of a step that the parents' statuses allowed. Its cause
// is a concurrent split or change of members, which a status shows only once it has applied.
func markRefusalTransient(err error) error {
	if status.Code(err) == codes.FailedPrecondition {
		return status.Error(codes.Unavailable, status.Convert(err).Message())
	}
	return err
}

func (s *Service) getMergeParents(ctx context.Context, request *pb.MergeShardsRequest) (left, right *pb.ShardStatus, err error) {
	if right, err = s.getStatus(ctx, ids.ShardID(request.ShardId)); err != nil {
		return nil, nil, err
	}
	leftID, start := ids.ShardID(request.PreviousShardId), right.Route.Shard.Start
	if leftID == 0 && len(start) == 0 {
		return nil, nil, status.Errorf(codes.FailedPrecondition, "no shard precedes shard %d", request.ShardId)
	} else if leftID == 0 {
		for _, route := range s.node.Load().Routes().List(keys.Range{End: start}) {
			leftID = route.Shard.ShardID()
		}
	}
	left, err = s.getStatus(ctx, leftID)
	if request.PreviousShardId == 0 && (status.Code(err) == codes.NotFound || err == nil && !bytes.Equal(left.Route.Shard.End, start)) {
		err = status.Errorf(codes.Unavailable, "the node has yet to learn which shard precedes shard %d", request.ShardId)
	}
	return left, right, err
}

// checkMerge returns why no move would let the shards merge.
func (s *Service) checkMerge(cluster *pb.GetClusterResponse, left, right *pb.ShardStatus) error {
	for _, parent := range []*pb.ShardStatus{left, right} {
		if parent.UnavailableReason != "" {
			return status.Errorf(codes.Unavailable, "shard %d: %s", parent.Route.Shard.Id, parent.UnavailableReason)
		}
	}
	if err := reshard.CheckMergeable(left.Route.Shard, right.Route.Shard); err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	if leftCount, rightCount := cluster.Replication.GetReplicaCount(left.Route.Shard), cluster.Replication.GetReplicaCount(right.Route.Shard); leftCount != rightCount {
		return status.Errorf(codes.FailedPrecondition, "shard %d is set to %d replicas, but shard %d to %d",
			left.Route.Shard.Id, leftCount, right.Route.Shard.Id, rightCount)
	}
	return s.node.Load().CheckMerge(left.Load.GetDiskBytes() + right.Load.GetDiskBytes())
}

// KeepBoundaries implements pb.AdminServer.
func (s *Service) KeepBoundaries(ctx context.Context, request *pb.KeepBoundariesRequest) (*pb.KeepBoundariesResponse, error) {
	span := keys.Range{Start: request.Start, End: request.End}.IncludeEnd()
	if span.IsEmpty() {
		return nil, status.Errorf(codes.InvalidArgument, "end %.100q precedes start %.100q", request.End, request.Start)
	}
	shards, err := s.listRange(ctx, span)
	if err != nil {
		return nil, err
	}
	for _, shard := range shards {
		// The status of an unavailable shard does not say how its boundary was made.
		if !span.Contains(shard.Route.Shard.Start) || !shard.StartIsAutomatic && shard.UnavailableReason == "" ||
			!s.node.Load().GetClusterVersion().Allows(ids.FeatureMerge) {
			continue
		}
		_, err := s.execute(ctx, &peerpb.Command{ShardId: shard.Route.Shard.Id, Action: &peerpb.Command_KeepStart{KeepStart: true}})
		if status.Code(err) == codes.NotFound { // The caller must look again.
			return nil, status.Error(codes.Unavailable, status.Convert(err).Message())
		} else if err != nil {
			return nil, err
		}
	}
	return &pb.KeepBoundariesResponse{}, nil
}
