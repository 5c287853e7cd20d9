package gateway

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/flow/credit"
	"github.com/finchline/splitkv/internal/platform/prefetch"
	"github.com/finchline/splitkv/internal/protocol/nodeselect"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/replica"
)

// PlainResponder is a Responder that needs no message for the response of most writes.
type PlainResponder interface {
	RespondPlain(requestID uint64, plain kv.PlainResponse)
}

// origin is what the calls of one batch have in common.
type origin struct {
	gateway   *Gateway
	responder Responder
	// receiver is responder, if that can run out of room.
	receiver BoundedResponder
	arrival  time.Duration
	isSystem bool
	// forwarder is the node that forwarded the batch, or zero.
	forwarder ids.NodeID
	// mayRelay is the forward's may_relay_requests.
	mayRelay bool
	// senderDelay is that of admission.Deadline.
	senderDelay time.Duration
	// isUncongested is that of admission.Deadline. Only a forward sets it, since a node's own clients have ample initial credit.
	isUncongested bool
}

// call implements replica.Call.
type call struct {
	*origin
	kv.RequestHeader
	// message is nil if write is flat. Otherwise write is nil until a leader on this node gets the call.
	message *pb.Request
	write   *kv.PreparedWrite
	size    int
	// confirmation is nil unless the call has met a cutover.
	confirmation *replica.Confirmation
	// routes and advice go out with the response.
	routes []*pb.Route
	advice *pb.RelayAdvice
	// rejectionCount is how often another node has sent the call back while rejectedRoute was the newest.
	rejectionCount int
	rejectedRoute  *pb.Route
	// cost is the credit that the call takes. It is zero until the call joins a flow.
	cost int32
	// recallIndex is the call's slot in localForward.recallable, or -1.
	recallIndex int32
	// localForward is set while a leader on this node holds the call with credit, or a follower holds it.
	localForward *localForward
	// creditWait is the call's total time in the queues of flows, during which it had a leader. It joined the last at queueTime.
	creditWait, queueTime time.Duration
	class                 admission.Class
	// isDeferred is set once a read has found no room for its response.
	isDeferred bool
	// follower is the node whose follower has been given the call, or zero. A call that comes back goes to the leader.
	follower ids.NodeID
	// mustReturn sends the call back to its client, which keeps routes, instead of on to the leader.
	mustReturn                 bool
	isDetached, isReclassified bool
}

// maxDetachedBytes is about as much as a decoded request can retain of others, so a larger one is not worth a copy.
const maxDetachedBytes = 64 << 10

// detachFromBatch returns a call that replaces c, and retains little more memory than GetSize.
// A new call shares its allocations with other requests, which may end much sooner.
func (c *call) detachFromBatch() *call {
	if c.isDetached || c.size > maxDetachedBytes {
		return c
	}
	detached := *c
	if detached.isDetached = true; c.message == nil {
		detached.write = c.write.Detach()
	} else {
		detached.message, detached.write = c.message.CloneVT(), nil
	}
	return &detached
}

func (c *call) Prefetch() { prefetch.Object(c) }

func (c *call) SetConfirmation(confirmation *replica.Confirmation) { c.confirmation = confirmation }

func (c *call) GetConfirmation() *replica.Confirmation { return c.confirmation }

func (c *call) GetSize() int { return c.size }

func (c *call) GetDeadline() admission.Deadline {
	deadline := admission.NewDeadline(c.arrival, c.RemainingMs)
	deadline.IsForwarded, deadline.CreditWait, deadline.SenderDelay = c.forwarder != 0, c.creditWait, c.senderDelay
	deadline.IsUncongested, deadline.IsInDoubt = c.isUncongested, c.class.IsInDoubt()
	return deadline
}

func (c *call) DeferUnlessRoom() bool {
	if c.hasRoom() {
		return false
	}
	if c.isDeferred = true; c.returnLocalCredit(false) {
		c.gateway.waiting.add([]replica.Call{c}, false)
	}
	return true
}

// hasRoom assumes that a get is small, so that scans cannot take the memory that gets need.
func (c *call) hasRoom() bool {
	byteCount := 0
	if c.message != nil && c.message.Kind().ReadsRange {
		byteCount = pb.MaxSnapshotReadBytes
	}
	return c.receiver == nil || c.receiver.HasRoom(c.ID, byteCount)
}

func (c *call) Request() *pb.Request {
	if c.message != nil {
		return c.message
	}
	request := c.NewRequest()
	request.Txn = c.write.DecodeTxn()
	return request
}

func (c *call) GetFirstKey() []byte {
	if c.message == nil {
		return c.write.GetFirstKey()
	}
	return c.message.FirstKey()
}

func (c *call) isWrite() bool { return c.message == nil || c.message.IsWrite() }

func (c *call) isRelayed() bool { return c.NewRequest().IsRelayed() }

func (c *call) computeCost() int {
	if c.message == nil {
		return credit.GetWriteCost(c.size)
	}
	return credit.GetCost(c.message, c.size)
}

func (c *call) GetWrite() *kv.PreparedWrite { return c.write }

func (c *call) SetWrite(write *kv.PreparedWrite) { c.write = write }

func (c *call) Respond(response *pb.Response) {
	if c.returnLocalCredit(response.Failure.IsShardOverload()) && (!response.Failure.IsLocked() || !c.waitForLocks(response)) {
		c.sendResponse(response)
	}
}

func (c *call) sendResponse(response *pb.Response) {
	if response.SpreadReads && c.forwarder == 0 {
		c.gateway.busyShards.MarkBusy(c.findRoute().GetShard().ShardID(), c.Request(), c.gateway.Runtime.Elapsed())
	}
	if response.Failure != nil {
		c.countIfFailed(response)
	}
	response.Id, response.Routes, response.RelayAdvice = c.ID, c.routes, c.advice
	c.responder.Respond(response)
}

func (c *call) RespondPlain(plain kv.PlainResponse) {
	if responder, ok := c.responder.(PlainResponder); ok && c.routes == nil && c.advice == nil {
		if c.returnLocalCredit(false) {
			responder.RespondPlain(c.ID, plain)
		}
	} else {
		response := &pb.Response{}
		plain.FillResponse(response)
		c.Respond(response)
	}
}

func (c *call) Reroute() {
	if c.returnLocalCredit(false) {
		c.checkSlowNode()
		c.gateway.waiting.add([]replica.Call{c}, true)
	}
}

// RerouteAsLarge moves the call to this node's flow of large writes, so that it holds no credit of small ones.
func (c *call) RerouteAsLarge() {
	c.size, c.isReclassified = max(c.size, admission.MinLargeWriteBytes), true
	c.class, c.cost = admission.GetClass(c.Request(), c.size).ForAttempt(c.class == admission.InDoubtWrites), int32(c.computeCost())
	if collector, isForwarded := c.responder.(*replyCollector); isForwarded {
		collector.ReportWait(c.ID)
	}
	c.Reroute()
}

// hasSenderCredit reports whether another node has taken credit for the call.
func (c *call) hasSenderCredit() bool { return c.forwarder != 0 && !c.isReclassified }

// checkSlowNode follows the call's departure from a leader on this node. Forwarding
// a slow leader's backlog would send all of it through the slow node twice more.
func (c *call) checkSlowNode() {
	c.mustReturn = c.Generation != 0 && c.gateway.IsSlow != nil && c.gateway.IsSlow()
}

// fail ends a call that no leader answered, with the best known routes.
func (c *call) fail(outcome pb.Outcome, failure *pb.Failure) {
	c.recordFailureIfSlow(failure)
	if route := c.findRoute(); route != nil && c.Generation != 0 {
		c.routes = c.gateway.listRoutes(&routeLists{}, route, c)
	}
	c.Respond(&pb.Response{Outcome: outcome, Failure: failure})
}

func (c *call) findRoute() *pb.Route {
	if c.isSystem {
		return c.gateway.Routes.Get(ids.SystemShard)
	}
	route := c.gateway.Routes.Lookup(c.GetFirstKey())
	// A client of v0.5.0 sends no recovery_epoch. Only its generation says that `shard recover` has replaced the shard.
	if known := c.Generation; known != nodeselect.UnknownGeneration && known/ids.RecoveryEpochStride > route.GetShard().GetGeneration()/ids.RecoveryEpochStride {
		return nil
	}
	return route
}
