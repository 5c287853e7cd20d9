package client

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

const (
	// A cutover shows a new leader to thousands of clients at once. Each keeps
	// using its old connection, and dials the leader at a random moment within
	// leaderDialSpread, or sooner if it has sent maxForwardedCount requests.
	leaderDialSpread  = 2 * time.Second
	maxForwardedCount = 32
	// dialStagger is how long calls wait for one dial before another node is dialed too.
	dialStagger = 250 * time.Millisecond
	// maxProbedNodeCount bounds the connections opened for a key with no known route.
	maxProbedNodeCount = 3

	minRedialBackoff = 50 * time.Millisecond
	maxRedialBackoff = time.Second
	// avoidDuration is how long a shard's requests bypass a node that could not serve one.
	avoidDuration = time.Second
)

// node is one address, with at most one connection.
type node struct {
	address string
	nodeState
}

// nodeState is reset whenever a connection becomes ready or fails.
type nodeState struct {
	connection     *connection // nil unless ready
	dialing        bool        // a dial is running or scheduled
	expediteDial   func()      // set while a dial is scheduled
	forwardedCount int         // requests sent elsewhere since the dial was scheduled
	failureCount   int         // since it was last ready
	redialAt       time.Duration
	avoidedUntil   map[ids.ShardID]time.Duration
}

// avoidForShard sends the route's requests elsewhere for a while. A leader that
// is cut off from its peers still talks to clients, and knows no better route.
func (n *node) avoidForShard(route *pb.Route, now time.Duration) {
	if n.avoidedUntil == nil {
		n.avoidedUntil = map[ids.ShardID]time.Duration{}
	}
	n.avoidedUntil[route.GetShard().ShardID()] = now + avoidDuration
}

func (n *node) isUsable(shard ids.ShardID, now time.Duration) bool {
	return n != nil && n.connection != nil && n.avoidedUntil[shard] <= now
}

// pool chooses the node for each attempt, and decides when to dial. Any node
// forwards any request, so a call waits only if no connection is usable.
type pool struct {
	byAddress map[string]*node
	byID      map[ids.NodeID]*node
	ready     []*node
	// startDial dials after delay, or once the returned function is called. It
	// ends with markReady or markFailed.
	startDial func(n *node, delay time.Duration) (expedite func())
	// staggerUntil is set while calls wait for a recent dial.
	staggerUntil time.Duration
}

func newPool(endpoints []string, startDial func(*node, time.Duration) func()) pool {
	p := pool{byAddress: map[string]*node{}, byID: map[ids.NodeID]*node{}, startDial: startDial}
	for _, endpoint := range endpoints {
		p.addNode(endpoint)
	}
	return p
}

func (p *pool) addNode(address string) *node {
	if p.byAddress[address] == nil {
		p.byAddress[address] = &node{address: address}
	}
	return p.byAddress[address]
}

// learnAddresses records the route's addresses. One that works is kept,
// because addresses carry no version and the route may be old.
func (p *pool) learnAddresses(route *pb.Route) {
	for index, replica := range route.GetShard().GetReplicas() {
		known := p.byID[replica.NodeID()]
		if index < len(route.Addresses) && route.Addresses[index] != "" && (known == nil || known.connection == nil) {
			p.byID[replica.NodeID()] = p.addNode(route.Addresses[index])
		}
	}
}

// getLeader returns nil if the route's leader is unknown.
func (p *pool) getLeader(route *pb.Route) *node { return p.byID[ids.NodeID(route.GetLeaderNodeId())] }

// chooseNode returns a connected node for route, which may be nil, or nil if
// the caller should wait for a dial.
func (p *pool) chooseNode(route *pb.Route, now time.Duration) *node {
	shard := route.GetShard().ShardID()
	leader := p.getLeader(route)
	if leader.isUsable(shard, now) {
		return leader
	}
	if forwarder := p.findForwarder(route, now); forwarder != nil {
		if leader != nil && leader.canDial(now) {
			p.scheduleDial(leader, rand.N(leaderDialSpread))
			if leader.forwardedCount++; leader.forwardedCount >= maxForwardedCount {
				leader.dialNow()
			}
		}
		return forwarder
	}

	if now >= p.staggerUntil && p.dialOne(p.listDialCandidates(route), now) {
		p.staggerUntil = now + dialStagger
	}
	if now < p.staggerUntil || len(p.ready) == 0 {
		return nil
	}
	// Every reachable node has failed this shard, so they take turns.
	return slices.MinFunc(p.ready, func(a, b *node) int { return cmp.Compare(a.avoidedUntil[shard], b.avoidedUntil[shard]) })
}

// listReplicas returns nil for each replica whose address is unknown.
func (p *pool) listReplicas(route *pb.Route) (nodes []*node) {
	for _, replica := range route.GetShard().GetReplicas() {
		nodes = append(nodes, p.byID[replica.NodeID()])
	}
	return nodes
}

// findForwarder prefers a replica, which is the first to hear of a new leader.
func (p *pool) findForwarder(route *pb.Route, now time.Duration) *node {
	shard := route.GetShard()
	for _, replica := range shard.GetReplicas() {
		if n := p.byID[replica.NodeID()]; n.isUsable(shard.ShardID(), now) {
			return n
		}
	}
	for _, n := range p.ready {
		if n.isUsable(shard.ShardID(), now) {
			return n
		}
	}
	return nil
}

// dialOne dials, at once, the first of the candidates with the fewest failures,
// and reports whether any could be dialed.
func (p *pool) dialOne(candidates []*node, now time.Duration) bool {
	candidates = slices.DeleteFunc(candidates, func(n *node) bool { return n == nil || !n.canDial(now) })
	if len(candidates) == 0 {
		return false
	}
	chosen := slices.MinFunc(candidates, func(a, b *node) int { return a.failureCount - b.failureCount })
	p.scheduleDial(chosen, 0)
	chosen.dialNow()
	return true
}

// listDialCandidates returns the replicas, then the other nodes, in random order.
// Once any node is connected, only replicas qualify: an unavailable shard must
// not make the client dial the whole cluster.
func (p *pool) listDialCandidates(route *pb.Route) []*node {
	candidates := shuffleNodes(p.listReplicas(route))
	if len(p.ready) == 0 || route == nil && len(p.ready) < maxProbedNodeCount {
		candidates = append(candidates, shuffleNodes(slices.Collect(maps.Values(p.byAddress)))...)
	}
	return candidates
}

func shuffleNodes(nodes []*node) []*node {
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

// canDial reports whether a dial could be started or expedited.
func (n *node) canDial(now time.Duration) bool {
	return n.connection == nil && now >= n.redialAt && (!n.dialing || n.expediteDial != nil)
}

func (p *pool) scheduleDial(n *node, delay time.Duration) {
	if !n.dialing {
		n.dialing, n.forwardedCount = true, 0
		n.expediteDial = p.startDial(n, delay)
	}
}

func (n *node) dialNow() {
	n.expediteDial()
	n.expediteDial = nil
}

func (p *pool) markReady(n *node, connection *connection) {
	n.nodeState = nodeState{connection: connection}
	p.ready = append(p.ready, n)
	p.staggerUntil = 0
}

// markFailed records a failed dial or a lost connection.
func (p *pool) markFailed(n *node, now time.Duration) {
	backoff := min(minRedialBackoff<<min(n.failureCount, 16), maxRedialBackoff)
	n.nodeState = nodeState{failureCount: n.failureCount + 1, redialAt: now + backoff/2 + rand.N(backoff)}
	p.ready = slices.DeleteFunc(p.ready, func(other *node) bool { return other == n })
	p.staggerUntil = 0
}
