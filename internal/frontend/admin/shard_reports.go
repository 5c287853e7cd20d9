package admin

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc/codes"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// maxQueriedNodes bounds the nodes that one listing contacts.
const maxQueriedNodes = 32

func countLeaderNodes(routes []*pb.Route) int {
	leaders := map[uint64]bool{}
	for _, route := range routes {
		leaders[route.LeaderNodeId] = true
	}
	return len(leaders)
}

// collectStatuses adds a result for each of routes to results. It asks the shards'
// leaders if they are on few nodes. Otherwise it reads what they have reported to
// the system shard's leader, and asks only those that have not, if they are few.
func (r statusReader) collectStatuses(
	ctx context.Context, routes []*pb.Route, isBrief bool, results map[ids.ShardID]*peerpb.CommandResult,
) {
	unknown := &peerpb.CommandResult{Code: uint32(codes.Unavailable), Message: "unknown: no live node reports that it leads the shard"}
	if countLeaderNodes(routes) > maxQueriedNodes {
		shardIDs := make([]uint64, len(routes))
		for index, route := range routes {
			shardIDs[index] = route.Shard.Id
		}
		statuses, err := Await(ctx, func(done func([]*pb.ShardStatus, error)) {
			r.directory.ReadShardReports(shardIDs, isBrief, done)
		})
		if err != nil {
			unknown.Message = "unknown: the system shard's leader, which holds the shard's report, did not answer"
		}
		for index, status := range statuses[:min(len(statuses), len(routes))] {
			if status.Route != nil {
				status.Route.Shard = cmp.Or(status.Route.Shard, routes[index].Shard)
				results[routes[index].Shard.ShardID()] = &peerpb.CommandResult{Status: status}
			}
		}
		routes = slices.DeleteFunc(routes, func(route *pb.Route) bool { return results[route.Shard.ShardID()] != nil })
	}
	if countLeaderNodes(routes) <= maxQueriedNodes {
		queryLeaders(ctx, r.node, routes, results)
		return
	}
	for _, route := range routes {
		results[route.Shard.ShardID()] = unknown
	}
}
