package gateway

import (
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/protocol/nodeselect"
	"github.com/finchline/splitkv/internal/shard/replica"
)

const (
	// holdTimeout is how long a request waits for a leader at its first node.
	holdTimeout = 2 * time.Second
	// electionWait is how long a member of a leaderless shard waits for its own
	// replica to learn of a leader, before it asks other members or sends a
	// forwarded request back.
	electionWait = 200 * time.Millisecond
)

var noLeader = &pb.Failure{
	Reason: pb.Failure_REASON_UNAVAILABLE, Message: "no leader of the shard is reachable", RetryDelayMs: 50,
}

var handedOver = &pb.Failure{Reason: pb.Failure_REASON_UNAVAILABLE, Message: "the node is slow, and has handed the shard over"}

// dispatch takes ownership of calls, and sends each towards its shard's leader.
func (g *Gateway) dispatch(calls []replica.Call) {
	if len(calls) == 0 {
		return
	}
	// Most batches have one shard, and need no grouping.
	first := calls[0].(*call).findRoute()
	count := 1
	for count < len(calls) && calls[count].(*call).findRoute() == first {
		count++
	}
	if count == len(calls) {
		g.dispatchShard(first, calls)
		return
	}
	routes, groups := []*pb.Route{first}, map[*pb.Route][]replica.Call{first: calls[:count:count]}
	for _, c := range calls[count:] {
		route := c.(*call).findRoute()
		if groups[route] == nil {
			routes = append(routes, route)
		}
		groups[route] = append(groups[route], c)
	}
	for _, route := range routes {
		g.dispatchShard(route, groups[route])
	}
}

// dispatchShard handles calls that share route, which is nil if none is known.
func (g *Gateway) dispatchShard(route *pb.Route, calls []replica.Call) {
	changeCount := g.waiting.changeCount.Load()
	view, local := &replica.View{}, g.GetReplica(route.GetShard().ShardID())
	if local != nil {
		if view = local.View(); view.IsLeader && !view.IsFrozen {
			g.attachRoutes(route, calls)
			g.attachAdvice(calls)
			g.submitCalls(local, route, calls)
			return
		}
		local.ExpectHeartbeat()
		calls = g.submitFollowerReads(local, route, calls)
	} else if route != nil {
		calls = g.forwardFollowerReads(route, calls)
	}
	// A voter that knows no leader expects one soon; a frozen parent expects its children. A learner knows none during its snapshot.
	// Nor does a voter that is not running, such as a child that is still being cut, so it follows the route.
	expectsLeader := route == nil || view.IsFrozen || view.Leader == 0 && route.Shard.FindReplicaOnNode(g.Self).IsVoter() &&
		(local != nil || route.LeaderNodeId == 0 || route.LeaderNodeId == uint64(g.Self))
	// The route of a child has no term until it starts. The calls that its parent hands back may be older than electionWait.
	isFirstLeader := expectsLeader && route.GetTerm() == 0 && route.GetLeaderNodeId() == uint64(g.Self)
	now := g.Runtime.Elapsed()
	isIsolated := expectsLeader && g.isNewlyIsolated(route.GetShard(), now)
	var waiting []replica.Call
	outgoing := calls[:0]
	for _, element := range calls {
		switch c := element.(*call); {
		case now > c.GetDeadline().GetExpiry():
			c.fail(pb.Outcome_OUTCOME_REJECTED, noLeader)
		case isIsolated && c.Generation != 0: // its client keeps routes, and can reach another member
			c.fail(pb.Outcome_OUTCOME_REJECTED, isolated)
		case now-c.arrival >= probeInterval && g.forwarder.isUnreachable(c, route):
			c.fail(pb.Outcome_OUTCOME_REJECTED, unreachable)
		case (expectsLeader || c.isAheadOf(route)) && now-c.arrival < electionWait, isFirstLeader && now-c.arrival-c.creditWait < holdTimeout:
			waiting = append(waiting, c)
		case c.mustReturn && expectsLeader: // the response must name the successor
			waiting = append(waiting, c)
		case c.mustReturn:
			c.fail(pb.Outcome_OUTCOME_REJECTED, handedOver)
		case !c.mayForward() || now-c.arrival-c.creditWait > holdTimeout:
			c.fail(pb.Outcome_OUTCOME_REJECTED, noLeader)
		default:
			outgoing = append(outgoing, c)
		}
	}
	if len(outgoing) > 0 {
		resolutions, others := partitionCalls(outgoing, isFirstHopResolution)
		if len(resolutions) > 0 {
			waiting = append(waiting, g.forwardResolutions(route, view, resolutions, now)...)
		}
		if len(others) > 0 {
			waiting = append(waiting, g.forwardCalls(route, view, others, now)...)
		}
	}
	g.waiting.add(waiting, g.waiting.changeCount.Load() != changeCount)
}

// isAheadOf reports whether another node has forwarded the call to this one as the leader under a newer route.
// That node has applied a cutover first, so returning the call would only cost a round trip.
func (c *call) isAheadOf(route *pb.Route) bool {
	return c.forwarder != 0 && c.Generation != nodeselect.UnknownGeneration && c.Generation > route.GetShard().GetGeneration() &&
		!c.message.GetToFollower()
}

// submitCalls passes calls to their leader on this node.
func (g *Gateway) submitCalls(local *replica.Replica, route *pb.Route, calls []replica.Call) {
	forwarded, own := partitionCalls(calls, func(c replica.Call) bool { return c.(*call).hasSenderCredit() })
	if len(forwarded) > 0 && forwarded[0].(*call).class == admission.UrgentRequests {
		local.Submit(forwarded)
	} else if len(forwarded) > 0 {
		g.batcher.AddCalls(local, forwarded, true)
	}
	if len(own) > 0 {
		g.waiting.add(g.forwarder.sendToLeader(g.Self, route, own, g.Runtime.Elapsed()), true)
	}
}

// prioritizeRejected puts the call with the most rejections under route first, and returns their number.
// That call selects the node, so it must be among those sent.
func prioritizeRejected(route *pb.Route, calls []replica.Call) (rejectionCount int) {
	for index, element := range calls {
		if c := element.(*call); c.rejectedRoute != route {
			c.rejectionCount = 0
		} else if c.rejectionCount > calls[0].(*call).rejectionCount {
			calls[0], calls[index] = calls[index], calls[0]
		}
	}
	return calls[0].(*call).rejectionCount
}

// forwardCalls returns the calls that must wait.
func (g *Gateway) forwardCalls(route *pb.Route, view *replica.View, calls []replica.Call, now time.Duration) []replica.Call {
	rejectionCount := prioritizeRejected(route, calls)
	// Other members have named no better leader. It gets no request while it is suspect, and its first probe may be lost.
	if rejectionCount > 0 {
		g.forwarder.probeSuspect(ids.NodeID(route.GetLeaderNodeId()), now)
	}
	for _, node := range g.listCandidates(route, view, rejectionCount) {
		if uint64(node) == route.LeaderNodeId || node == view.Leader {
			if calls = g.forwarder.sendToLeader(node, route, calls, now); len(calls) == 0 || g.forwarder.isFull(node) {
				break
			}
			continue
		}
		shard, pace := route.Shard.ShardID(), g.forwarder.getPace(node)
		count := min(len(calls), g.searches.getRoom(shard, pace, now))
		unsent := g.forwarder.sendWithoutCredit(node, route, calls[:count])
		g.searches.countCalls(shard, count-len(unsent), pace, now)
		if len(unsent) == 0 {
			return calls[count:]
		}
		calls = append(unsent, calls[count:]...)
	}
	return calls
}

// listCandidates orders the other nodes by how likely each is to lead the shard.
// Repeated rejections rotate through the members, so a stale hint cannot block a request.
func (g *Gateway) listCandidates(route *pb.Route, view *replica.View, rejectionCount int) []ids.NodeID {
	if route == nil {
		return nil
	}
	// A running member hears from the leader itself.
	if view.Leader != 0 && view.Leader != g.Self && rejectionCount%2 == 0 {
		return []ids.NodeID{view.Leader}
	}
	var nodes, suspects, downNodes []ids.NodeID
	members := route.Shard.Replicas
	start := 0
	for index, member := range members {
		if member.NodeId == route.LeaderNodeId {
			start = index
		}
	}
	for offset := range members {
		switch node := members[(start+rejectionCount/2+offset)%len(members)].NodeID(); {
		case node == g.Self:
		case g.IsPeerDown != nil && g.IsPeerDown(node): // A write would wait there for forwardTimeout.
			downNodes = append(downNodes, node)
		case g.forwarder.isSuspect(node):
			suspects = append(suspects, node)
		default:
			nodes = append(nodes, node)
		}
	}
	return slices.Concat(nodes, suspects, downNodes)
}
