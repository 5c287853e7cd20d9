package node

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

// removalDelay keeps a removed replica voting while the others learn that its removal has committed.
const removalDelay = 5 * time.Second

// replicaCollector is the garbage collector of replicas.
type replicaCollector struct {
	node *Node
	// staleSince is when each replica was first seen to have left its shard.
	staleSince map[ids.ShardID]time.Duration
}

// removeStaleReplicas destroys the replicas that the routes show to have left
// their shard, or whose shard split and retired while they were away.
func (c *replicaCollector) removeStaleReplicas() {
	now, staleSince := c.node.shared.Runtime.Elapsed(), make(map[ids.ShardID]time.Duration)
	for _, shard := range c.node.shared.Catalog.Shards() {
		record, r := c.node.shared.Catalog.Get(shard), c.node.replicas.get(shard)
		if r == nil && record.State != statepb.Catalog_STATE_DAMAGED {
			continue
		}
		if r == nil {
			c.node.replicas.announceCorruption(record)
		}
		state, delay := statepb.Catalog_STATE_REMOVED, removalDelay
		switch route := c.node.routes.Get(shard); {
		case r != nil && r.View().Shard.FindReplica(r.ID()) == nil:
			// It has applied its removal. No route says so once the shard has split.
		case route == nil && c.hasEstablishedSuccessors(record.Shard):
			state = statepb.Catalog_STATE_RETIRED
			if r != nil { // A damaged parent can neither reach the cutover nor help another member to.
				delay += c.node.shared.Config.RetireTimeout
			}
		case route == nil && c.node.replicas.IsAbsentFromSuccessors(record.Shard, ids.ReplicaID(record.ReplicaId), c.node.shared.NodeID):
			// It left before the split, or the children have had leaders that removed it.
		case route == nil || route.Shard.FindReplica(ids.ReplicaID(record.ReplicaId)) != nil ||
			record.ReplicaId >= route.Shard.NextReplicaId:
			continue
		}
		since, wasStale := c.staleSince[shard]
		if !wasStale {
			since = now
		}
		switch staleSince[shard] = since; {
		case now-since < delay:
		case r == nil:
			c.node.replicas.removeCorruptReplica(shard, state)
		case state == statepb.Catalog_STATE_RETIRED:
			c.node.replicas.Retire(r)
		default:
			c.node.replicas.destroy(r, state)
		}
	}
	c.staleSince = staleSince
}

// hasEstablishedSuccessors reports whether shards whose routes have a term, and
// which so exist on a majority, own all of shard's keys.
func (c *replicaCollector) hasEstablishedSuccessors(shard *pb.Shard) bool {
	if shard.ShardID() == ids.SystemShard || !c.node.routes.IsSuperseded(shard) {
		return false
	}
	for _, route := range c.node.routes.List(shard.Range()) {
		if route.Term == 0 {
			return false
		}
	}
	return true
}
