package gateway

import (
	"cmp"
	"slices"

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
	var lists routeLists
	var informed *origin
	for _, element := range calls {
		c := element.(*call)
		if c.Generation == 0 || c.Generation == route.Shard.Generation {
			continue
		}
		// A forwarding node learns the siblings from any one response.
		if c.routes = g.listRoutes(&lists, route, c); c.forwarder != 0 && c.origin == informed {
			c.routes = c.routes[:1]
		}
		informed = c.origin
		g.RedirectCount.Add(1)
	}
}

// routeLists keeps the last results of listRoutes, for the calls of one batch to share.
type routeLists struct {
	route                *pb.Route
	single, withSiblings []*pb.Route
	// creation is the latest split that the shard's local replica knows, if any.
	creation *pb.Split
}

// listRoutes returns route. If the sender of c has not heard of the split that
// created its shard, the routes of up to 63 siblings follow.
func (g *Gateway) listRoutes(lists *routeLists, route *pb.Route, c *call) []*pb.Route {
	if lists.route != route {
		*lists = routeLists{route: route, single: []*pb.Route{g.WithAddresses(route)}}
		if local := g.GetReplica(route.Shard.ShardID()); local != nil {
			lists.creation = local.View().Split
		}
	}
	if c.Generation > lists.creation.GetParentGeneration() {
		return lists.single
	}
	if lists.withSiblings == nil {
		lists.withSiblings = slices.Clone(lists.single)
		for _, id := range lists.creation.ListChildIDs() {
			if sibling := g.Routes.Get(id); sibling != nil && id != route.Shard.ShardID() {
				lists.withSiblings = append(lists.withSiblings, g.WithAddresses(sibling))
			}
		}
	}
	return lists.withSiblings
}

// learnRoutes reports whether any of routes was new.
func (g *Gateway) learnRoutes(routes []*pb.Route) (hasLearned bool) {
	for _, route := range routes {
		hasLearned = g.learnRoute(route) || hasLearned
	}
	return hasLearned
}

// learnRoute copies route, because it may alias a large network buffer.
func (g *Gateway) learnRoute(route *pb.Route) bool {
	if known := g.Routes.Get(route.GetShard().ShardID()); route.GetShard() == nil ||
		known != nil && known.Shard.Generation >= route.Shard.Generation && known.Term >= route.Term {
		return false
	}
	return g.Routes.Update(&pb.Route{Shard: route.Shard.CloneVT(), LeaderNodeId: route.LeaderNodeId, Term: route.Term})
}
