package admin

import (
	"context"
	"fmt"

	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/placement"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/enumname"
)

// ListEvents implements pb.AdminServer.
func (s *Service) ListEvents(ctx context.Context, request *pb.ListEventsRequest) (*pb.ListEventsResponse, error) {
	return awaitNode(ctx, s, func(n *node.Node, done func(*pb.ListEventsResponse, error)) { n.Directory().ListEvents(request, done) })
}

// RecordCall adds an event for a finished call, if it is one that changes the cluster.
func (s *Service) RecordCall(caller string, request any, callErr error) {
	started, err := s.GetStartedNode()
	event := &pb.Event{Actor: "operator " + caller, Action: describeRequest(request), Outcome: "accepted"}
	if err != nil || event.Action == "" {
		return
	}
	if shardRequest, ok := request.(interface{ GetShardId() uint64 }); ok {
		event.ShardId = shardRequest.GetShardId()
	}
	if _, ok := request.(*pb.ConfirmDiskRequest); ok {
		event.Action += " " + s.options.Self.Address
	}
	if callErr != nil {
		event.Outcome = "failed: " + status.Convert(callErr).Message()
	}
	started.Directory().RecordEvent(event)
}

func describeRequest(request any) string {
	switch request := request.(type) {
	case *pb.SplitShardRequest:
		if !request.DryRun {
			return placement.Action{Kind: placement.SplitShard, PartCount: request.CountChildren()}.Describe()
		}
	case *pb.MergeShardsRequest:
		return "merge with the previous shard"
	case *pb.MoveShardRequest:
		if request.Cancel {
			return placement.Action{Kind: placement.CancelMove}.Describe()
		}
		return placement.Action{Kind: placement.MoveReplica, From: ids.NodeID(request.FromNodeId), To: ids.NodeID(request.ToNodeId)}.Describe()
	case *pb.TransferLeaderRequest:
		return fmt.Sprintf("transfer the leadership to node %d", request.NodeId)
	case *pb.AbortSplitRequest:
		return fmt.Sprintf("abort split %d", request.SplitId)
	case *pb.SetNodeStateRequest:
		return fmt.Sprintf("make node %d %s", request.NodeId, enumname.Format(request.State))
	case *pb.SetAutomationRequest:
		return map[bool]string{true: "freeze automation", false: "unfreeze automation"}[request.Frozen]
	case *pb.SetReplicasRequest:
		return fmt.Sprintf("set %d replicas for prefix %.100q", request.ReplicaCount, request.Prefix)
	case *pb.SetArchiveRequest:
		return map[bool]string{true: "start or change the archive", false: "stop the archive"}[request.Archive.IsRunning()]
	case *pb.RecoverShardsRequest:
		if !request.DryRun {
			return "recover lost shards"
		}
	case *pb.ConfirmDiskRequest:
		return "confirm the disk of the node at"
	}
	return ""
}
