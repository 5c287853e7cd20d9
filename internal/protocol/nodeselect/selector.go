// Package nodeselect decides to which node a client sends each attempt, which
// nodes it dials and when, and when it leaves a node that does not answer. It has
// no clock, goroutine or socket, so the Go client and the simulation run the same rules.
//
// Thousands of clients see the same event at the same moment: a surge, a cutover,
// a failure. So every rule is judged by what all of them do together:
//
//   - A client connects to two home gateways when it starts, and sends everything through
//     the first. So none of those events causes a dial (gateways.go).
//   - Only the busiest clients dial leaders. The nodes say how busy that is.
//   - A client leaves a node that says it reaches no leader, or whose ping another
//     node's has overtaken, and never one that is only slow to serve (paths.go).
//
// All times are positive readings of one monotonic clock. See journal/home-gateways.md.
package nodeselect

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/readspread"
	"github.com/finchline/splitkv/internal/protocol/retry"
	"github.com/finchline/splitkv/internal/protocol/routing"
)

// keptConnectionCount leaves a client another path when two nodes fail.
const keptConnectionCount = 3

// Options configures a Selector.
type Options struct {
	// Endpoints are the addresses that the client knows at first.
	Endpoints []string
	// AttemptTimeout scales the detection of a failed path.
	AttemptTimeout time.Duration
	// Budget pays for repeating an attempt that the leader may hold.
	Budget *retry.Budget
	Seed   uint64
}

// Node is at most one connection to an address.
type Node struct {
	Address string
	// Index counts a Selector's nodes from zero, so its owner can keep their connections in a slice.
	Index int
	// primary is set in a bulk connection, which is that node's bulk.
	primary, bulk *Node
	// These outlast a connection, because the next would use the same link.
	closures, bypasses backoff
	bypassedUntil      time.Duration
	detour             leaderDetour
	// isWatched says that the node is in pathWatcher.nodes.
	isWatched bool
	nodeState
}

// nodeState is reset whenever a connection becomes ready or fails.
type nodeState struct {
	phase phase
	dialState
	// id and release are those of the node that the connection reached.
	id            ids.NodeID
	release       ids.Release
	path          pathState
	advice        advice
	shardFailures map[ids.ShardID]failureSeries
	// failedShardCount shards have failed since the node last served any, the last at shardFailureTime.
	failedShardCount     int
	shardFailureTime     time.Duration
	nextRouteRequestTime time.Duration
	// isInitial is set for a connection that no request asked for.
	isInitial bool
	lastUsed  time.Duration
}

type phase uint8

const (
	phaseIdle phase = iota
	phasePlanned
	phaseDialing
	phaseReady
)

// IsReady reports whether n, which may be nil, has a connection.
func (n *Node) IsReady() bool { return n != nil && n.phase == phaseReady }

// Selector holds one client's knowledge of routes and nodes. It is not safe for
// concurrent use, but Routes and PrepareCall are.
type Selector struct {
	Routes *routing.Table
	// RouteUpdateCount counts the routes adopted.
	RouteUpdateCount atomic.Uint64

	options Options
	random  *rand.Rand

	// nodes has the endpoints first. Only nodeCount includes bulk connections.
	nodes, ready []*Node
	nodeCount    int
	byAddress    map[string]*Node
	// advertised has the address at which each node is said to be, and reached the one at which it is.
	advertised, reached map[ids.NodeID]*Node

	dials dialPlanner
	pages routePager
	paths pathWatcher
	grant directGrant
	// busyShards has those whose reads go to any voter.
	busyShards readspread.Table
	// gateways are as a node last ranked them.
	gateways                                         []ids.NodeID
	homeRepairTime, bulkEndTime, nextLeaderQueryTime time.Duration
	memberQueryTime                                  time.Duration
}

// New returns a Selector with no route and no connection.
func New(options Options) *Selector {
	s := &Selector{
		Routes: routing.NewTable(), options: options, random: rand.New(rand.NewPCG(options.Seed, 0)),
		byAddress: map[string]*Node{}, advertised: map[ids.NodeID]*Node{}, reached: map[ids.NodeID]*Node{},
		dials: dialPlanner{nextTime: Never},
		paths: pathWatcher{nextTime: Never},
	}
	for _, endpoint := range options.Endpoints {
		s.AddNode(endpoint)
	}
	s.dials.endpointCount = len(s.nodes)
	return s
}

// AddNode returns the Node of address, which it adds if it is new.
func (s *Selector) AddNode(address string) *Node {
	node := s.byAddress[address]
	if node == nil {
		// address may alias a large buffer.
		node = &Node{Address: strings.Clone(address), Index: s.nodeCount}
		s.nodeCount++
		s.nodes, s.byAddress[node.Address] = append(s.nodes, node), node
	}
	return node
}

// getNode returns nil if no address of the node is known, or another node answers there.
func (s *Selector) getNode(id ids.NodeID) *Node {
	if node := s.reached[id]; node != nil {
		return node
	}
	if node := s.advertised[id]; node != nil && node.id == 0 {
		return node
	}
	return nil
}

// getLeader accepts a nil route.
func (s *Selector) getLeader(route *pb.Route) *Node {
	return s.getNode(ids.NodeID(route.GetLeaderNodeId()))
}

// learnAddress keeps an address that works, because addresses carry no version.
func (s *Selector) learnAddress(id ids.NodeID, address string) {
	if known := s.advertised[id]; address != "" && (!known.IsReady() || known.id != 0 && known.id != id) {
		s.advertised[id] = s.AddNode(address)
	}
}

// LearnRoute reports whether route is newer than the known one.
func (s *Selector) LearnRoute(route *pb.Route) bool {
	for index, replica := range route.GetShard().GetReplicas() {
		if index < len(route.Addresses) {
			s.learnAddress(replica.NodeID(), route.Addresses[index])
		}
	}
	if !s.Routes.UpdateWithCopy(route) {
		return false
	}
	s.RouteUpdateCount.Add(1)
	return true
}

// Greeting is what a node says when it accepts a connection.
type Greeting struct {
	NodeID   ids.NodeID
	Release  ids.Release
	Gateways []*peerpb.Gateway
}

// MarkReady records a new connection to node.
func (s *Selector) MarkReady(node *Node, greeting Greeting, now time.Duration) {
	s.dials.finishDial(node, true, now)
	state := nodeState{phase: phaseReady, id: greeting.NodeID, release: greeting.Release, isInitial: node.phase == phaseIdle}
	if node.phase == phaseDialing {
		state.path.pongTime, state.path.roundTrip = now, (now-node.dialTime)/handshakeRoundTrips
	}
	if node.nodeState = state; node.primary == nil {
		if len(s.ready) == 0 {
			s.postponeMemberQuery(now)
		}
		s.ready, s.reached[node.id] = append(s.ready, node), node
		s.learnGateways(greeting.Gateways, now)
	}
}

// MarkFailed records a failed dial or a lost connection.
func (s *Selector) MarkFailed(node *Node, now time.Duration) {
	s.dials.finishDial(node, false, now)
	s.paths.unansweredCount -= node.path.sentCount - node.path.answeredCount
	if node.IsReady() {
		s.expediteMemberQuery(now)
		s.homeRepairTime = now + homeRepairDelay + s.drawDuration(homeRepairDelay)
		s.ready = slices.DeleteFunc(s.ready, func(other *Node) bool { return other == node })
	}
	if s.reached[node.id] == node {
		delete(s.reached, node.id)
		if index := slices.IndexFunc(s.ready, func(other *Node) bool { return other.id == node.id }); index >= 0 {
			s.reached[node.id] = s.ready[index]
		}
	}
	node.nodeState = nodeState{dialState: dialState{
		failureCount: node.failureCount + 1, redialTime: now + GetRedialDelay(node.failureCount, s.random.Float64()),
	}}
	s.keepConnected(now)
}

// FindSurplus returns a connection that the client no longer needs, or nil. Its
// first connections only serve as other paths, until it has enough that it chose.
func (s *Selector) FindSurplus(now time.Duration) *Node {
	index := slices.IndexFunc(s.ready, func(node *Node) bool {
		return node.isInitial && now-node.lastUsed > s.options.AttemptTimeout && !slices.Contains(s.gateways, node.id)
	})
	if index < 0 || len(s.ready) <= keptConnectionCount {
		return nil
	}
	return s.ready[index]
}

// MarkClosed records that the client has closed a working connection.
func (s *Selector) MarkClosed(node *Node, now time.Duration) {
	memberQueryTime := s.memberQueryTime
	s.MarkFailed(node, now)
	node.failureCount, node.redialTime, s.memberQueryTime = 0, 0, memberQueryTime
}

func (s *Selector) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}
