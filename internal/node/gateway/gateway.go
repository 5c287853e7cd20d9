// Package gateway takes each request from the node that received it to the
// leader of its shard.
//
// A request that meets an election or a cutover waits here, in a bounded
// queue, and then goes to the new leader; its response carries the new routes.
// The client makes one attempt and no look-up, so a cutover starts no retry storm.
//
// A request is forwarded by its first node only. Any other node serves it or
// sends it back with what it knows, so requests cannot circle.
package gateway

import (
	"sync/atomic"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/routing"
	"github.com/finchline/splitkv/internal/shard/replica"
)

// Responder receives responses, from any task. Respond must not block.
type Responder = interface {
	Respond(*pb.Response)
}

// ResponderFunc adapts a function to a Responder.
type ResponderFunc func(*pb.Response)

// Respond calls f.
func (f ResponderFunc) Respond(response *pb.Response) { f(response) }

// Options connects a Gateway to its node.
type Options struct {
	Runtime env.Runtime
	Self    ids.NodeID
	Routes  *routing.Table
	// GetReplica returns nil if the shard has no replica running here.
	GetReplica func(ids.ShardID) *replica.Replica
	// HasSplit reports whether the shard is known here to have cut over.
	HasSplit      func(ids.ShardID) bool
	Send          func(ids.NodeID, *peerpb.Message) bool
	WithAddresses func(*pb.Route) *pb.Route
}

// Gateway is safe for concurrent use.
type Gateway struct {
	Options
	waiting   waitQueue
	forwarder forwarder

	// ForwardedCount and RedirectCount are cumulative numbers of requests.
	ForwardedCount, RedirectCount atomic.Int64
}

// New returns a Gateway.
func New(options Options) *Gateway {
	g := &Gateway{Options: options}
	g.waiting.gateway = g
	g.forwarder = forwarder{
		gateway: g, lastID: options.Runtime.Uint64() >> 1,
		pending: make(map[uint64]*forward), suspects: make(map[ids.NodeID]time.Duration),
		lastReplies: make(map[ids.NodeID]time.Duration),
	}
	return g
}

// Execute answers each of requests exactly once, within a few seconds.
func (g *Gateway) Execute(requests []*pb.Request, responder Responder) {
	g.execute(requests, origin{responder: responder})
}

// ExecuteSystem is Execute on the system shard's keys.
func (g *Gateway) ExecuteSystem(request *pb.Request, responder Responder) {
	g.execute([]*pb.Request{request}, origin{responder: responder, isSystem: true})
}

func (g *Gateway) execute(requests []*pb.Request, source origin) {
	source.gateway, source.arrival = g, g.Runtime.Elapsed()
	storage, calls := make([]call, len(requests)), make([]replica.Call, 0, len(requests))
	for index, request := range requests {
		c := &storage[index]
		c.origin, c.request = &source, request
		if err := request.Validate(); err != nil {
			c.Respond(&pb.Response{
				Outcome: pb.Outcome_OUTCOME_REJECTED,
				Failure: &pb.Failure{Reason: pb.Failure_REASON_INVALID, Message: err.Error()},
			})
			continue
		}
		calls = append(calls, c)
	}
	g.dispatch(calls)
}

// ShedWrite reports whether a write to key, not yet decoded, is refused by an
// overloaded leader on this node. A write with a stale generation is not, because
// its response must carry routes.
func (g *Gateway) ShedWrite(key []byte, generation uint64, isLate bool) bool {
	shard := g.Routes.Lookup(key).GetShard()
	if generation != 0 && generation != shard.GetGeneration() {
		return false
	}
	local := g.GetReplica(shard.ShardID())
	return local != nil && local.ShedWrite(isLate)
}

// NotifyChange retries the waiting requests, because a route or a leader has changed.
func (g *Gateway) NotifyChange() { g.waiting.notifyChange() }

// Tick ends the forwards that got no reply. The caller runs it several times a second.
func (g *Gateway) Tick() { g.forwarder.expire() }

// NotifyPeerDown ends the forwards whose replies may have been lost.
func (g *Gateway) NotifyPeerDown(node ids.NodeID) {
	g.forwarder.abandon(func(f *forward) bool { return f.node == node })
}

// Close refuses the requests that wait, now and later.
func (g *Gateway) Close() {
	g.waiting.close()
	g.forwarder.abandon(func(*forward) bool { return true })
}

// ReceiveForward serves another node's requests or command.
func (g *Gateway) ReceiveForward(from ids.NodeID, message *peerpb.Forward) {
	if message.Command != nil {
		g.executeLocalCommand(message.Command, func(result *peerpb.CommandResult) {
			g.Send(from, &peerpb.Message{ForwardReply: &peerpb.ForwardReply{Id: message.Id, Result: result}})
		})
		return
	}
	collector := &replyCollector{gateway: g, to: from, id: message.Id, remaining: len(message.Requests)}
	g.execute(message.Requests, origin{responder: collector, isSystem: message.System, isRemote: true})
}

// ReceiveReply handles the answer to a forward.
func (g *Gateway) ReceiveReply(reply *peerpb.ForwardReply) { g.forwarder.receive(reply) }
