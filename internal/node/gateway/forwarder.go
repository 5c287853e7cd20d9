package gateway

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/replica"
)

const (
	// forwardTimeout is longer than a leader holds a request.
	forwardTimeout = 4 * time.Second
	// A node that holds a forward and has answered nothing for silenceTimeout is tried last,
	// until it answers or suspectDuration passes. Once another node leads, the forward is lost.
	silenceTimeout  = 200 * time.Millisecond
	suspectDuration = 5 * time.Second
	// The leader of an overloaded shard that has split gets busyParentTimeout to answer or return
	// its calls. Repeating them would add to the overload, and leave every write in doubt.
	busyParentTimeout = 3 * silenceTimeout
)

var replyLost = &pb.Failure{Reason: pb.Failure_REASON_UNAVAILABLE, Message: "the shard's leader did not answer"}

// forwarder matches other nodes' replies to the requests sent to them. It sends
// a write twice only if that has a WriteID.
type forwarder struct {
	gateway   *Gateway
	overloads atomic.Pointer[[]overloadedFlow]
	retention retentionMeter

	mu              sync.Mutex
	lastID          uint64 // starts at random, so that a reply to an earlier process matches nothing
	pending         map[uint64]*forward
	peers           map[ids.NodeID]*forwardPeer
	flows           flowTable
	isReleasePosted bool
	// releaseTime is when the earliest timer for releaseQueuedCalls fires, or zero.
	releaseTime time.Duration
}

type forwardPeer struct {
	// unanswered is charged for the pending forwards. Those to a stalled peer
	// would otherwise take the memory that requests to all others need.
	unanswered              *budget.Account
	clock                   admission.RemoteClock
	replyTime, suspectUntil time.Duration
	probes                  probeState
	// silenceProbeTime is when checkSilence last asked for a reply.
	silenceProbeTime time.Duration
	// queryTime is when queryRoute last asked it.
	queryTime time.Duration
}

func (f *forwarder) getPeerLocked(node ids.NodeID) *forwardPeer {
	if f.peers[node] == nil {
		f.peers[node] = &forwardPeer{unanswered: f.gateway.Queues.NewAccount()}
	}
	return f.peers[node]
}

type forward struct {
	id    uint64
	node  ids.NodeID
	time  time.Duration
	route *pb.Route // that calls followed
	// Its calls are nil where they have been answered.
	batch
	// isWaiting is nil, or marks the calls that wait for a lock and have returned their credit.
	isWaiting   []bool
	remaining   int
	memoryBytes int
	// onResult is set for a command. It gets nil if the reply is lost.
	onResult func(*peerpb.CommandResult)
}

// takeCall removes an unanswered call.
func (f *forward) takeCall(index int) replica.Call {
	taken := f.calls[index]
	f.returnCreditOnce(index)
	f.calls[index], f.remaining = nil, f.remaining-1
	return taken
}

func (f *forward) returnAllCredit() {
	for index := range f.calls {
		f.returnCreditOnce(index)
	}
}

// send returns false if message was certainly not sent, and pending is the caller's again.
func (f *forwarder) send(pending *forward, message *peerpb.Forward) bool {
	f.mu.Lock()
	peer := f.getPeerLocked(pending.node)
	if len(pending.calls) > 0 && !peer.unanswered.HasRoom(0) {
		pending.returnAllCredit()
		f.mu.Unlock()
		return false
	}
	peer.unanswered.Add(pending.memoryBytes)
	f.lastID++
	pending.id, pending.time, message.Id = f.lastID, f.gateway.Runtime.Elapsed(), f.lastID
	f.pending[pending.id] = pending
	message.ClockMicros = int64(peer.clock.Estimate(pending.time))
	f.mu.Unlock()
	if f.gateway.Send(pending.node, &peerpb.Message{Forward: message}) {
		return true
	}
	f.mu.Lock()
	isIntact := f.pending[pending.id] != nil && pending.remaining == len(pending.calls)
	if isIntact {
		f.removeLocked(pending)
	}
	f.mu.Unlock()
	if !isIntact { // expire has taken some or all of the calls meanwhile.
		f.abandon(func(other *forward) bool { return other == pending })
	}
	return !isIntact
}

func (f *forwarder) removeLocked(pending *forward) {
	delete(f.pending, pending.id)
	pending.returnAllCredit()
	f.peers[pending.node].unanswered.Add(-pending.memoryBytes)
}

func (f *forwarder) receive(reply *peerpb.ForwardReply) {
	calls := make([]replica.Call, len(reply.Responses))
	f.mu.Lock()
	pending := f.pending[reply.Id]
	if pending == nil {
		f.mu.Unlock()
		return
	}
	for index, response := range reply.Responses {
		if id := response.Id; id < uint64(len(pending.calls)) && pending.calls[id] != nil {
			calls[index] = pending.takeCall(int(id))
		}
	}
	for _, c := range pending.markWaiting(reply.WaitingIds) {
		if c.forwarder == 0 { // A relay's collector would send under the lock.
			c.reportWait()
		}
	}
	if pending.remaining == 0 {
		f.removeLocked(pending)
	}
	if pending.flow != nil {
		now := f.gateway.Runtime.Elapsed()
		pending.flow.latency = now - pending.time
		pending.flow.window.SetCredit(int(reply.Credit))
		f.scheduleReleaseLocked(pending.flow, now)
	}
	f.recordReplyLocked(pending.node, reply)
	peer := f.peers[pending.node]
	peer.probes.roundTrip = min(peer.probes.roundTrip, peer.replyTime-pending.time)
	replyTime := peer.replyTime
	f.mu.Unlock()

	if len(calls) > 0 && calls[0] != nil {
		calls[0].(*call).recordIfSlow(reply.Responses[0].Failure, pending.node, pending.time, replyTime)
	}
	if pending.onResult != nil {
		pending.onResult(reply.Result)
	} else {
		f.gateway.relayResponses(pending.route, calls, reply.Responses)
	}
}

func (f *forwarder) recordReplyLocked(from ids.NodeID, reply *peerpb.ForwardReply) {
	peer := f.getPeerLocked(from)
	peer.replyTime, peer.suspectUntil, peer.probes.unansweredCount = f.gateway.Runtime.Elapsed(), 0, 0
	peer.clock.Observe(ids.Timestamp(reply.ClockMicros), peer.replyTime)
}

// relayResponses answers each call, unless its response sends it back.
func (g *Gateway) relayResponses(followed *pb.Route, calls []replica.Call, responses []*pb.Response) {
	var rejected []replica.Call
	var lists routeLists
	hasLearned := false
	for index, response := range responses {
		if calls[index] == nil {
			continue
		}
		c := calls[index].(*call)
		hasLearned = g.learnRoutes(response.Routes) || hasLearned
		if response.Outcome == pb.Outcome_OUTCOME_REJECTED && response.Failure.GetReason() == pb.Failure_REASON_UNAVAILABLE {
			c.rejectionCount, c.rejectedRoute = c.rejectionCount+1, followed
			rejected = append(rejected, c)
			continue
		}
		if c.Generation != 0 {
			// A relayed client need not know the leader.
			if current := c.findRoute(); !c.isRelayed() || c.Generation != current.Shard.Generation {
				c.routes = g.listRoutes(&lists, current, c)
				g.RedirectCount.Add(1)
			}
		}
		c.advice = response.RelayAdvice
		c.Respond(response)
	}
	if hasLearned {
		g.forwarder.expireIfSuspicious()
		g.NotifyChange()
	}
	g.waiting.add(rejected, hasLearned)
}

// isFull reports whether node must answer before it gets more requests.
func (f *forwarder) isFull(node ids.NodeID) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return !f.getPeerLocked(node).unanswered.HasRoom(0)
}

func (f *forwarder) isSuspect(node ids.NodeID) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.gateway.Runtime.Elapsed() < f.getPeerLocked(node).suspectUntil
}

// probeSuspect gives node a chance to answer, at most once in each probeInterval.
func (f *forwarder) probeSuspect(node ids.NodeID, now time.Duration) {
	f.mu.Lock()
	peer := f.peers[node]
	isDue := peer != nil && now < peer.suspectUntil && peer.probes.claimProbe(now)
	f.mu.Unlock()
	if isDue {
		f.gateway.requestReply(node)
	}
}

// expireIfSuspicious follows a new route, which may depose a silent node.
func (f *forwarder) expireIfSuspicious() {
	f.mu.Lock()
	hasSuspects, now := false, f.gateway.Runtime.Elapsed()
	for _, peer := range f.peers {
		hasSuspects = hasSuspects || now < peer.suspectUntil
	}
	f.mu.Unlock()
	if hasSuspects {
		f.expire()
	}
}

func (f *forwarder) expire() {
	now := f.gateway.Runtime.Elapsed()
	var silent []ids.NodeID
	var lostCalls []replica.Call
	var queries []routeQuery
	f.abandon(func(pending *forward) bool {
		peer := f.peers[pending.node]
		if f.isSilent(pending, now-peer.probes.getExpectedDelay()) {
			peer.suspectUntil = now + suspectDuration
		}
		// A node that is only busy answers the probe before it becomes suspect.
		if f.isSilent(pending, now+silenceTimeout/2) && peer.probes.claimProbe(now) {
			silent = append(silent, pending.node)
		}
		if now-pending.time > forwardTimeout {
			for _, abandoned := range pending.calls {
				pending.recordTimeout(abandoned)
			}
			return true
		}
		// After a split, the calls of one forward belong to different shards.
		for index, element := range pending.calls {
			if element == nil {
				continue
			}
			isLate := now-pending.time > silenceTimeout
			if c := element.(*call); !isLate && c.isWrite() {
				continue
			} else if route := c.findRoute(); f.isMisdirected(pending, c, route, now) {
				lostCalls = append(lostCalls, pending.takeCall(index))
			} else if isLate {
				queries = f.gateway.addRouteQuery(queries, routeQuery{route, pending.node})
			}
		}
		return len(pending.calls) > 0 && pending.remaining == 0
	})
	f.repeatCalls(lostCalls)
	for _, query := range queries {
		f.gateway.queryRoute(query)
	}
	for _, node := range silent {
		f.gateway.requestReply(node)
	}
}

func (f *forwarder) isSilent(pending *forward, now time.Duration) bool {
	return now-max(pending.time, f.peers[pending.node].replyTime) > silenceTimeout
}

// isMisdirected reports whether c, a read or a late write, should leave a node that does not
// lead route, its newest. After a power loss, no broken connection says so. A call that can be
// repeated need not wait for a deposed node's silence: a slow node takes seconds to send its backlog back.
func (f *forwarder) isMisdirected(pending *forward, c *call, route *pb.Route, now time.Duration) bool {
	// A child's first leader has the term of its parent's last.
	isNewer := route.Term > pending.route.Term || route.Shard.Id != pending.route.Shard.Id
	switch {
	case route.LeaderNodeId == uint64(pending.node):
		return false
	case route.Shard.Id != pending.route.Shard.Id && pending.flow != nil && pending.flow.hasLackedCredit &&
		now-pending.time < busyParentTimeout && !f.isSilent(pending, now):
		return false
	case isNewer && route.LeaderNodeId != 0:
		return c.isRepeatable() || f.isSilent(pending, now) || pending.isStrandedPrepare(c, route, now)
	}
	// The search for a leader has met a failed member. One that works holds a call for up to electionWait.
	return c.isRepeatable() && f.isSilent(pending, now-electionWait/2)
}

// abandon ends the forwards for which isLost, called under the lock and in order of their IDs, is true.
func (f *forwarder) abandon(isLost func(*forward) bool) {
	var lost []*forward
	f.mu.Lock()
	for _, id := range slices.Sorted(maps.Keys(f.pending)) {
		if pending := f.pending[id]; isLost(pending) {
			lost = append(lost, pending)
			f.removeLocked(pending)
		}
	}
	f.postReleaseLocked()
	f.mu.Unlock()

	var calls []replica.Call
	for _, pending := range lost {
		if pending.onResult != nil {
			pending.onResult(nil)
		}
		calls = append(calls, pending.calls...)
	}
	f.repeatCalls(calls)
}

// repeatCalls dispatches calls whose replies are lost again, or ends them as unknown. It skips nil.
func (f *forwarder) repeatCalls(calls []replica.Call) {
	var repeated []replica.Call
	for _, c := range calls {
		if c != nil && !c.(*call).isRepeatable() {
			c.(*call).fail(pb.Outcome_OUTCOME_UNKNOWN, replyLost)
		} else if c != nil {
			c.(*call).prepareRepeat()
			repeated = append(repeated, c)
		}
	}
	f.gateway.waiting.add(repeated, true)
}
