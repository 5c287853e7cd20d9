package gateway

import (
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/replica"
)

const (
	// commandTimeout is how long a command looks for a leader.
	commandTimeout = 3 * time.Second
	// statusRelayDelay is how long a status query waits before it also goes through the shard's other voters.
	statusRelayDelay = 2 * silenceTimeout
)

// ExecuteCommand runs command on its shard's leader.
func (g *Gateway) ExecuteCommand(command *peerpb.Command, done func(*peerpb.CommandResult)) {
	var isDone atomic.Bool
	finish := func(result *peerpb.CommandResult) {
		if !isDone.Swap(true) {
			done(result)
		}
	}
	g.attemptCommand(command, g.Runtime.Elapsed()+commandTimeout, 0, finish)
	if command.GetGetStatus() != nil {
		g.Runtime.After(statusRelayDelay, func() {
			if !isDone.Load() {
				g.relayStatusQuery(command, finish)
			}
		})
	}
}

// relayStatusQuery asks the shard's voters to reach the leader, because a shard serves
// even if this node's link to its leader is broken. onSuccess may run any number of times.
func (g *Gateway) relayStatusQuery(command *peerpb.Command, onSuccess func(*peerpb.CommandResult)) {
	onResult := func(result *peerpb.CommandResult) {
		if result != nil && codes.Code(result.Code) == codes.OK {
			onSuccess(result)
		}
	}
	for _, member := range g.Routes.Get(ids.ShardID(command.ShardId)).GetShard().GetReplicas() {
		if node := member.NodeID(); member.IsVoter() && node != g.Self {
			g.forwarder.send(&forward{node: node, onResult: onResult}, &peerpb.Forward{Command: command, MayRelayCommand: true})
		}
	}
}

// QueryNode asks node to describe itself. done gets nil if it does not.
func (g *Gateway) QueryNode(node ids.NodeID, done func(*pb.GetNodeResponse)) {
	onResult := func(result *peerpb.CommandResult) { done(result.GetNode()) }
	if !g.forwarder.send(&forward{node: node, onResult: onResult}, &peerpb.Forward{Command: &peerpb.Command{}, DescribeNode: true}) {
		done(nil)
	}
}

func (g *Gateway) receiveCommand(message *peerpb.Forward, done func(*peerpb.CommandResult)) {
	switch describe := g.DescribeNode.Load(); {
	case message.DescribeNode && describe != nil:
		g.Runtime.Go(func() { done(&peerpb.CommandResult{Node: (*describe)()}) })
	case message.MayRelayCommand:
		g.attemptCommand(message.Command, 0, 0, done)
	default:
		g.executeLocalCommand(message.Command, done)
	}
}

func (g *Gateway) attemptCommand(
	command *peerpb.Command, deadline time.Duration, rejectionCount int, done func(*peerpb.CommandResult),
) {
	shard := ids.ShardID(command.ShardId)
	handleResult := func(result *peerpb.CommandResult) {
		// Only a status query is safe to repeat after a lost reply.
		canRetry := result != nil || command.GetGetStatus() != nil
		if result == nil {
			result = newResult(codes.Unavailable, "the leader of shard %d did not answer", shard)
		}
		if rejectionCount++; g.learnRoute(result.Status.GetRoute()) {
			rejectionCount = 0
		}
		if codes.Code(result.Code) != codes.Unavailable || !canRetry || g.Runtime.Elapsed() > deadline {
			done(result)
			return
		}
		g.Runtime.After(pollInterval, func() { g.attemptCommand(command, deadline, rejectionCount, done) })
	}

	route, view := g.Routes.Get(shard), &replica.View{}
	if local := g.GetReplica(shard); local != nil {
		view = local.View()
	}
	if view.IsLeader || g.HasSplit(shard) {
		g.executeLocalCommand(command, handleResult)
		return
	}
	if route == nil {
		done(newResult(codes.NotFound, "shard %d does not exist, or has split or merged", shard))
		return
	}
	for _, node := range g.listCandidates(route, view, rejectionCount) {
		onResult := func(result *peerpb.CommandResult) {
			// The shard has split. Without the system shard, no feed brings its children.
			if codes.Code(result.GetCode()) == codes.NotFound {
				g.requestRoutes(node, route.Shard)
			}
			handleResult(result)
		}
		if g.forwarder.send(&forward{node: node, onResult: onResult}, &peerpb.Forward{Command: command}) {
			return
		}
	}
	handleResult(newResult(codes.Unavailable, "no leader of shard %d is reachable", shard))
}

func (g *Gateway) executeLocalCommand(command *peerpb.Command, done func(*peerpb.CommandResult)) {
	shard := ids.ShardID(command.ShardId)
	switch local := g.GetReplica(shard); {
	case g.HasSplit(shard):
		done(newResult(codes.NotFound, "shard %d has split or merged", shard))
	case local != nil:
		local.ExecuteCommand(command, done)
	default:
		result := newResult(codes.Unavailable, "no leader of shard %d is reachable", shard)
		result.Status = &pb.ShardStatus{Route: g.Routes.Get(shard)}
		done(result)
	}
}

func newResult(code codes.Code, format string, arguments ...any) *peerpb.CommandResult {
	return &peerpb.CommandResult{Code: uint32(code), Message: fmt.Sprintf(format, arguments...)}
}
