package gateway

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/protocol/readspread"
	"github.com/finchline/splitkv/internal/shard/replica"
)

// shouldSpread reports whether this node chooses a voter for the call. A client that looks for the leader chooses by itself.
func (c *call) shouldSpread(route *pb.Route) bool {
	return c.message != nil && c.gateway.busyShards.ShouldSpread(route.Shard.ShardID(), c.message, c.arrival) &&
		c.follower == 0 && c.forwarder == 0 && c.rejectedRoute == nil && (c.Generation == 0 || c.isRelayed())
}

// isSpreadTo reports whether the follower on node should serve the call.
func (c *call) isSpreadTo(node ids.NodeID) bool { return c.follower == node && c.rejectedRoute == nil }

// submitFollowerReads gives the local follower the spread reads among calls, and returns the other calls.
func (g *Gateway) submitFollowerReads(local *replica.Replica, route *pb.Route, calls []replica.Call) []replica.Call {
	if !local.AcceptsFollowerReads() {
		return calls
	}
	var reads []replica.Call
	calls = slices.DeleteFunc(calls, func(element replica.Call) bool {
		c := element.(*call)
		isSpread := c.message.GetToFollower() && c.follower == 0 && readspread.IsFollowerRead(c.message) || c.shouldSpread(route)
		if isSpread {
			c.follower, reads = g.Self, append(reads, c)
		}
		return isSpread
	})
	if len(reads) > 0 {
		g.attachRoutes(route, reads)
		g.trackFollowerReads(local, reads)
		local.SubmitToFollower(reads)
	}
	return calls
}

// trackFollowerReads makes reads recallable. Any sender may repeat a read, and the leader can serve it.
func (g *Gateway) trackFollowerReads(local *replica.Replica, reads []replica.Call) {
	pending := &localForward{local: local, time: g.Runtime.Elapsed(), callCount: len(reads), recallable: make([]atomic.Pointer[call], len(reads))}
	pending.pendingCount.Store(int32(len(reads)))
	for index, element := range reads {
		c := element.(*call)
		c.localForward, c.recallIndex = pending, int32(index)
		pending.recallable[index].Store(c)
	}
	g.held.add(pending)
}

// readTarget is a voter, and the reads that it is about to get.
type readTarget struct {
	node ids.NodeID
	// cost is that of this node's unanswered reads there, calls included.
	cost  int
	calls []replica.Call
}

// forwardFollowerReads gives each spread read among calls to the least loaded voter. It returns the calls for the leader.
func (g *Gateway) forwardFollowerReads(route *pb.Route, calls []replica.Call) []replica.Call {
	if !slices.ContainsFunc(calls, func(c replica.Call) bool { return c.(*call).shouldSpread(route) }) {
		return calls
	}
	targets := g.listReadTargets(route)
	calls = slices.DeleteFunc(calls, func(element replica.Call) bool {
		c := element.(*call)
		if len(targets) == 0 || !c.shouldSpread(route) {
			return false
		}
		target := slices.MinFunc(targets, func(a, b *readTarget) int { return cmp.Compare(a.cost, b.cost) })
		if target.cost += c.computeCost(); uint64(target.node) == route.LeaderNodeId {
			return false
		}
		c.follower, target.calls = target.node, append(target.calls, c)
		return true
	})
	for _, target := range targets {
		calls = append(calls, g.forwarder.sendToLeader(target.node, route, target.calls, g.Runtime.Elapsed())...)
	}
	return calls
}

// listReadTargets begins with a random voter, which wins a tie.
func (g *Gateway) listReadTargets(route *pb.Route) (targets []*readTarget) {
	members, start := route.Shard.Replicas, int(g.Runtime.Uint64()>>33)
	for offset := range members {
		if member := members[(start+offset)%len(members)]; g.isReadTarget(member) {
			targets = append(targets, &readTarget{node: member.NodeID(), cost: g.forwarder.getReadCost(member.NodeID(), route.Shard.ShardID())})
		}
	}
	return targets
}

// isReadTarget accepts a nil member.
func (g *Gateway) isReadTarget(member *pb.Replica) bool {
	return member.IsVoter() && member.NodeID() != g.Self && !g.forwarder.isSuspect(member.NodeID()) && (g.IsPeerDown == nil || !g.IsPeerDown(member.NodeID()))
}

// getReadCost returns about the cost of the reads of shard that node has not answered, or that wait for its credit.
func (f *forwarder) getReadCost(node ids.NodeID, shard ids.ShardID) (cost int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, class := range []admission.Class{admission.CheapReads, admission.CostlyReads} {
		if reads := f.flows.flows[flowKey{node, shard, class}]; reads != nil {
			if cost += reads.window.GetInFlightCost(); reads.hasBacklog() {
				cost += reads.queue.Len()
			}
		}
	}
	return cost
}

// findSpreadRoute returns nil unless the flow with key still carries spread reads to a follower.
func (g *Gateway) findSpreadRoute(key flowKey, now time.Duration) *pb.Route {
	route := g.Routes.Get(key.shard)
	if route == nil || !g.busyShards.IsBusy(key.shard, key.class, now) || !g.isReadTarget(route.Shard.FindReplicaOnNode(key.node)) {
		return nil
	}
	return route
}
