package nodeselect

import (
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

const (
	homeCount = 2
	// A new client dials its homes within homeDialSpread. It replaces a lost one after
	// one to two homeRepairDelay, so that the dials do not add to a failover.
	homeDialSpread  = 250 * time.Millisecond
	homeRepairDelay = 5 * time.Second
	// adviceLifetime ends the rates of a node that the client no longer uses. One request then renews them.
	adviceLifetime = 5 * time.Second
	// rateWindow is the time constant of the client's own rate.
	rateWindow = time.Second
	// Each bytesPerRequest of a request or a response count as one more request.
	bytesPerRequest = 1 << 10
	// A client dials leaders only after minDirectRequests in a row were allowed to go to them. So neither
	// a command that sends one request dials, nor do thousands of clients on advice from before a surge.
	minDirectRequests = 32
)

// advice is what a node said in its last batch.
type advice struct {
	minDirectRate, leaderRate uint32
	expiry                    time.Duration
}

// directGrant decides whether the client is among the busiest, which send to leaders themselves.
type directGrant struct {
	// requestRate is per second, as of updateTime.
	requestRate float64
	updateTime  time.Duration
	// minRate is the last min_direct_rate from any node.
	minRate      uint32
	grantedCount int
}

func (g *directGrant) countRequests(requestCount int, now time.Duration) {
	if now > g.updateTime {
		g.requestRate, g.updateTime = g.requestRate*float64(rateWindow)/float64(rateWindow+now-g.updateTime), now
	}
	g.requestRate += float64(requestCount) / rateWindow.Seconds()
	if g.grantedCount += requestCount; g.requestRate < float64(g.minRate) {
		g.grantedCount = 0
	}
}

// allowsLeader accepts a nil leader.
func (g *directGrant) allowsLeader(leader *Node, now time.Duration) bool {
	if leader.IsReady() && now < leader.advice.expiry {
		return g.requestRate >= float64(leader.advice.minDirectRate)
	}
	return g.requestRate >= float64(g.minRate)
}

// RecordAdvice takes the rates in each pb.ResponseBatch from node.
func (s *Selector) RecordAdvice(node *Node, minDirectRate, leaderRate uint32, now time.Duration) {
	node.getPrimary().advice, s.grant.minRate = advice{minDirectRate, leaderRate, now + adviceLifetime}, minDirectRate
}

func (n *Node) getLeaderRate(now time.Duration) uint32 {
	if now >= n.advice.expiry {
		return 0
	}
	return n.advice.leaderRate
}

func (s *Selector) learnGateways(gateways []*peerpb.Gateway, now time.Duration) {
	if len(gateways) == 0 {
		return
	}
	s.gateways = s.gateways[:0]
	for _, gateway := range gateways {
		s.gateways = append(s.gateways, ids.NodeID(gateway.NodeId))
		s.learnAddress(ids.NodeID(gateway.NodeId), gateway.Address)
	}
	s.repairHomes(now)
}

// repairHomes dials the best gateways that have not failed, and redials any better ones.
func (s *Selector) repairHomes(now time.Duration) {
	if now < s.homeRepairTime || len(s.gateways) == 0 {
		return
	}
	s.homeRepairTime = now + homeRepairDelay + s.drawDuration(homeRepairDelay)
	workingCount := 0
	for _, id := range s.gateways {
		node := s.getNode(id)
		if node == nil || workingCount == homeCount {
			continue
		}
		if node.failureCount == 0 {
			workingCount++
		}
		if node.canDial(now) && (len(s.ready) < homeCount || now >= node.getHomeRedialTime()) {
			s.dials.planDial(node, now+s.drawDuration(homeDialSpread))
		}
	}
}

// getHomeRedialTime returns when a client that has other homes next tries n. All clients of a lost zone do that.
func (n *Node) getHomeRedialTime() time.Duration {
	if n.failureCount <= 1 {
		return 0
	}
	return n.redialTime + homeRepairDelay<<min(n.failureCount-1, maxDoublings)
}

// appendGateways appends the connected nodes that may forward any request: the ranked
// gateways, and then the oldest connections, because those change least often.
func (s *Selector) appendGateways(nodes []*Node) []*Node {
	start := len(nodes)
	for _, id := range s.gateways {
		if node := s.reached[id]; node != nil {
			nodes = append(nodes, node)
		}
	}
	for _, node := range s.ready[:min(len(s.ready), keptConnectionCount+1)] {
		if !slices.Contains(nodes[start:], node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// seemsIsolated spares a client that uses many shards one failure for each.
func (n *Node) seemsIsolated(now time.Duration) bool {
	return n.failedShardCount > 1 && now-n.shardFailureTime < gatewayAvoidDuration
}

// findGateway returns the first usable gateway, or the second if the first leads over twice as much. It may return nil.
func (s *Selector) findGateway(shard ids.ShardID, now time.Duration) (first *Node) {
	for _, node := range s.appendGateways(make([]*Node, 0, 8)) {
		switch {
		case !node.isUsable(shard, gatewayAvoidDuration, now), node.seemsIsolated(now):
		case first == nil:
			first = node
		case first.getLeaderRate(now)/2 > node.getLeaderRate(now):
			return node
		default:
			return first
		}
	}
	return first
}

// awaitGatewayDial is awaitDial among the ranked gateways, and once those have failed, among all known nodes.
func (s *Selector) awaitGatewayDial(now time.Duration) *Node {
	var nodes []*Node
	for _, id := range s.gateways {
		if node := s.getNode(id); node != nil && node.failureCount <= 1 {
			nodes = append(nodes, node)
		}
	}
	if awaited := s.dials.awaitDial(nodes, now); awaited != nil {
		return awaited
	}
	return s.awaitAnyDial(now)
}
