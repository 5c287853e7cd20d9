package gateway

import (
	"math"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/replica"
)

// sendToLeader forwards the calls that have credit to node, and makes the others wait
// for it. It returns those that had credit and were certainly not sent.
func (f *forwarder) sendToLeader(node ids.NodeID, route *pb.Route, calls []replica.Call, now time.Duration) (unsent []replica.Call) {
	for len(calls) > 0 {
		class := calls[0].(*call).class
		classCalls, otherCalls := partitionCalls(calls, func(c replica.Call) bool { return c.(*call).class == class })
		if calls = otherCalls; class == admission.UrgentRequests {
			unsent = append(unsent, f.sendWithoutCredit(node, route, classCalls)...)
			continue
		}
		f.mu.Lock()
		joined := f.flows.getFlow(flowKey{node, route.Shard.ShardID(), class})
		batches, refusals := f.flows.admitCalls(joined, classCalls, now)
		f.scheduleReleaseLocked(joined, now)
		f.mu.Unlock()
		unsent = append(unsent, f.sendBatches(node, route, batches)...)
		f.gateway.refuseCalls(refusals)
	}
	if len(unsent) > 0 { // Their credit is free again.
		f.postRelease()
	}
	return unsent
}

// partitionCalls separates the calls that match from the others. Both keep their order, and those like the first stay in place.
func partitionCalls(calls []replica.Call, matches func(replica.Call) bool) (matching, others []replica.Call) {
	if matches(calls[0]) {
		matching = calls[:1]
	} else {
		others = calls[:1]
	}
	for _, c := range calls[1:] {
		if matches(c) {
			matching = append(matching, c)
		} else {
			others = append(others, c)
		}
	}
	return matching, others
}

// sendWithoutCredit forwards calls to node, and returns those that were certainly not sent.
func (f *forwarder) sendWithoutCredit(node ids.NodeID, route *pb.Route, calls []replica.Call) []replica.Call {
	return f.sendBatches(node, route, divideCalls(calls))
}

// divideCalls returns batches that take no credit.
func divideCalls(calls []replica.Call) (batches []batch) {
	for len(calls) > 0 {
		count := countForwardable(calls, math.MaxInt)
		batches, calls = append(batches, batch{calls: calls[:count:count]}), calls[count:]
	}
	return batches
}

// sendBatches returns the calls that were certainly not sent.
func (f *forwarder) sendBatches(node ids.NodeID, route *pb.Route, batches []batch) (unsent []replica.Call) {
	if node == f.gateway.Self {
		return f.submitBatches(route, batches)
	}
	now := f.gateway.Runtime.Elapsed()
	for _, next := range batches {
		requests, size := encodeForwardedRequests(node, route, next.calls, now)
		message := &peerpb.Forward{
			System: route.Shard.ShardID() == ids.SystemShard, Requests: requests,
			ShardId: route.Shard.Id, InFlightCost: uint32(next.inFlightCost), OfferedCount: uint32(next.offeredCount),
			WaitMs: uint32((now - next.calls[0].(*call).arrival).Milliseconds()), MayRelayRequests: next.mayRelay,
		}
		pending := &forward{batch: next, node: node, route: route, remaining: len(requests), memoryBytes: size + len(requests)*admission.RequestOverheadBytes}
		if f.send(pending, message) {
			f.gateway.ForwardedCount.Add(int64(len(requests)))
		} else {
			unsent = append(unsent, next.calls...)
		}
	}
	return unsent
}

// scheduleReleaseLocked runs releaseQueuedCalls once queued may send. It does nothing unless that has calls and credit.
func (f *forwarder) scheduleReleaseLocked(queued *flow, now time.Duration) {
	switch sendTime := queued.nextSendTime; {
	case !queued.hasBacklog() || queued.window.GetFreeCost() <= 0:
	case now >= sendTime:
		f.postReleaseLocked()
	case f.releaseTime == 0 || sendTime < f.releaseTime:
		f.releaseTime = sendTime
		f.gateway.Runtime.After(sendTime-now, func() {
			f.mu.Lock()
			defer f.mu.Unlock()
			if f.releaseTime == sendTime {
				f.releaseTime = 0
				f.postReleaseLocked()
			}
		})
	}
}

// postReleaseLocked schedules releaseQueuedCalls. All replies of one frame so release one forward for each flow.
func (f *forwarder) postReleaseLocked() {
	if len(f.flows.queued) > 0 && !f.isReleasePosted {
		f.isReleasePosted = true
		f.gateway.Runtime.Go(f.releaseQueuedCalls)
	}
}

func (f *forwarder) postRelease() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.postReleaseLocked()
}

// releaseQueuedCalls sends the calls that have got credit, and dispatches again those whose shard or leader has changed.
func (f *forwarder) releaseQueuedCalls() {
	f.mu.Lock()
	flows := slices.DeleteFunc(slices.Clone(f.flows.queued), func(queued *flow) bool { return !queued.hasBacklog() })
	f.isReleasePosted = false
	f.mu.Unlock()
	for _, queued := range flows {
		route, now := f.gateway.findRouteLedBy(queued.node, queued.shard), f.gateway.Runtime.Elapsed()
		if route == nil {
			route = f.gateway.findSpreadRoute(queued.flowKey, now)
		}
		var returned []replica.Call
		if route != nil {
			returned = f.releaseFlow(queued, route, now)
		}
		// After a failed send, no reply would release the rest.
		if route == nil || len(returned) > 0 {
			f.mu.Lock()
			returned = append(returned, addCreditWaits(queued.queue.RemoveAll(), now)...)
			f.mu.Unlock()
		}
		for _, c := range returned {
			if queued.node == f.gateway.Self {
				c.(*call).checkSlowNode()
			}
		}
		f.gateway.waiting.add(returned, route == nil)
	}
}

// releaseFlow returns the calls that had credit and were certainly not sent.
func (f *forwarder) releaseFlow(queued *flow, route *pb.Route, now time.Duration) []replica.Call {
	f.mu.Lock()
	batches, refusals := queued.releaseCalls(now)
	f.scheduleReleaseLocked(queued, now)
	f.mu.Unlock()
	f.gateway.refuseCalls(refusals)
	return f.sendBatches(queued.node, route, batches)
}

// findRouteLedBy returns nil unless node is still taken to lead shard.
func (g *Gateway) findRouteLedBy(node ids.NodeID, shard ids.ShardID) *pb.Route {
	route, local := g.Routes.Get(shard), g.GetReplica(shard)
	if node == g.Self && (local == nil || !local.View().IsLeader || local.View().IsFrozen) {
		return nil
	}
	if route.GetLeaderNodeId() == uint64(node) || local != nil && local.View().Leader == node {
		return route
	}
	return nil
}

// refuseLateCalls refuses the calls that have waited too long for credit.
func (f *forwarder) refuseLateCalls() {
	var refusals []refusal
	now := f.gateway.Runtime.Elapsed()
	f.mu.Lock()
	usedBytes, limitBytes := f.flows.pool.GetUsage()
	detachCutoff := f.retention.getDetachCutoff((limitBytes-usedBytes)/2, len(f.flows.queued) > 0, now)
	for _, queued := range f.flows.queued {
		refusals = append(refusals, queued.queue.RemoveLate(now)...)
		queued.queue.ReplaceOlder(detachCutoff, func(c replica.Call) replica.Call { return c.(*call).detachFromBatch() })
	}
	f.publishOverloadsLocked(now)
	f.flows.removeIdleFlows(now)
	f.mu.Unlock()
	f.gateway.refuseCalls(refusals)
}

// returnQueuedCalls moves all calls that wait for credit to the wait queue.
func (f *forwarder) returnQueuedCalls() {
	var calls []replica.Call
	f.mu.Lock()
	for _, queued := range f.flows.queued {
		calls = append(calls, queued.queue.RemoveAll()...)
	}
	f.mu.Unlock()
	f.gateway.waiting.add(calls, false)
}

// refuseCalls ends calls for which their leader had no credit.
func (g *Gateway) refuseCalls(refusals []refusal) {
	for _, refused := range refusals {
		g.Rejections.Add(1)
		if c := refused.Item.(*call); g.hasUnavailableLeader(c.findRoute().GetShard().ShardID()) {
			c.fail(pb.Outcome_OUTCOME_REJECTED, noProgress)
		} else {
			c.recordFailureIfSlow(refused.Failure)
			c.Respond(&pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: refused.Failure})
		}
	}
}

var noProgress = &pb.Failure{
	Reason: pb.Failure_REASON_UNAVAILABLE, Message: "shard is making no progress", RetryDelayMs: admission.RetryDelayMs,
}

func (g *Gateway) hasUnavailableLeader(shard ids.ShardID) bool {
	local := g.GetReplica(shard)
	return local != nil && local.View().IsLeader && local.IsUnavailable()
}
