// Package replicagc finds a node's replicas that have left their shard, or whose
// shard split and retired while they were away. No leader tells such a replica,
// so the evidence is the node's routes, and a leader's reply to a query.
// The package deletes nothing itself.
package replicagc

import (
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/routing"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

// removalDelay lets a stale replica finish the work that it has begun. No safety rests on it.
const removalDelay = 5 * time.Second

// Replica is one that runs, or whose store is damaged.
type Replica struct {
	Record *statepb.Catalog
	// Applied is the descriptor that it has applied, or nil if it is damaged.
	Applied *pb.Shard
	// IsRemovalConfirmed means that a leader's reply has passed ConfirmsRemoval.
	IsRemovalConfirmed bool
}

// Removal says that the replica at Index must end in State, which is removed or retired.
type Removal struct {
	Index int
	State statepb.Catalog_State
}

// Collector is not safe for concurrent use.
type Collector struct {
	Self   ids.NodeID
	Routes *routing.Table
	// RetireTimeout is how long a running parent may still take to reach its cutover.
	RetireTimeout time.Duration

	// staleSince is when each replica was first seen to be stale.
	staleSince map[ids.ShardID]time.Duration
}

// Collect takes all of the node's replicas, and returns those that have been stale for long enough.
func (c *Collector) Collect(replicas []Replica, now time.Duration) (removals []Removal) {
	staleSince := make(map[ids.ShardID]time.Duration)
	for index, r := range replicas {
		state, isStale := c.getFinalState(r)
		if !isStale {
			continue
		}
		shard, delay := r.Record.Shard.ShardID(), removalDelay
		if state == statepb.Catalog_STATE_RETIRED && c.maySpareSnapshot(r, replicas) {
			delay += c.RetireTimeout
		}
		since, wasStale := c.staleSince[shard]
		if !wasStale {
			since = now
		}
		if staleSince[shard] = since; now-since >= delay && c.FindUnconfirmedRemoval(r) == nil {
			removals = append(removals, Removal{index, state})
		}
	}
	c.staleSince = staleSince
	return removals
}

// maySpareSnapshot reports whether parent may yet build a child that is not among the node's replicas,
// or lead another member to its cutover. One that is damaged, or that no child lists, does neither.
func (c *Collector) maySpareSnapshot(parent Replica, replicas []Replica) bool {
	shard := parent.Record.Shard
	if parent.Applied == nil || IsAbsentFromSuccessors(c.Routes, shard, c.Self) {
		return false
	}
	for _, route := range c.Routes.List(shard.Range()) {
		isRunning := slices.ContainsFunc(replicas, func(r Replica) bool { return r.Applied.GetId() == route.Shard.Id })
		for _, member := range route.Shard.Replicas {
			if isSelf := member.NodeID() == c.Self; isSelf && !isRunning || !isSelf && shard.FindReplicaOnNode(member.NodeID()) != nil {
				return true
			}
		}
	}
	return false
}

// FindUnconfirmedRemoval returns the descriptor that has removed r, while its members may still need r.
//
// One that has not heard of the removal's commit, or loses that in a crash, needs r's vote
// and r's reply to its recovery. An entry that is proposed after the commit is synced together with
// it, so r is free once such an entry has committed. A split's entries are of that kind.
func (c *Collector) FindUnconfirmedRemoval(r Replica) *pb.Shard {
	newest := c.Routes.Get(r.Record.Shard.ShardID()).GetShard()
	if newest == nil || r.IsRemovalConfirmed {
		return nil
	}
	if r.Applied.GetGeneration() > newest.Generation {
		newest = r.Applied
	}
	if !hasRemoved(newest, ids.ReplicaID(r.Record.ReplicaId)) {
		return nil
	}
	return newest
}

// ConfirmsRemoval reports whether reply shows that a leader has proposed and committed an entry after it removed replica id.
func ConfirmsRemoval(reply *peerpb.RecoveryReply, id ids.ReplicaID) bool {
	return reply.GetConfirmedLeader() && hasRemoved(reply.Shard, id)
}

func hasRemoved(shard *pb.Shard, id ids.ReplicaID) bool {
	return uint64(id) < shard.GetNextReplicaId() && shard.FindReplica(id) == nil
}

func (c *Collector) getFinalState(r Replica) (state statepb.Catalog_State, isStale bool) {
	shard, id := r.Record.Shard, ids.ReplicaID(r.Record.ReplicaId)
	switch route := c.Routes.Get(shard.ShardID()); {
	case r.Applied != nil && r.Applied.FindReplica(id) == nil: // No route says so once the shard has split.
		return statepb.Catalog_STATE_REMOVED, true
	case route != nil:
		return statepb.Catalog_STATE_REMOVED, hasRemoved(route.Shard, id)
	case HasEstablishedSuccessors(c.Routes, shard):
		return statepb.Catalog_STATE_RETIRED, true
	default: // It may have left before the split, or the children may have had leaders that removed it.
		return statepb.Catalog_STATE_REMOVED, IsAbsentFromSuccessors(c.Routes, shard, c.Self)
	}
}

// HasEstablishedSuccessors reports whether shards whose routes have a term, and
// which so exist on a majority, own all of shard's keys.
func HasEstablishedSuccessors(routes *routing.Table, shard *pb.Shard) bool {
	return shard.ShardID() != ids.SystemShard && routes.IsSuperseded(shard) &&
		!slices.ContainsFunc(routes.List(shard.Range()), func(route *pb.Route) bool { return route.Term == 0 })
}

// IsAbsentFromSuccessors reports whether newer shards own all of shard's keys, and none lists node.
// Replica IDs cannot be compared, because a merge changes those of its right parent.
func IsAbsentFromSuccessors(routes *routing.Table, shard *pb.Shard, node ids.NodeID) bool {
	return routes.IsSuperseded(shard) && !slices.ContainsFunc(routes.List(shard.Range()), func(route *pb.Route) bool {
		return route.Shard.FindReplicaOnNode(node) != nil
	})
}
