// Package admin implements the Admin gRPC service.
//
// The service keeps no state that matters. Each shard's leader is the authority
// on that shard and is asked afresh; the directory is the authority on nodes and
// remembers splits whose parent is gone. Whatever a leader can answer is
// therefore answered while the system shard is down. A listing that would contact
// many nodes reads the leaders' reports from the directory instead.
package admin

import (
	"context"
	"log/slog"
	"os"
	"sync/atomic"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/buildinfo"
	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/shardrecovery/recoverypb"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/platform/cputime"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// Options configures a Service.
type Options struct {
	// Self holds the node's address and labels.
	Self        *pb.Node
	HTTPAddress string
	Logger      *slog.Logger
	// Dial returns a gRPC channel to another node.
	Dial func(address string) (*grpc.ClientConn, error)
	// InitCluster serves the method of that name.
	InitCluster func(context.Context, *pb.InitClusterRequest) (*pb.InitClusterResponse, error)
}

// Service implements pb.AdminServer. Before Start it serves only InitCluster and GetNode.
type Service struct {
	pb.UnimplementedAdminServer
	recoverypb.UnimplementedRecoveryServer
	options Options
	node    atomic.Pointer[node.Node]
	splits  splitCache

	pieceYielder env.Yielder
	pieceReaders *semaphore.Weighted
}

// New returns a Service for a node that has not started.
func New(options Options) *Service {
	return &Service{options: options, pieceReaders: semaphore.NewWeighted(maxPieceReaderCount)}
}

// Start makes the service operate through a started node.
func (s *Service) Start(started *node.Node) {
	s.node.Store(started)
	started.SetDescriber(func() *pb.GetNodeResponse { return s.describeNode(0) })
}

// GetStartedNode returns the node that was passed to Start, or an Unavailable status error.
func (s *Service) GetStartedNode() (*node.Node, error) {
	if started := s.node.Load(); started != nil {
		return started, nil
	}
	return nil, status.Errorf(codes.Unavailable,
		"node %s is starting or belongs to no cluster; run `splitkv cluster init`, or start it with --join",
		s.options.Self.Address)
}

// Await starts an operation that ends in a callback, and waits for that or for ctx.
func Await[T any](ctx context.Context, start func(done func(T, error))) (T, error) {
	type outcome struct {
		value T
		err   error
	}
	outcomes := make(chan outcome, 1)
	start(func(value T, err error) { outcomes <- outcome{value, err} })
	select {
	case outcome := <-outcomes:
		return outcome.value, outcome.err
	case <-ctx.Done():
		var zero T
		return zero, status.FromContextError(ctx.Err()).Err()
	}
}

// awaitNode is Await for an operation of the started node.
func awaitNode[T any](ctx context.Context, s *Service, start func(*node.Node, func(T, error))) (T, error) {
	started, err := s.GetStartedNode()
	if err != nil {
		var zero T
		return zero, err
	}
	return Await(ctx, func(done func(T, error)) { start(started, done) })
}

// execute runs command on its shard's leader.
func (s *Service) execute(ctx context.Context, command *peerpb.Command) (*peerpb.CommandResult, error) {
	started, err := s.GetStartedNode()
	if err != nil {
		return nil, err
	}
	return executeCommand(ctx, started, command)
}

func executeCommand(ctx context.Context, n statusNode, command *peerpb.Command) (*peerpb.CommandResult, error) {
	return Await(ctx, func(done func(*peerpb.CommandResult, error)) {
		n.ExecuteCommand(command, func(result *peerpb.CommandResult) {
			done(result, status.Error(codes.Code(result.Code), result.Message))
		})
	})
}

// InitCluster implements pb.AdminServer.
func (s *Service) InitCluster(ctx context.Context, request *pb.InitClusterRequest) (*pb.InitClusterResponse, error) {
	return s.options.InitCluster(ctx, request)
}

// GetNode implements pb.AdminServer.
func (s *Service) GetNode(ctx context.Context, request *pb.GetNodeRequest) (*pb.GetNodeResponse, error) {
	if request.NodeId == 0 {
		return s.describeNode(request.VerificationId), nil
	}
	if request.VerificationId != 0 {
		return nil, status.Error(codes.InvalidArgument, "node_id and verification_id exclude each other")
	}
	return awaitNode(ctx, s, func(n *node.Node, done func(*pb.GetNodeResponse, error)) {
		if _, self := n.Identity(); uint64(self) == request.NodeId {
			done(s.describeNode(0), nil)
			return
		}
		n.QueryNode(ids.NodeID(request.NodeId), func(response *pb.GetNodeResponse) {
			if response == nil {
				done(nil, status.Errorf(codes.Unavailable, "node %d did not describe itself", request.NodeId))
				return
			}
			done(response, nil)
		})
	})
}

func (s *Service) describeNode(verificationID uint64) *pb.GetNodeResponse {
	response := &pb.GetNodeResponse{
		Node:        s.options.Self.CloneVT(),
		Version:     buildinfo.GetVersion(),
		ProcessId:   int64(os.Getpid()),
		HttpAddress: s.options.HTTPAddress,
		CpuSeconds:  cputime.Read().Seconds(),
	}
	// Without /proc, these figures stay zero.
	if process, err := procfs.Self(); err == nil {
		if memory, err := process.NewStatus(); err == nil {
			response.RssBytes, response.PeakRssBytes = memory.VmRSS, memory.VmHWM
		}
		if network, err := process.Snmp(); err == nil && network.OutSegs != nil {
			response.HostSentSegmentCount = uint64(*network.OutSegs)
		}
	}
	started := s.node.Load()
	if started == nil {
		return response
	}
	clusterID, nodeID := started.Identity()
	response.ClusterId, response.Node.Id = clusterID, uint64(nodeID)
	response.Load, response.UnavailableReplicas = started.GetLoad(), started.ListUnavailable()
	response.CutOff, response.Archive = started.Directory().HasLostLeader(), started.GetArchiveStatus()
	stats := started.Stats()
	counters, tableIndex := stats.Counters, stats.Storage.TableIndex
	response.TableIndex = &pb.TableIndexStatus{
		LimitBytes: uint64(tableIndex.MaxBytes), RequiredBytes: uint64(tableIndex.RequiredBytes), MemoryShort: tableIndex.IsShort,
	}
	response.Scrub = &pb.ScrubStatus{
		PassCount: uint64(stats.Scrub.PassCount), AgeSeconds: stats.Scrub.Age.Seconds(), ReadBytes: uint64(stats.Scrub.ReadBytes),
		DamagedFileCount: uint64(stats.Scrub.DamagedFileCount), LogDamaged: stats.IsLogDamaged,
	}
	response.PeakBufferMemoryBytes = uint64(counters.PeakBufferMemoryBytes.Load())
	response.PeakBufferDiskBytes = uint64(counters.PeakBufferDiskBytes.Load())
	if verificationID != 0 {
		response.Verification = started.GetVerification(verificationID)
	}
	return response
}

// SetNodeState implements pb.AdminServer.
func (s *Service) SetNodeState(ctx context.Context, request *pb.SetNodeStateRequest) (*pb.SetNodeStateResponse, error) {
	return awaitNode(ctx, s, func(n *node.Node, done func(*pb.SetNodeStateResponse, error)) {
		n.Directory().SetNodeState(request, done)
	})
}

// SetAutomation implements pb.AdminServer.
func (s *Service) SetAutomation(ctx context.Context, request *pb.SetAutomationRequest) (*pb.SetAutomationResponse, error) {
	return awaitNode(ctx, s, func(n *node.Node, done func(*pb.SetAutomationResponse, error)) {
		n.Directory().SetAutomation(request, done)
	})
}

// SetReplicas implements pb.AdminServer.
func (s *Service) SetReplicas(ctx context.Context, request *pb.SetReplicasRequest) (*pb.SetReplicasResponse, error) {
	return awaitNode(ctx, s, func(n *node.Node, done func(*pb.SetReplicasResponse, error)) {
		n.Directory().SetReplicas(request, done)
	})
}

// ConfirmDisk implements pb.AdminServer.
func (s *Service) ConfirmDisk(context.Context, *pb.ConfirmDiskRequest) (*pb.ConfirmDiskResponse, error) {
	started, err := s.GetStartedNode()
	if err != nil {
		return nil, err
	}
	return &pb.ConfirmDiskResponse{ReplicaCount: uint32(started.ConfirmDisk())}, nil
}
