package gateway

import (
	"cmp"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/shard/replica"
)

const maxRoutePageSize = 1024

// listRoutePage answers Request.get_routes.
func (g *Gateway) listRoutePage(query *pb.GetRoutesRequest) []*pb.Route {
	routes := g.Routes.ListFirst(keys.Range{Start: query.Start, End: query.End}, int(min(cmp.Or(query.Limit, maxRoutePageSize), maxRoutePageSize)))
	for index, route := range routes {
		routes[index] = g.WithAddresses(route)
	}
	return routes
}

// attachRoutes gives routes to the calls whose senders used a stale one.
func (g *Gateway) attachRoutes(route *pb.Route, calls []replica.Call) {
	var routes []*pb.Route
	for _, element := range calls {
		c := element.(*call)
		if c.request.Generation == 0 || c.request.Generation == route.Shard.Generation {
			continue
		}
		if routes == nil {
			routes = g.listRoutes(route)
		}
		c.routes = routes
		g.RedirectCount.Add(1)
	}
}

// listRoutes returns route and, if a split created its shard, the siblings' routes.
func (g *Gateway) listRoutes(route *pb.Route) []*pb.Route {
	routes := []*pb.Route{g.WithAddresses(route)}
	if local := g.GetReplica(route.Shard.ShardID()); local != nil {
		for _, id := range local.View().Split.ListChildIDs() {
			if sibling := g.Routes.Get(id); sibling != nil && id != route.Shard.ShardID() {
				routes = append(routes, g.WithAddresses(sibling))
			}
		}
	}
	return routes
}

// learnRoute copies route, because it may alias a large network buffer.
func (g *Gateway) learnRoute(route *pb.Route) bool {
	if known := g.Routes.Get(route.GetShard().ShardID()); route.GetShard() == nil ||
		known != nil && known.Shard.Generation >= route.Shard.Generation && known.Term >= route.Term {
		return false
	}
	return g.Routes.Update(&pb.Route{Shard: route.Shard.CloneVT(), LeaderNodeId: route.LeaderNodeId, Term: route.Term})
}
