package nodeselect

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// UnknownGeneration matches no shard, so the response carries the route.
const UnknownGeneration = math.MaxUint64

const (
	// A shard's requests avoid a node that could not serve one. Only the leader is worth an early return.
	leaderAvoidDuration  = time.Second
	gatewayAvoidDuration = 10 * time.Second
)

// Call is the state of one request across its attempts.
type Call struct {
	// Request is set before the first attempt.
	Request *pb.Request
	// RequestBytes is about the size of Request.
	RequestBytes int

	// Node and SentAt describe the latest attempt.
	Node   *Node
	SentAt time.Duration
	// route, which may be nil, and isDirect are as of the latest Choose or PrepareCall.
	route    *pb.Route
	isDirect bool
	// isSpread says that Choose preferred a follower to a usable leader.
	isSpread bool

	// newestRoute is valid while Selector.RouteUpdateCount equals routeUpdateCount.
	newestRoute      *pb.Route
	routeUpdateCount uint64

	// failedNode could not serve the previous attempt.
	failedNode *Node
}

// GetShardID returns the shard for which Choose or PrepareCall last decided, or zero if it knew no route.
func (c *Call) GetShardID() ids.ShardID { return c.route.GetShard().ShardID() }

// findRoute returns the newest route for call's key. Each look-up in a backlog
// misses the CPU's cache several times, so a call keeps the result.
func (s *Selector) findRoute(call *Call) *pb.Route {
	// The count is read first, so a concurrent update invalidates the result.
	if count := s.RouteUpdateCount.Load(); call.Request.GetRoutes == nil && (call.newestRoute == nil || call.routeUpdateCount != count) {
		call.newestRoute, call.routeUpdateCount = s.Routes.Lookup(call.Request.FirstKey()), count
	}
	return call.newestRoute
}

// PrepareCall looks up a new call's route, which is most of the first Choose's work in a large cluster.
func (s *Selector) PrepareCall(call *Call) { call.route = s.findRoute(call) }

// Choose returns the node for call's next attempt. Unless that node IsReady, the
// call must wait and ask again: when that node's dial ends, and periodically.
func (s *Selector) Choose(call *Call, now time.Duration) *Node {
	s.repairHomes(now)
	call.route = s.findRoute(call)
	shard, leader := call.GetShardID(), s.getLeader(call.route)
	if call.failedNode != nil {
		// The key may belong to a child of the shard that the node failed.
		call.failedNode.recordShardFailure(shard, now)
		call.failedNode = nil
	}
	if call.route == nil && call.Request.GetRoutes == nil && len(s.ready) > 0 && !s.pages.admitUnrouted(call.Request.FirstKey(), now) {
		return nil
	}
	var node *Node
	if call.isDirect = s.grant.allowsLeader(leader, now); call.isDirect {
		node = s.findMember(call.route, leader, now)
		if leader.IsReady() && leader.isDetoured(now) {
			// Only some requests ask for its successor. A route in each response would fill a link that both paths share.
			if call.isDirect = now >= leader.nextRouteRequestTime; call.isDirect {
				leader.nextRouteRequestTime = now + s.GetPingDelay()/4
			}
		}
	}
	if node == nil {
		node = s.findGateway(shard, now)
	}
	if node == nil && !call.isDirect {
		node = s.findBrieflyFailedGateway(shard)
	}
	if node == nil {
		node = s.findLastResort(call.route, now)
	}
	call.isSpread = false
	if call.isDirect && node != nil && node == leader {
		node = s.chooseReader(call, leader, now)
		call.isSpread = node != leader
	}
	return s.chooseConnection(call, node, now)
}

// findMember returns the leader, or else another replica, which hears of a new leader first. It may return nil.
func (s *Selector) findMember(route *pb.Route, leader *Node, now time.Duration) *Node {
	if leader.IsReady() && !leader.isDetoured(now) && !leader.hasFailedShard(route.GetShard().ShardID(), leaderAvoidDuration, now) {
		return leader
	}
	if leader.canDial(now) && s.grant.grantedCount >= minDirectRequests {
		s.dials.planDial(leader, now)
	}
	return findUsable(s.listReplicas(route), route.GetShard().ShardID(), now)
}

// findBrieflyFailedGateway keeps one slow election from making thousands of clients dial the shard's replicas. It may return nil.
func (s *Selector) findBrieflyFailedGateway(shard ids.ShardID) *Node {
	return findLeastRecentlyFailed(slices.DeleteFunc(s.appendGateways(nil), func(node *Node) bool {
		failures := node.shardFailures[shard]
		return node.path.isOvertaken || failures.lastTime-failures.firstTime >= leaderAvoidDuration
	}), shard)
}

// findLastResort follows the failure of every connected gateway.
func (s *Selector) findLastResort(route *pb.Route, now time.Duration) (node *Node) {
	shard, replicas := route.GetShard().ShardID(), s.listReplicas(route)
	if node = findUsable(replicas, shard, now); node != nil {
		return node
	}
	// A client that has lost its homes replaces them. One whose homes reach no leader may be on the wrong side of a partition.
	if len(s.ready) >= homeCount || len(s.gateways) == 0 {
		node = s.dials.awaitDial(replicas, now)
	}
	if node == nil && len(s.ready) < keptConnectionCount {
		node = s.awaitGatewayDial(now)
	}
	if node != nil {
		return node
	}
	return findLeastRecentlyFailed(s.appendGateways(replicas), shard)
}

// findLeastRecentlyFailed lets the connected nodes take turns. Those with a working path go first.
func findLeastRecentlyFailed(nodes []*Node, shard ids.ShardID) (node *Node) {
	getRank := func(n *Node) time.Duration {
		if n.path.isOvertaken {
			return Never
		}
		return n.shardFailures[shard].lastTime
	}
	for _, other := range nodes {
		if other.IsReady() && (node == nil || getRank(other) < getRank(node)) {
			node = other
		}
	}
	return node
}

// listReplicas returns an order that differs between clients and shards.
func (s *Selector) listReplicas(route *pb.Route) (nodes []*Node) {
	replicas := route.GetShard().GetReplicas()
	for index := range replicas {
		if node := s.getNode(replicas[(s.options.Seed>>1+route.Shard.Id+uint64(index))%uint64(len(replicas))].NodeID()); node != nil {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func findUsable(nodes []*Node, shard ids.ShardID, now time.Duration) *Node {
	for _, node := range nodes {
		if node.isUsable(shard, leaderAvoidDuration, now) {
			return node
		}
	}
	return nil
}

// isUsable accepts a nil n.
func (n *Node) isUsable(shard ids.ShardID, avoidDuration, now time.Duration) bool {
	return n.IsReady() && !n.isBypassed(now) && !n.hasFailedShard(shard, avoidDuration, now)
}

func (n *Node) hasFailedShard(shard ids.ShardID, avoidDuration, now time.Duration) bool {
	failures, hasFailed := n.shardFailures[shard]
	return hasFailed && now-failures.lastTime < avoidDuration
}

// failureSeries is a node's failures of one shard since it last served that. It may reach one leader and not another.
type failureSeries struct{ firstTime, lastTime time.Duration }

func (n *Node) recordShardFailure(shard ids.ShardID, now time.Duration) {
	hasEnded := func(_ ids.ShardID, failures failureSeries) bool { return now-failures.lastTime >= gatewayAvoidDuration }
	if n.shardFailures == nil {
		n.shardFailures = map[ids.ShardID]failureSeries{}
	} else if hasEnded(shard, n.shardFailures[shard]) {
		maps.DeleteFunc(n.shardFailures, hasEnded)
	}
	if n.shardFailures[shard].firstTime == 0 {
		n.failedShardCount, n.shardFailureTime = n.failedShardCount+1, now
	}
	n.shardFailures[shard] = failureSeries{cmp.Or(n.shardFailures[shard].firstTime, now), now}
}

// BeginAttempt records that call is sent to node, which Choose has just returned, and sets the routing fields of its request.
func (s *Selector) BeginAttempt(call *Call, node *Node, now time.Duration) {
	call.Node, call.SentAt, node.lastUsed = node, now, now
	s.countSent(node, now)
	s.grant.countRequests(1+call.RequestBytes/bytesPerRequest, now)
	request := call.Request
	request.Generation, request.ViaGateway, request.ToFollower = UnknownGeneration, false, call.isSpread
	switch {
	case request.GetRoutes != nil:
	case call.route == nil:
		s.pages.unroutedCount++
	case !call.isDirect:
		request.Generation, request.ViaGateway = call.route.Shard.Generation, node.release >= ids.Release1
	case uint64(node.id) == call.route.LeaderNodeId || call.isSpread:
		// Any other node may have become the leader, which only a route would say.
		request.Generation = call.route.Shard.Generation
	}
}

// RecordResponse takes every response from node, with a nil call for a ping or an attempt that has ended. It reports whether a route was new.
func (s *Selector) RecordResponse(node *Node, call *Call, response *pb.Response, now time.Duration) (hasNewRoute bool) {
	if s.countAnswered(node, response.Id == PingID, now); response.Id == PingID {
		return false
	}
	s.recordResponseSize(response, now)
	for _, route := range response.Routes {
		hasNewRoute = s.LearnRoute(route) || hasNewRoute
	}
	if call != nil && response.SpreadReads {
		s.busyShards.MarkBusy(call.GetShardID(), call.Request, now)
	}
	if call != nil && response.Failure == nil {
		delete(node.getPrimary().shardFailures, call.GetShardID())
		node.getPrimary().failedShardCount = 0
	}
	// The timeouts of all calls may be too short to see such a response.
	if call == nil && response.Failure.GetReason() == pb.Failure_REASON_UNAVAILABLE && len(response.Routes) > 0 {
		node.getPrimary().recordShardFailure(response.Routes[0].GetShard().ShardID(), now)
	}
	return hasNewRoute
}

// RecordUnavailable notes that call's node reached no leader, or did not answer.
func (s *Selector) RecordUnavailable(call *Call, now time.Duration) {
	// A detour already avoids the leader, and ends when its path works again.
	node := call.Node.getPrimary()
	isDetoured := call.isDirect && node == s.getLeader(call.route) && node.isDetoured(now)
	if !isDetoured && !s.hasNodeBeenElected(call) {
		call.failedNode = node
		call.failedNode.recordShardFailure(call.GetShardID(), now)
	}
}

// hasNodeBeenElected reports whether the attempt's node has become the leader
// since the attempt was sent, and so failed only to forward it. A higher term of the same
// leader is no evidence: it may predate the attempt, and a child's first route has term 0.
func (s *Selector) hasNodeBeenElected(call *Call) bool {
	route, node := s.findRoute(call), call.Node.getPrimary()
	return call.route != nil && route.GetTerm() > call.route.GetTerm() && s.getLeader(route) == node && s.getLeader(call.route) != node
}
