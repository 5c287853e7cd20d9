package directory

import (
	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
	"github.com/finchline/splitkv/internal/protocol/routing"
)

// shardIndex is the leader's table of shards. Unlike the node's own route
// cache, it holds only descriptors that a shard's leader has reported. A node
// deletes a replica because the directory says so, so a child must not appear here
// before a majority has created it.
type shardIndex struct {
	store   *store
	routes  *routing.Table
	records sortedMap[ids.ShardID, shardRecord]
	// onSuperseded is called when a shard's descendants cover its whole range.
	onSuperseded func(ids.ShardID)
	// onChange is called when a known shard's descriptor or term changes.
	onChange func(previous, current *pb.ShardStatus)
}

type shardRecord struct {
	// status holds only the stored route until the shard's leader reports.
	status *pb.ShardStatus
	// reporterID is the node that claims to lead the shard, or zero.
	reporterID ids.NodeID
	// bootID and sequence identify the report that made the claim.
	bootID   uint32
	sequence uint64
}

// load adds a stored route.
func (x *shardIndex) load(route *pb.Route) {
	if x.addRoute(route) {
		x.records.getOrCreate(route.Shard.ShardID()).status = &pb.ShardStatus{Route: route}
	}
}

// addRoute reports whether route is newer for some key, and drops the shards that it leaves with none.
func (x *shardIndex) addRoute(route *pb.Route) bool {
	var ancestors []*pb.Route
	if id := route.Shard.ShardID(); id != ids.SystemShard && x.records.get(id) == nil {
		ancestors = x.routes.List(route.Shard.Range())
	}
	if !x.routes.Update(route) {
		return false
	}
	for _, ancestor := range ancestors {
		if id := ancestor.Shard.ShardID(); x.routes.Get(id) == nil {
			x.records.delete(id)
			// Posted, so that the route that replaces this one is stored first.
			x.store.service.post(func() { x.store.delete(recordID{routeRecord, uint64(id)}) })
			x.onSuperseded(id)
		}
	}
	return true
}

// recordStatus applies one status of a report, unless a newer one is known. It
// returns whether the shard's descriptor or leader changed.
func (x *shardIndex) recordStatus(report *directorypb.Report, status *pb.ShardStatus) (isChanged bool) {
	shard := status.Route.GetShard()
	if shard == nil {
		return false
	}
	route := &pb.Route{Shard: shard, LeaderNodeId: report.NodeId, Term: status.Route.Term}
	record := x.records.get(shard.ShardID())
	if record == nil {
		if isChanged = x.addRoute(route); !isChanged {
			return false
		}
		record = x.records.getOrCreate(shard.ShardID())
		x.store.publish(&directorypb.Entry{Route: route})
	} else {
		known := record.status.Route
		if shard.Generation < known.Shard.Generation || shard.Generation == known.Shard.Generation && route.Term < known.Term {
			return false
		}
		if isChanged = shard.Generation > known.Shard.Generation || route.Term > known.Term; isChanged {
			x.onChange(record.status, status)
		}
		// Only the end of a move is published, and no change of leader: the old
		// route still names a member, and forwarding corrects the rest.
		if shard.Generation > known.Shard.Generation && (!shard.IsMoving() || len(listNewVoters(known.Shard, shard)) > 0) {
			x.store.publish(&directorypb.Entry{Route: route})
		}
	}
	*record = shardRecord{status: status, reporterID: ids.NodeID(report.NodeId), bootID: report.BootId, sequence: report.Sequence}
	return isChanged
}

func (x *shardIndex) recordResignation(reporterID ids.NodeID, id ids.ShardID) {
	if record := x.records.get(id); record != nil && record.reporterID == reporterID {
		record.reporterID = 0
	}
}
