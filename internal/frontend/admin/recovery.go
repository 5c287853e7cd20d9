package admin

import (
	"context"
	"fmt"
	"net"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/shardrecovery"
	"github.com/finchline/splitkv/internal/cluster/shardrecovery/recoverypb"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

const (
	// connectTimeout allows for one lost SYN.
	connectTimeout = 1500 * time.Millisecond
	// handshakeTimeout ends before gRPC gives the connection up.
	handshakeTimeout = 4 * time.Second
	stepTimeout      = 30 * time.Second
	maxParallelSteps = 128
)

// RecoverShards implements pb.AdminServer.
func (s *Service) RecoverShards(ctx context.Context, request *pb.RecoverShardsRequest) (*pb.RecoverShardsResponse, error) {
	started, err := s.GetStartedNode()
	if err != nil {
		return nil, err
	}
	network := &recoveryNetwork{service: s, ctx: ctx}
	network.clusterID, network.selfID = started.Identity()
	return shardrecovery.RecoverShards(shardrecovery.Options{
		Network: network, Logger: s.options.Logger, Self: &pb.Node{Id: uint64(network.selfID), Address: s.options.Self.Address},
	}, request)
}

// RunStep implements recoverypb.RecoveryServer.
func (s *Service) RunStep(ctx context.Context, request *recoverypb.StepRequest) (*recoverypb.StepResponse, error) {
	started := s.node.Load()
	if started == nil { // With Unavailable, the coordinator would take the node for lost.
		return nil, status.Error(codes.FailedPrecondition, "the node is still starting")
	}
	return Await(ctx, func(done func(*recoverypb.StepResponse, error)) { started.RunRecoveryStep(request, done) })
}

// recoveryNetwork implements shardrecovery.Network for one call of RecoverShards.
type recoveryNetwork struct {
	service   *Service
	ctx       context.Context
	clusterID string
	selfID    ids.NodeID
}

func (n *recoveryNetwork) Sleep(duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-n.ctx.Done():
	}
	return n.ctx.Err()
}

func (*recoveryNetwork) Now() ids.Timestamp { return ids.NewTimestamp(time.Now()) }

func (n *recoveryNetwork) CallNodes(calls []*shardrecovery.Call) {
	var group errgroup.Group
	group.SetLimit(maxParallelSteps)
	for _, call := range calls {
		group.Go(func() error {
			if call.Err = n.ctx.Err(); call.Err == nil {
				call.Response, call.Err = n.callNode(call)
			}
			return nil
		})
	}
	_ = group.Wait() // Each call holds its own error.
}

func (n *recoveryNetwork) callNode(call *shardrecovery.Call) (*recoverypb.StepResponse, error) {
	ctx, cancel := context.WithTimeout(n.ctx, stepTimeout)
	defer cancel()
	if call.NodeID == n.selfID {
		return n.service.RunStep(ctx, call.Request)
	}
	// gRPC reports a machine that is off and a process that is paused in the same way. Only the latter's kernel accepts a connection.
	probe, err := (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, "tcp", call.Address)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", shardrecovery.ErrNotRunning, err)
	}
	defer probe.Close()
	channel, err := n.service.options.Dial(call.Address)
	if err != nil {
		return nil, err
	}
	defer channel.Close()
	if err := waitForHandshake(ctx, channel); err != nil {
		return nil, err
	}
	ctx = rpc.WithExpectedIdentity(ctx, rpc.Identity{ClusterID: n.clusterID, NodeID: call.NodeID})
	response, err := recoverypb.NewRecoveryClient(channel).RunStep(ctx, call.Request)
	if status.Code(err) == codes.Unavailable { // as when another node has the address
		return nil, fmt.Errorf("%w: %s", shardrecovery.ErrNotRunning, status.Convert(err).Message())
	}
	return response, err
}

// waitForHandshake returns nil once channel has connected, or has failed to.
func waitForHandshake(ctx context.Context, channel *grpc.ClientConn) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	for state := channel.GetState(); state == connectivity.Idle || state == connectivity.Connecting; state = channel.GetState() {
		if channel.Connect(); !channel.WaitForStateChange(ctx, state) {
			return fmt.Errorf("it accepts connections, but has not answered for %v; its process may be paused, so resume it or power its machine off",
				handshakeTimeout)
		}
	}
	return nil
}
