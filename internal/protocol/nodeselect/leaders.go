package nodeselect

import (
	"math"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/retry"
)

// What costs a node its leadership, such as packet loss, may also keep it from passing its requests
// on. So the few clients that send to leaders do as a gateway does: for a late request, they ask
// another node for the route. That node answers from its cache, which gives no leader any work.

const (
	// LeaderQueryID is the ID of every such query, and of no attempt.
	LeaderQueryID = math.MaxUint64
	// maxQueriedRouteCount covers all children of one split.
	maxQueriedRouteCount = 64
)

// AttemptAction says what to do about an unanswered attempt.
type AttemptAction struct {
	MustRepeat bool
	// Query, if set, must be sent to QueryTarget.
	Query       *pb.Request
	QueryTarget *Node
}

// GetAttemptCheckTime returns when call's attempt next needs CheckAttempt, or Never.
func (s *Selector) GetAttemptCheckTime(call *Call, now time.Duration) time.Duration {
	if !call.isDirect || call.route.GetLeaderNodeId() != uint64(call.Node.id) {
		return Never
	}
	return max(call.SentAt+2*s.GetPingDelay(), now+(now-call.SentAt)/4)
}

// CheckAttempt repeats an attempt only if its leader has been deposed.
func (s *Selector) CheckAttempt(call *Call, now time.Duration) AttemptAction {
	route, leader := s.findRoute(call), call.Node.getPrimary()
	if route.GetLeaderNodeId() != uint64(call.Node.id) && route.GetTerm() > call.route.GetTerm() {
		return AttemptAction{MustRepeat: s.options.Budget.Withdraw(retry.CauseFailover)}
	}
	if route == nil || now < s.nextLeaderQueryTime || s.grant.grantedCount < minDirectRequests {
		return AttemptAction{}
	}
	s.nextLeaderQueryTime = now + s.GetPingDelay()/2
	others := slices.DeleteFunc(s.appendGateways(s.listReplicas(route)), func(node *Node) bool { return node == leader })
	target := findUsable(others, route.Shard.ShardID(), now)
	if target == nil {
		return AttemptAction{}
	}
	s.countSent(target, now)
	query := &pb.GetRoutesRequest{Start: route.Shard.Start, End: route.Shard.End, Limit: maxQueriedRouteCount}
	return AttemptAction{Query: &pb.Request{Id: LeaderQueryID, GetRoutes: query}, QueryTarget: target}
}
