package backup

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

const (
	// requestsPerLeader overlap one node's reads, network, evaluation and sync.
	requestsPerLeader = 16
	// importRequestsPerLeader also bounds the queue that other clients meet. See journal/sorted-import.md.
	importRequestsPerLeader = 6
)

// leaderSlots limits the loads in flight to each node. Only speed depends on it, so its routes may be stale.
type leaderSlots struct {
	store     Store
	slotCount int64
	// byNode maps an ids.NodeID to its *semaphore.Weighted.
	byNode sync.Map
}

// findLeader returns the node that leads the shard of key, or zero, and its slots.
func (s *leaderSlots) findLeader(ctx context.Context, key []byte) (nodeID ids.NodeID, _ *semaphore.Weighted, _ error) {
	routes, err := listRoutePage(ctx, s.store, keys.Range{Start: key, End: keys.Successor(key)})
	if len(routes) > 0 {
		nodeID = ids.NodeID(routes[0].LeaderNodeId)
	}
	slots, _ := s.byNode.LoadOrStore(nodeID, semaphore.NewWeighted(s.slotCount))
	return nodeID, slots.(*semaphore.Weighted), err
}

// listAllRoutes returns the routes in key order.
func listAllRoutes(ctx context.Context, store Store) (routes []*pb.Route, _ error) {
	for start := []byte(nil); ; {
		page, err := listRoutePage(ctx, store, keys.Range{Start: start})
		if routes = append(routes, page...); err != nil || len(page) == 0 {
			return routes, err
		}
		if start = page[len(page)-1].GetShard().GetEnd(); len(start) == 0 {
			return routes, nil
		}
	}
}

func listShardStarts(routes []*pb.Route) (starts [][]byte) {
	for _, route := range routes {
		starts = append(starts, route.GetShard().GetStart())
	}
	return starts
}

// countParallelLoads returns how many loads keep the nodes of routes busy.
func countParallelLoads(routes []*pb.Route) int {
	nodeIDs := map[uint64]bool{}
	for _, route := range routes {
		for _, member := range route.GetShard().GetReplicas() {
			nodeIDs[member.NodeId] = true
		}
	}
	// The loads beyond the leaders' slots cover the round trips that open a range.
	return (len(nodeIDs) + 1) * requestsPerLeader
}
