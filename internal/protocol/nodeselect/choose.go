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
	// Nodes that are neither replicas nor relays get the requests of at most
	// maxForwardedLeaderCount leaders within forwardedLeaderDuration.
	maxForwardedLeaderCount = 4
	forwardedLeaderDuration = 10 * time.Second
	// maxForwarderCount bounds the number of those nodes, each of which must dial the leaders,
	// and the connections opened for a key with no known route.
	maxForwarderCount = 3
)

// Call is the state of one request across its attempts.
type Call struct {
	// Request is set before the first attempt.
	Request *pb.Request
	// RequestBytes is about the size of Request, once it has been sent.
	RequestBytes int
	// Suspect is set in a probe, which must go through another node.
	Suspect *Node
	// stalledLeader is the leader for which a probe's stalled attempt was meant, or nil.
	stalledLeader *Node
	// isConfirmation marks the second, larger probe of a link.
	isLinkProbe, isConfirmation bool

	// Node and SentAt describe the latest attempt.
	Node   *Node
	SentAt time.Duration
	// route and relayed are as of the latest Choose. Either may be nil.
	route   *pb.Route
	relayed *relayedShard

	// newestRoute is valid while Selector.RouteUpdateCount equals routeUpdateCount.
	newestRoute      *pb.Route
	routeUpdateCount uint64

	// failedNode could not serve the previous attempt.
	failedNode   *Node
	failureCount int
	// isCharged says that the budget has paid for abandoning an attempt.
	isCharged bool
	// relayStallStart is when the stall behind the latest probe began, or zero if that was not on a relay.
	relayStallStart time.Duration
}

// GetShardID returns the shard for which Choose last decided, or zero if it knew no route.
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
func (s *Selector) PrepareCall(call *Call) { s.findRoute(call) }

// Choose returns the node for call's next attempt. Unless that node IsReady, the
// call must wait and ask again: when that node's dial ends, and periodically.
func (s *Selector) Choose(call *Call, now time.Duration) *Node {
	return s.applyResponseBypass(call, s.chooseByRoute(call, now), now)
}

func (s *Selector) chooseByRoute(call *Call, now time.Duration) *Node {
	call.route, call.relayed = s.findRoute(call), nil
	shard := call.GetShardID()
	if call.failedNode != nil {
		// The key may belong to a child of the shard that the node failed.
		call.failedNode.avoidForShard(shard, now)
	}
	switch {
	case call.Suspect != nil:
		return s.chooseForProbe(call, now)
	case call.route == nil:
		return s.chooseWithoutRoute(call, now)
	}

	var preferred, substitute *Node
	if call.relayed = s.relays.find(shard, now); call.relayed != nil {
		preferred = s.pickRelay(call.relayed, shard, now)
	} else {
		preferred = s.getLeader(call.route)
	}
	if preferred.isUsable(shard, now) {
		return preferred
	}
	candidates := s.listCandidates(call.route, call.relayed)
	if substitute = findUsable(candidates, shard, now); substitute == nil && s.mayUseAnyNode(call.route, candidates, now) {
		substitute = s.findAnyUsable(shard, now)
	}
	if substitute != nil {
		s.dialLater(preferred, s.getDialSpread(call, substitute), now)
		return substitute
	}
	if awaited := s.dials.awaitDial(append([]*Node{preferred}, candidates...), now); awaited != nil {
		return awaited
	}
	if len(s.ready) == 0 {
		return s.awaitAnyDial(now)
	}
	// Every reachable node has failed this shard, so they take turns.
	if !slices.ContainsFunc(candidates, (*Node).IsReady) && s.mayUseAnyNode(call.route, candidates, now) {
		candidates = s.listForwarders(now)
	}
	return findLeastAvoided(candidates, shard)
}

// getDialSpread returns the time within which to dial the node that call prefers to substitute.
func (s *Selector) getDialSpread(call *Call, substitute *Node) time.Duration {
	if call.relayed == nil {
		return leaderDialSpread
	} else if substitute == s.getLeader(call.route) {
		return relayDialSpread
	}
	// Clients connect to random endpoints, so the relays among those share the load meanwhile.
	spread := relayDialSpread
	for _, ranked := range call.relayed.ranking {
		if node := s.getNode(ranked.id); ranked.isRelay && node != nil && node.Index < s.dials.endpointCount {
			spread += relayDialSpread
		}
	}
	return spread
}

func (s *Selector) chooseWithoutRoute(call *Call, now time.Duration) *Node {
	if call.Request.GetRoutes == nil && len(s.ready) > 0 && !s.pages.admitUnrouted(call.Request.FirstKey(), now) {
		return nil
	}
	node := s.findAnyUsable(0, now)
	if node == nil && len(s.ready) < maxForwarderCount {
		node = s.awaitAnyDial(now)
	}
	if node == nil {
		return findLeastAvoided(s.listForwarders(now), 0)
	}
	return node
}

// listCandidates returns the nodes that are connected to the shard's leader anyway:
// its relays, if any, and its replicas. Clients and shards differ in the order.
func (s *Selector) listCandidates(route *pb.Route, relayed *relayedShard) []*Node {
	replicas := route.GetShard().GetReplicas()
	nodes := make([]*Node, 0, len(replicas))
	add := func(id ids.NodeID) {
		if node := s.getNode(id); node != nil {
			nodes = append(nodes, node)
		}
	}
	if relayed != nil {
		for _, ranked := range relayed.ranking {
			add(ranked.id)
		}
	}
	for index := range replicas {
		add(replicas[(s.options.Seed>>1+route.Shard.Id+uint64(index))%uint64(len(replicas))].NodeID())
	}
	return nodes
}

// mayUseAnyNode reports whether a node other than candidates may forward to the route's leader.
func (s *Selector) mayUseAnyNode(route *pb.Route, candidates []*Node, now time.Duration) bool {
	if s.dials.reachesOnlyEndpoints(now) {
		return true
	}
	// Once a connected candidate has failed, the shard is the likely cause, and further dials would slow its leader more.
	if slices.ContainsFunc(candidates, (*Node).IsReady) {
		return false
	}
	leader := ids.NodeID(route.LeaderNodeId)
	maps.DeleteFunc(s.forwardedLeaders, func(_ ids.NodeID, until time.Duration) bool { return until <= now })
	if s.forwardedLeaders[leader] != 0 || len(s.forwardedLeaders) < maxForwardedLeaderCount {
		s.forwardedLeaders[leader] = now + forwardedLeaderDuration
		return true
	}
	return !slices.ContainsFunc(candidates, func(node *Node) bool { return node.failureCount == 0 })
}

// listForwarders returns the oldest connections, because those change least often.
func (s *Selector) listForwarders(now time.Duration) []*Node {
	if s.dials.reachesOnlyEndpoints(now) {
		return s.ready
	}
	return s.ready[:min(len(s.ready), maxForwarderCount)]
}

// findAnyUsable spreads the shards over the forwarders, so that no node gets a whole backlog.
func (s *Selector) findAnyUsable(shard ids.ShardID, now time.Duration) *Node {
	nodes := s.listForwarders(now)
	if len(nodes) == 0 {
		return nil
	}
	offset := uint64(shard) % uint64(len(nodes))
	return cmp.Or(findUsable(nodes[offset:], shard, now), findUsable(nodes[:offset], shard, now))
}

func findUsable(nodes []*Node, shard ids.ShardID, now time.Duration) *Node {
	for _, node := range nodes {
		if node.isUsable(shard, now) {
			return node
		}
	}
	return nil
}

func findLeastAvoided(nodes []*Node, shard ids.ShardID) (best *Node) {
	for _, node := range nodes {
		if node.IsReady() && (best == nil || node.getPath(shard).avoidedUntil < best.getPath(shard).avoidedUntil) {
			best = node
		}
	}
	return best
}

// BeginAttempt records that call is sent to node, which Choose has just returned,
// and sets the generation and the advice ID of its request.
func (s *Selector) BeginAttempt(call *Call, node *Node, now time.Duration) {
	call.Node, call.SentAt, node.lastUsed = node, now, now
	request := call.Request
	request.Generation, request.RelayAdviceId = UnknownGeneration, s.relays.getAdviceID(call.relayed)
	switch {
	case call.Suspect != nil || request.GetRoutes != nil:
		request.RelayAdviceId = 0
	case call.route == nil:
		s.pages.unroutedCount++
	case call.relayed != nil || node == s.getLeader(call.route):
		// Any other node may have become the leader, which only a route would say.
		request.Generation = call.route.Shard.Generation
	}
	if relayed := call.relayed; relayed != nil && relayed.node != node {
		relayed.node, relayed.progress = node, progress{}
	}
	progress := call.getProgress()
	progress.unservedSince = cmp.Or(progress.unservedSince, now)
}
