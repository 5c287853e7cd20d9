package gateway

import (
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// routeQueryID is the ID of a forward for whose reply no call waits.
const routeQueryID = 0

// canQueryRoute is false for a member of the shard, which hears of a new leader through Raft.
func (g *Gateway) canQueryRoute(route *pb.Route) bool {
	shard := route.GetShard()
	return len(shard.GetReplicas()) > 1 && shard.ShardID() != ids.SystemShard && shard.FindReplicaOnNode(g.Self) == nil
}

// queryRoute asks another member for the leader of a late forward's shard.
// A slow leader names its successor only after the rest of its backlog.
func (g *Gateway) queryRoute(late *forward) {
	shard := late.route.Shard
	others := slices.DeleteFunc(slices.Clone(shard.Replicas), func(member *pb.Replica) bool { return member.NodeID() == late.node })
	query := &pb.Request{GetRoutes: &pb.GetRoutesRequest{Start: shard.Start, Limit: 1}}
	g.Send(others[g.Runtime.Uint64()%uint64(len(others))].NodeID(),
		&peerpb.Message{Forward: &peerpb.Forward{Id: routeQueryID, Requests: []*pb.Request{query}}})
}

func (g *Gateway) receiveRoutes(responses []*pb.Response) {
	for _, response := range responses {
		if slices.ContainsFunc(response.Routes, g.learnRoute) {
			g.forwarder.expire()
			g.waiting.notifyChange()
		}
	}
}
