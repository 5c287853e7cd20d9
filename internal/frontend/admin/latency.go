package admin

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/flow/latency"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

const maxParallelNodeCalls = 128

// ListSlowRequests implements pb.AdminServer.
func (s *Service) ListSlowRequests(ctx context.Context, request *pb.ListSlowRequestsRequest) (*pb.ListSlowRequestsResponse, error) {
	if names := latency.ListOperationNames(); request.Operation != "" && !slices.Contains(names, request.Operation) {
		return nil, status.Errorf(codes.InvalidArgument, "operation is %.100q; expected one of %v", request.Operation, names)
	}
	total := &pb.ListSlowRequestsResponse{}
	var err error
	total.MissingNodeIds, err = queryNodes(ctx, s, request.NodeId,
		func(local *node.Node) *pb.ListSlowRequestsResponse {
			return &pb.ListSlowRequestsResponse{Requests: local.ListSlowRequests(request)}
		},
		func(ctx context.Context, remote pb.AdminClient, nodeID uint64) (*pb.ListSlowRequestsResponse, error) {
			query := request.CloneVT()
			query.NodeId = nodeID
			return remote.ListSlowRequests(ctx, query)
		},
		func(part *pb.ListSlowRequestsResponse) {
			total.Requests = latency.SelectSlowest(append(total.Requests, part.Requests...), request.Limit)
		})
	return total, err
}

// GetLatencyHistory implements pb.AdminServer.
func (s *Service) GetLatencyHistory(ctx context.Context, request *pb.GetLatencyHistoryRequest) (*pb.GetLatencyHistoryResponse, error) {
	total := &pb.GetLatencyHistoryResponse{}
	var err error
	total.MissingNodeIds, err = queryNodes(ctx, s, request.NodeId,
		func(local *node.Node) *pb.GetLatencyHistoryResponse {
			return local.GetLatencyHistory(keys.Range{Start: request.Start, End: request.End})
		},
		func(ctx context.Context, remote pb.AdminClient, nodeID uint64) (*pb.GetLatencyHistoryResponse, error) {
			return remote.GetLatencyHistory(ctx, &pb.GetLatencyHistoryRequest{NodeId: nodeID, Start: request.Start, End: request.End})
		},
		func(part *pb.GetLatencyHistoryResponse) { latency.AddHistory(total, part) })
	return total, err
}

// queryNodes passes addPart, one at a time, the answer of the node selectedID, or of each node if that is zero. It returns the nodes without one.
func queryNodes[T any](
	ctx context.Context, s *Service, selectedID uint64,
	readLocal func(*node.Node) T, readRemote func(context.Context, pb.AdminClient, uint64) (T, error), addPart func(T),
) (missingIDs []uint64, _ error) {
	started, err := s.GetStartedNode()
	if err != nil {
		return nil, err
	}
	_, selfID := started.Identity()
	nodeIDs := []uint64{selectedID}
	if selectedID == 0 {
		nodeIDs[0] = uint64(selfID)
		for _, member := range started.Directory().ListRegisteredNodes() {
			if member.Id != uint64(selfID) && member.State != pb.Node_STATE_REMOVED {
				nodeIDs = append(nodeIDs, member.Id)
			}
		}
	}
	var mutex sync.Mutex
	var queries errgroup.Group
	queries.SetLimit(maxParallelNodeCalls)
	for _, nodeID := range nodeIDs {
		if nodeID == uint64(selfID) { // It is the first, so no query runs yet.
			addPart(readLocal(started))
			continue
		}
		queries.Go(func() error {
			part, err := callNode(ctx, s, ids.NodeID(nodeID), func(ctx context.Context, remote pb.AdminClient) (T, error) { return readRemote(ctx, remote, nodeID) })
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				missingIDs = append(missingIDs, nodeID)
			} else {
				addPart(part)
			}
			return nil
		})
	}
	_ = queries.Wait() // No query returns an error.
	slices.Sort(missingIDs)
	return missingIDs, nil
}

// callNode runs call on the Admin service of another node, for at most nodeCallTimeout.
func callNode[T any](ctx context.Context, s *Service, nodeID ids.NodeID, call func(context.Context, pb.AdminClient) (T, error)) (result T, _ error) {
	started := s.node.Load()
	channel, err := s.options.Dial(started.Directory().GetAddress(nodeID))
	if err != nil {
		return result, err
	}
	defer channel.Close()
	ctx, cancel := context.WithTimeout(ctx, nodeCallTimeout)
	defer cancel()
	clusterID, _ := started.Identity()
	return call(rpc.WithExpectedIdentity(ctx, rpc.Identity{ClusterID: clusterID, NodeID: nodeID}), pb.NewAdminClient(channel))
}
