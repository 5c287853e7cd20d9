package gateway

import (
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// routeQueryID is the ID of a forward for whose reply no call waits.
const routeQueryID = 0

const (
	// maxRouteQueryCount bounds the queries of one tick. The oldest calls go first.
	maxRouteQueryCount = 8
	// maxQueriedRouteCount covers all children of one split.
	maxQueriedRouteCount = 64
)

// routeQuery asks for the routes in the range of route, which has a late call on node.
type routeQuery struct {
	route *pb.Route
	node  ids.NodeID
}

// addRouteQuery allows one query for each shard, and none from a member, which hears of a new leader through Raft.
func (g *Gateway) addRouteQuery(queries []routeQuery, query routeQuery) []routeQuery {
	shard := query.route.GetShard()
	if len(queries) == maxRouteQueryCount || len(shard.GetReplicas()) < 2 || shard.ShardID() == ids.SystemShard ||
		shard.FindReplicaOnNode(g.Self) != nil || slices.ContainsFunc(queries, func(other routeQuery) bool { return other.route == query.route }) {
		return queries
	}
	return append(queries, query)
}

// queryRoute asks another member for the leader of a late call's shard.
// A slow leader names its successor only after the rest of its backlog.
func (g *Gateway) queryRoute(late routeQuery) {
	others := slices.DeleteFunc(slices.Clone(late.route.Shard.Replicas), func(member *pb.Replica) bool { return member.NodeID() == late.node })
	node := others[g.Runtime.Uint64()%uint64(len(others))].NodeID()
	isDue, needsProbe := g.forwarder.claimRouteQuery(node, g.Runtime.Elapsed())
	if isDue {
		g.requestRoutes(node, late.route.Shard)
	}
	if needsProbe {
		g.requestReply(node)
	}
}

// claimRouteQuery paces the queries to a node that answers slowly or not at all, as claimProbe does.
// Their replies do not name their sender, so a probe renews its round trip.
func (f *forwarder) claimRouteQuery(node ids.NodeID, now time.Duration) (isDue, needsProbe bool) {
	const roundTripLifetime = time.Second
	f.mu.Lock()
	defer f.mu.Unlock()
	peer := f.getPeerLocked(node)
	if isDue = now-peer.queryTime >= peer.probes.getPace().Truncate(probeInterval); isDue {
		peer.queryTime = now
	}
	return isDue, (peer.replyTime == 0 || now-peer.replyTime > roundTripLifetime) && peer.probes.claimProbe(now)
}

// requestRoutes asks node for its routes in the range of shard.
func (g *Gateway) requestRoutes(node ids.NodeID, shard *pb.Shard) {
	query := &pb.Request{GetRoutes: &pb.GetRoutesRequest{Start: shard.Start, End: shard.End, Limit: maxQueriedRouteCount}}
	encoded, _ := query.MarshalVT() // cannot fail
	g.Send(node, &peerpb.Message{Forward: &peerpb.Forward{Id: routeQueryID, Requests: [][]byte{encoded}}})
}

func (g *Gateway) receiveRoutes(responses []*pb.Response) {
	for _, response := range responses {
		if g.learnRoutes(response.Routes) {
			g.forwarder.expire()
			g.NotifyChange()
		}
	}
}
