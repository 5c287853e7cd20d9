// Package gateway takes each request from the node that received it to the
// leader of its shard.
//
// A request that meets an election or a cutover waits here, in a bounded
// queue, and then goes to the new leader; its response carries the new routes.
// The client makes one attempt and no look-up, so a cutover starts no retry storm.
//
// A request is forwarded by its first node only. Any other node serves it or
// sends it back with what it knows, so requests cannot circle. Only a resolution may take one more hop.
//
// A request needs credit from the leader's node, even if that is this one. The excess of an overload
// waits here for it, and is refused here, at no cost to the leader.
package gateway

import (
	"sync/atomic"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/flow/credit"
	"github.com/finchline/splitkv/internal/flow/latency"
	"github.com/finchline/splitkv/internal/flow/rounds"
	"github.com/finchline/splitkv/internal/node/fanin"
	"github.com/finchline/splitkv/internal/node/transactions"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/readspread"
	"github.com/finchline/splitkv/internal/protocol/routing"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/replica"
)

// Responder receives responses, from any task. Respond must not block.
type Responder = interface {
	Respond(*pb.Response)
}

// BoundedResponder is a Responder with limited memory. A read waits until it has room.
type BoundedResponder interface {
	// HasRoom must not block.
	HasRoom(requestID uint64, byteCount int) bool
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
	// Queues is the memory for requests that wait here, or for another node.
	Queues *budget.Pool
	// Rejections counts the requests that get no credit.
	Rejections *atomic.Int64
	Latency    *latency.Recorder
	// GetReplica returns nil if the shard has no replica running here.
	GetReplica func(ids.ShardID) *replica.Replica
	// HasSplit reports whether the shard is known here to have cut over.
	HasSplit      func(ids.ShardID) bool
	Send          func(ids.NodeID, *peerpb.Message) bool
	WithAddresses func(*pb.Route) *pb.Route
	FanIn         *fanin.Meter
	// CheckFeature returns nil if the cluster allows feature. description says why a request needs it.
	CheckFeature func(feature ids.Feature, description string) *pb.Failure
	// Pacer and Cork, if set, time the submissions to local leaders.
	Pacer *rounds.Pacer
	Cork  *rounds.Cork
	// IsSlow, if set, reports whether requests should avoid this node.
	IsSlow func() bool
	// IsPeerDown, if set, reports whether a node is known to answer no ping.
	IsPeerDown func(ids.NodeID) bool
	// GetPeerSilence, if set, returns for how long a node that shares a shard with this one has sent nothing.
	GetPeerSilence func(ids.NodeID) time.Duration
}

// Gateway is safe for concurrent use.
type Gateway struct {
	Options
	waiting    waitQueue
	forwarder  forwarder
	held       heldForwards
	searches   searchLimiter
	replies    replySender
	credits    credit.Budget
	batcher    rounds.Batcher[*replica.Replica, replica.Call]
	busyShards readspread.Table
	// Transactions must be set before the first request.
	Transactions *transactions.Service
	// DescribeNode, once set, answers other nodes' QueryNode.
	DescribeNode atomic.Pointer[func() *pb.GetNodeResponse]

	// ForwardedCount and RedirectCount are cumulative numbers of requests.
	ForwardedCount, RedirectCount atomic.Int64
}

// New returns a Gateway.
func New(options Options) *Gateway {
	g := &Gateway{Options: options, searches: searchLimiter{searches: map[ids.ShardID]search{}}}
	g.waiting.gateway, g.waiting.account, g.replies.gateway = g, options.Queues.NewAccount(), g
	g.batcher.Runtime, g.batcher.Pacer, g.batcher.Cork, g.batcher.Submit = options.Runtime, options.Pacer, options.Cork, (*replica.Replica).Submit
	g.forwarder = forwarder{
		gateway: g, lastID: options.Runtime.Uint64() >> 1, flows: newFlowTable(options.Queues, options.Self),
		pending: make(map[uint64]*forward), peers: make(map[ids.NodeID]*forwardPeer),
	}
	g.forwarder.overloads.Store(new([]overloadedFlow))
	return g
}

// Execute answers each of requests exactly once, within a few seconds.
func (g *Gateway) Execute(requests []*pb.Request, responder Responder) {
	g.ExecuteBatch(kv.RequestBatch{Messages: requests}, responder)
}

// ExecuteBatch is Execute for requests in both forms.
func (g *Gateway) ExecuteBatch(requests kv.RequestBatch, responder Responder) {
	g.FanIn.CountReceived(requests.Len())
	g.execute(requests, origin{responder: responder}, 0)
}

// ExecuteSystem is Execute on the system shard's keys.
func (g *Gateway) ExecuteSystem(request *pb.Request, responder Responder) {
	g.execute(kv.RequestBatch{Messages: []*pb.Request{request}}, origin{responder: responder, isSystem: true}, 0)
}

// execute deducts transit from the requests' remaining time.
func (g *Gateway) execute(requests kv.RequestBatch, source origin, transit time.Duration) {
	source.receiver, _ = source.responder.(BoundedResponder)
	source.gateway, source.arrival = g, g.Runtime.Elapsed()
	storage, calls := make([]call, requests.Len()), make([]replica.Call, 0, requests.Len())
	for index, flat := range requests.FlatWrites {
		c := &storage[index]
		c.origin, c.RequestHeader, c.write, c.size = &source, flat.RequestHeader, flat.Write, replica.EstimateSize(flat.Write)
		_, _, isInDoubt := flat.Write.GetAttempt()
		if c.class = admission.GetWriteClass(c.size).ForAttempt(isInDoubt); c.deductTransit(transit) {
			calls = append(calls, c)
		}
	}
	for index, request := range requests.Messages {
		c := &storage[len(requests.FlatWrites)+index]
		c.origin, c.RequestHeader, c.message = &source, kv.NewRequestHeader(request), request
		if g.answerWithoutShard(c) || !c.deductTransit(transit) {
			continue
		}
		c.size, request.RemainingMs = replica.EstimateSize(request), c.RemainingMs
		c.class = admission.GetClass(request, c.size).ForAttempt(request.WriteID().GetInDoubt())
		if !request.IsTxnStep() || !g.Transactions.LockWaiter.TakeStep(c.describeForLockWaiter()) {
			calls = append(calls, c)
		}
	}
	byteCount := len(storage) * admission.RequestOverheadBytes
	for index := range storage {
		byteCount += storage[index].size
	}
	g.forwarder.retention.arrivedBytes.Add(int64(byteCount))
	g.dispatch(calls)
}

// answerWithoutShard reports whether it has answered c, whose message is invalid or asks for routes.
func (g *Gateway) answerWithoutShard(c *call) bool {
	var failure *pb.Failure
	if err := c.message.Validate(); err != nil {
		failure = &pb.Failure{Reason: pb.Failure_REASON_INVALID, Message: err.Error()}
	} else if feature, description := c.message.GetRequiredFeature(); feature != 0 {
		failure = g.CheckFeature(feature, description)
	}
	switch {
	case failure != nil:
		c.Respond(&pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: failure})
	case c.message.GetRoutes != nil:
		c.routes = g.listRoutePage(c.message.GetRoutes)
		c.Respond(&pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED})
	default:
		return false
	}
	return true
}

// deductTransit returns false if the call has expired, and has been answered.
func (c *call) deductTransit(transit time.Duration) bool {
	var isExpired bool
	if c.RemainingMs, isExpired = admission.DeductTransit(c.RemainingMs, transit); isExpired {
		c.Respond(&pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: admission.ExpiredFailure})
	}
	return !isExpired
}

// NotifyChange retries the waiting requests, because a route or a leader has changed.
func (g *Gateway) NotifyChange() {
	g.waiting.notifyChange()
	g.forwarder.postRelease()
}

// Tick ends the forwards that got no reply, and updates the advice to clients. The caller runs it several times a second.
func (g *Gateway) Tick() {
	g.forwarder.refuseLateCalls()
	g.forwarder.expire()
	g.forwarder.redirectSilentResolutions()
	g.forwarder.failUnreachableCalls()
	g.recallAbandonedCalls()
	g.searches.removeEnded(g.Runtime.Elapsed())
	g.FanIn.Tick(g.Runtime.Elapsed())
}

// NotifyPeerDown ends the forwards whose replies may have been lost.
func (g *Gateway) NotifyPeerDown(node ids.NodeID) {
	g.forwarder.abandon(func(f *forward) bool { return f.node == node })
}

// Close refuses the requests that wait, now and later.
func (g *Gateway) Close() {
	g.waiting.close()
	g.forwarder.returnQueuedCalls()
	g.forwarder.abandon(func(*forward) bool { return true })
}

// ReceiveForward serves another node's requests or command.
func (g *Gateway) ReceiveForward(from ids.NodeID, message *peerpb.Forward) {
	if message.Probe != nil {
		g.answerProbe(from, message.Probe)
		return
	}
	if message.Command != nil {
		g.receiveCommand(message, func(result *peerpb.CommandResult) {
			g.replies.send(from, &peerpb.ForwardReply{Id: message.Id, Result: result})
		})
		return
	}
	requests, err := decodeForwardedRequests(message)
	if err != nil { // The sender takes the forward for lost.
		return
	}
	collector := &replyCollector{gateway: g, to: from, id: message.Id, remaining: len(message.Requests)}
	transit := admission.MeasureTransit(ids.Timestamp(message.ClockMicros), ids.Timestamp(g.Runtime.Elapsed().Microseconds()))
	if message.InFlightCost > 0 && len(message.Requests) > 0 {
		collector.prepareGrant(message, getFlowClass(requests), transit)
	}
	senderDelay := admission.GetSenderDelay(time.Duration(message.WaitMs)*time.Millisecond, transit)
	g.execute(requests, origin{
		responder: collector, isSystem: message.System, forwarder: from, mayRelay: message.MayRelayRequests, senderDelay: senderDelay,
		isUncongested: !g.credits.HasQueue(g.Runtime.Elapsed()),
	}, transit)
}

// getFlowClass returns the class of a forward with credit, whose requests all have the same.
func getFlowClass(requests kv.RequestBatch) admission.Class {
	if len(requests.FlatWrites) > 0 {
		write := requests.FlatWrites[0].Write
		_, _, isInDoubt := write.GetAttempt()
		return admission.GetWriteClass(replica.EstimateSize(write)).ForAttempt(isInDoubt)
	}
	request := requests.Messages[0]
	return admission.GetClass(request, replica.EstimateSize(request)).ForAttempt(request.WriteID().GetInDoubt())
}

// ReceiveReply handles the answer to a forward.
func (g *Gateway) ReceiveReply(reply *peerpb.ForwardReply) {
	switch {
	case reply.Probe != nil:
		g.receiveProbeReply(reply)
	case reply.Id == routeQueryID:
		g.receiveRoutes(reply.Responses)
	default:
		g.forwarder.receive(reply)
	}
}
