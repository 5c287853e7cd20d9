package admin

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/placement"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// Scatter implements pb.AdminServer.
func (s *Service) Scatter(ctx context.Context, request *pb.ScatterRequest) (*pb.ScatterResponse, error) {
	return awaitNode(ctx, s, func(n *node.Node, done func(*pb.ScatterResponse, error)) { n.Directory().Scatter(request, done) })
}

// MoveShard implements pb.AdminServer.
func (s *Service) MoveShard(ctx context.Context, request *pb.MoveShardRequest) (*pb.ShardStatus, error) {
	if request.Cancel && request.FromNodeId|request.ToNodeId != 0 {
		return nil, status.Error(codes.InvalidArgument, "cancel excludes from_node_id and to_node_id")
	} else if request.Cancel {
		return s.relocate(ctx, placement.Action{Kind: placement.CancelMove, Shard: ids.ShardID(request.ShardId)}.Command())
	}
	if request.FromNodeId == 0 || request.ToNodeId == 0 || request.FromNodeId == request.ToNodeId {
		return nil, status.Errorf(codes.InvalidArgument, "a move needs two different nodes, but is from %d to %d",
			request.FromNodeId, request.ToNodeId)
	}
	cluster, err := s.GetCluster(ctx, &pb.GetClusterRequest{})
	if err != nil {
		return nil, err
	}
	var shard *pb.Shard
	if !request.AllowSharedFailureDomain {
		current, err := s.getStatus(ctx, ids.ShardID(request.ShardId))
		if err != nil {
			return nil, err
		}
		shard = current.GetRoute().GetShard()
	}
	command, err := newMoveCommand(cluster, shard, request)
	if err != nil {
		return nil, err
	}
	return s.relocate(ctx, command)
}

// newMoveCommand refuses an unfit target. Unless shard is nil, it checks its failure domains, and ties the move to its generation.
func newMoveCommand(cluster *pb.GetClusterResponse, shard *pb.Shard, request *pb.MoveShardRequest) (*peerpb.Command, error) {
	target, err := cluster.FindNode(ids.NodeID(request.ToNodeId))
	switch {
	case err != nil:
		return nil, err
	case target.Node.State != pb.Node_STATE_ACTIVE:
		return nil, status.Errorf(codes.FailedPrecondition, "node %d is draining or removed and takes no replica",
			request.ToNodeId)
	case !target.Live && !target.LivenessUnknown:
		return nil, status.Errorf(codes.FailedPrecondition, "node %d is not live", request.ToNodeId)
	}
	if err := checkFailureDomains(cluster, shard, request.FromNodeId, target.Node); err != nil {
		return nil, err
	}
	move := &peerpb.Move{FromNodeId: request.FromNodeId, ToNodeId: request.ToNodeId, Generation: shard.GetGeneration()}
	return &peerpb.Command{ShardId: request.ShardId, Action: &peerpb.Command_Move{Move: move}}, nil
}

// checkFailureDomains refuses a move after which more voters of shard share a machine or a zone.
func checkFailureDomains(cluster *pb.GetClusterResponse, shard *pb.Shard, sourceID uint64, target *pb.Node) error {
	var source *pb.Node
	var remaining []*pb.Node
	for _, replica := range shard.GetReplicas() {
		switch member, err := cluster.FindNode(replica.NodeID()); {
		case err != nil:
			return err
		case replica.NodeId == sourceID:
			source = member.Node
		case replica.NodeId != target.Id:
			remaining = append(remaining, member.Node)
		}
	}
	if source == nil {
		return nil // The shard's leader names the cause.
	}
	if err := placement.CheckFailureDomains(remaining, source, target); err != nil {
		return status.Errorf(codes.FailedPrecondition,
			"shard %d: %v; choose another node, or pass --allow-shared-failure-domain", shard.Id, err)
	}
	return nil
}

// TransferLeader implements pb.AdminServer.
func (s *Service) TransferLeader(ctx context.Context, request *pb.TransferLeaderRequest) (*pb.ShardStatus, error) {
	return s.relocate(ctx, &peerpb.Command{
		ShardId: request.ShardId, Action: &peerpb.Command_TransferLeaderNodeId{TransferLeaderNodeId: request.NodeId},
	})
}

// relocate runs an operator's placement decision, keeps automatic placement
// from undoing it, and returns the shard's new status.
func (s *Service) relocate(ctx context.Context, command *peerpb.Command) (*pb.ShardStatus, error) {
	started, err := s.GetStartedNode()
	if err != nil {
		return nil, err
	}
	shardID := ids.ShardID(command.ShardId)
	_, err = s.execute(ctx, command)
	// A refusal changes nothing. After any other error the command may have taken effect.
	if code := status.Code(err); code != codes.FailedPrecondition && code != codes.InvalidArgument && code != codes.NotFound {
		started.Directory().PinShard(shardID)
	}
	if err != nil {
		return nil, err
	}
	return s.getStatus(ctx, shardID)
}
