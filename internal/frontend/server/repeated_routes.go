package server

import pb "github.com/finchline/splitkv/api/splitkv/v1"

type routeVersion struct{ shardID, generation, term, leaderNodeID uint64 }

func getRouteVersion(route *pb.Route) routeVersion {
	return routeVersion{route.Shard.GetId(), route.Shard.GetGeneration(), route.Term, route.LeaderNodeId}
}

// removeRepeatedRoutes sends a route once in each batch, except with a failure or in a page. At a cutover,
// a client's whole backlog is stale, and the children's routes are many times the size of a write.
// The caller holds mutex until response is queued, so that none without the routes overtakes the one that has them.
func (w *window) removeRepeatedRoutes(response *pb.Response) {
	if len(response.Routes) == 0 || response.Version == 0 && len(response.Records) == 0 {
		return
	}
	if w.queuedRoutes[getRouteVersion(response.Routes[0])] {
		response.Routes = nil
	} else if w.queuedRoutes == nil {
		w.queuedRoutes = map[routeVersion]bool{}
	}
	for _, route := range response.Routes {
		w.queuedRoutes[getRouteVersion(route)] = true
	}
}
