package nodeselect

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// A client must outlive all the nodes that it knew, also if it only watches or is idle.
// Requests teach it no address then, and it cannot dial a node of which it has not heard.

const (
	// A client asks for addresses after one to two memberQueryInterval, and within lostNodeQueryDelay of a lost connection.
	memberQueryInterval = 10 * time.Second
	lostNodeQueryDelay  = 2 * time.Second
	// memberRouteCount routes name the addresses.
	memberRouteCount = 4
)

// GetMemberQueryTime returns when to call TakeMemberQuery. Any other method may change it.
func (s *Selector) GetMemberQueryTime() time.Duration {
	if !s.IsConnected() {
		return Never
	}
	return s.memberQueryTime
}

// TakeMemberQuery returns a query that must be sent to target, or nil.
func (s *Selector) TakeMemberQuery(now time.Duration) (target *Node, query *pb.Request) {
	if now < s.GetMemberQueryTime() {
		return nil, nil
	}
	s.postponeMemberQuery(now)
	s.repairHomes(now)
	target = s.ready[s.random.IntN(len(s.ready))]
	s.countSent(target, now)
	return target, &pb.Request{Id: LeaderQueryID, GetRoutes: &pb.GetRoutesRequest{Limit: memberRouteCount}}
}

// postponeMemberQuery spreads the clients by their seeds.
func (s *Selector) postponeMemberQuery(now time.Duration) {
	s.memberQueryTime = now + memberQueryInterval + time.Duration(s.options.Seed%uint64(memberQueryInterval))
}

func (s *Selector) expediteMemberQuery(now time.Duration) {
	s.memberQueryTime = min(s.memberQueryTime, now+time.Duration(s.options.Seed%uint64(lostNodeQueryDelay)))
}

// Addresses has the known addresses, from the likeliest to serve to the least likely.
type Addresses struct {
	// Connected have a working connection.
	Connected []string
	// Current are those at which nodes are said to be, and the endpoints, unless they have failed.
	Current []string
	Others  []string
}

// ListAddresses returns the addresses of the endpoints, and of the nodes that the Selector has learned.
func (s *Selector) ListAddresses(now time.Duration) (addresses Addresses) {
	isAdvertised := make([]bool, s.nodeCount)
	for _, node := range s.advertised {
		isAdvertised[node.Index] = true
	}
	for index, node := range s.nodes {
		switch {
		case node.IsReady() && !node.isBypassed(now):
			addresses.Connected = append(addresses.Connected, node.Address)
		case node.failureCount == 0 && (index < s.dials.endpointCount || isAdvertised[node.Index]):
			addresses.Current = append(addresses.Current, node.Address)
		default:
			addresses.Others = append(addresses.Others, node.Address)
		}
	}
	return addresses
}

// CountAddresses returns the number of addresses in ListAddresses.
func (s *Selector) CountAddresses() int { return len(s.nodes) }

// IsConnected reports whether any node is ready.
func (s *Selector) IsConnected() bool { return len(s.ready) > 0 }

// Reconnect dials as for a request that has no connection.
func (s *Selector) Reconnect(now time.Duration) { s.awaitGatewayDial(now) }
