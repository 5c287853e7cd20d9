package backup

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
)

// captureCallTimeout outlasts a node's own limits on Admin.CaptureCluster.
const captureCallTimeout = 15 * time.Minute

// ClusterSource is the Source for a running cluster.
type ClusterSource struct {
	// Admin reaches any node.
	Admin *adminclient.Client
	// addresses maps an ids.NodeID to its address, until a call finds it unreachable.
	addresses sync.Map
}

// GetClusterID implements Source.
func (s *ClusterSource) GetClusterID(ctx context.Context) (string, error) {
	response, err := s.Admin.GetNode(ctx, &pb.GetNodeRequest{})
	return response.GetClusterId(), err
}

// ListRoutes implements Source from a node's cache, which needs no system shard.
func (s *ClusterSource) ListRoutes(ctx context.Context, span keys.Range) ([]*pb.Route, error) {
	response, err := pb.NewKVClient(s.Admin).GetRoutes(ctx, &pb.GetRoutesRequest{Start: span.Start, End: span.End})
	return response.GetRoutes(), err
}

// CaptureCluster implements Source.
func (s *ClusterSource) CaptureCluster(ctx context.Context) (*pb.CaptureClusterResponse, error) {
	// The addresses are read first, so that the pieces need no system shard.
	if _, err := s.refreshAddresses(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, captureCallTimeout)
	defer cancel()
	return s.Admin.CaptureCluster(ctx, &pb.CaptureClusterRequest{})
}

// RetainCapture implements Source.
func (s *ClusterSource) RetainCapture(
	ctx context.Context, nodeID ids.NodeID, request *pb.RetainCaptureRequest,
) (response *pb.RetainCaptureResponse, err error) {
	err = s.callNode(ctx, nodeID, func(node *adminclient.Client) error {
		response, err = node.RetainCapture(ctx, request)
		return err
	})
	return response, err
}

// ReadShard implements Source.
func (s *ClusterSource) ReadShard(
	ctx context.Context, nodeID ids.NodeID, request *pb.ReadShardRequest, visit func(*pb.ReadShardResponse) error,
) error {
	return s.callNode(ctx, nodeID, func(node *adminclient.Client) error {
		return visitStream(ctx, node.ReadShard, request, visit)
	})
}

// ProbeTarget implements Nodes.
func (s *ClusterSource) ProbeTarget(ctx context.Context, nodeID ids.NodeID, request *pb.ProbeTargetRequest) error {
	return s.callNode(ctx, nodeID, func(node *adminclient.Client) error {
		_, err := node.ProbeTarget(ctx, request)
		return err
	})
}

// WritePiece implements Nodes.
func (s *ClusterSource) WritePiece(
	ctx context.Context, nodeID ids.NodeID, request *pb.WritePieceRequest, visit func(*pb.WritePieceResponse) error,
) error {
	return s.callNode(ctx, nodeID, func(node *adminclient.Client) error { return visitStream(ctx, node.WritePiece, request, visit) })
}

func visitStream[Request, Response any](
	ctx context.Context, call func(context.Context, *Request, ...grpc.CallOption) (grpc.ServerStreamingClient[Response], error),
	request *Request, visit func(*Response) error,
) error {
	stream, err := call(ctx, request)
	for err == nil {
		var message *Response
		if message, err = stream.Recv(); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = visit(message)
		}
	}
	return err
}

func (s *ClusterSource) refreshAddresses(ctx context.Context) (*pb.GetClusterResponse, error) {
	cluster, err := s.Admin.GetCluster(ctx, &pb.GetClusterRequest{})
	for _, node := range cluster.GetNodes() {
		s.addresses.Store(ids.NodeID(node.Node.GetId()), node.Node.GetAddress())
	}
	return cluster, err
}

func (s *ClusterSource) callNode(ctx context.Context, nodeID ids.NodeID, call func(*adminclient.Client) error) error {
	address, isKnown := s.addresses.Load(nodeID)
	if !isKnown {
		if _, err := s.refreshAddresses(ctx); err != nil {
			return err
		}
		if address, isKnown = s.addresses.Load(nodeID); !isKnown {
			return status.Errorf(codes.Unavailable, "the address of node %d is unknown", nodeID)
		}
	}
	node, err := s.Admin.DialNode(address.(string), nodeID)
	if err != nil {
		return err
	}
	defer node.Close()
	if err = call(node); adminclient.IsTransient(err) {
		s.addresses.Delete(nodeID)
	}
	return err
}
