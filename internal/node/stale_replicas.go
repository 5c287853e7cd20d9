package node

import (
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/node/replicagc"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/recovery"
	"github.com/finchline/splitkv/internal/shard/replica"
)

// removeStaleReplicas destroys the replicas that collector finds, attends to the damaged ones, and compacts the tombstones.
func (s *replicaSet) removeStaleReplicas(collector *replicagc.Collector) {
	s.compactTombstones()
	var candidates []replicagc.Replica
	var running []*replica.Replica
	var damagedCount uint32
	for _, shard := range s.shared.Catalog.Shards() {
		candidate, r := replicagc.Replica{Record: s.shared.Catalog.Get(shard)}, s.get(shard)
		switch {
		case r != nil && uint64(r.ID()) != candidate.Record.ReplicaId: // It has started since the record was read.
			continue
		case r != nil:
			candidate.Applied = r.View().Shard
		case candidate.Record.State == statepb.Catalog_STATE_DAMAGED:
			damagedCount++
			s.announceCorruption(candidate.Record)
			s.inspectIfDue(candidate.Record)
		case s.getStoreFailure(candidate.Record) == nil: // A child whose cut is failing may never start.
			continue
		}
		confirmedID, _ := s.confirmedRemovals.Load(shard)
		candidate.IsRemovalConfirmed = confirmedID == ids.ReplicaID(candidate.Record.ReplicaId)
		if newest := collector.FindUnconfirmedRemoval(candidate); newest != nil {
			// The leader commits an entry before it replies.
			s.sendToMembers(&statepb.Catalog{Shard: newest, ReplicaId: candidate.Record.ReplicaId},
				&peerpb.ReplicaMessage{RecoveryQuery: &peerpb.RecoveryQuery{}})
		}
		candidates, running = append(candidates, candidate), append(running, r)
	}
	s.damagedCount.Store(damagedCount)
	for _, removal := range collector.Collect(candidates, s.shared.Runtime.Elapsed()) {
		switch r := running[removal.Index]; {
		case s.retainForRecovery(candidates[removal.Index].Record):
		case r == nil:
			s.removeCorruptReplica(candidates[removal.Index].Record.Shard.ShardID(), removal.State)
		case removal.State == statepb.Catalog_STATE_RETIRED:
			s.Retire(r)
		default:
			s.destroy(r, removal.State)
		}
	}
}

// retainForRecovery precedes the deletion of record's replica, and reports whether it must stay.
// Such a replica no longer makes the node refuse the snapshots of its successors.
func (s *replicaSet) retainForRecovery(record *statepb.Catalog) bool {
	isNeeded := s.isNeededForRecovery(record)
	if isNeeded {
		s.retainedAncestors.Store(record.Shard.ShardID(), true)
	} else {
		s.retainedAncestors.Delete(record.Shard.ShardID())
	}
	return isNeeded
}

// isApproachingCutover reports whether the replica with view may still reach its cutover by its leader's log.
func (s *replicaSet) isApproachingCutover(view *replica.View) bool {
	_, isRetained := s.retainedAncestors.Load(view.Shard.ShardID())
	return !view.IsFrozen && view.Leader != 0 && !isRetained
}

// isNeededForRecovery reports whether record's replica may become the last copy of a successor's rows: one
// that lists this node and has no store here, or one that a recovery created and that has only one voter yet.
// No sign of life of the successor's other voters would do, because they can fail before they send its snapshot.
func (s *replicaSet) isNeededForRecovery(record *statepb.Catalog) bool {
	return slices.ContainsFunc(s.node.routes.List(record.Shard.Range()), func(route *pb.Route) bool {
		switch successor := route.Shard; {
		case !isAncestor(record.Shard, successor) || s.shared.Catalog.Get(successor.ShardID()) != nil:
			return false
		case successor.FindReplicaOnNode(s.shared.NodeID) != nil: // A merge changes the replica IDs of its right parent.
			return !s.isSnapshotShortOfSpace(successor.ShardID()) && !s.hasDescendantsFor(record.Shard, successor.Range())
		default:
			return s.isFenced(record) && recovery.IsSoleVoter(successor, successor.Replicas[0].ReplicaID())
		}
	})
}

// hasDescendantsFor reports whether the node has records of later shards for all keys that ancestor has within span.
func (s *replicaSet) hasDescendantsFor(ancestor *pb.Shard, span keys.Range) bool {
	var covered keys.RangeSet
	for _, id := range s.shared.Catalog.Shards() {
		if record := s.shared.Catalog.Get(id); record != nil && isAncestor(ancestor, record.Shard) {
			covered = covered.Add(record.Shard.Range())
		}
	}
	return covered.Covers(ancestor.Range().Intersect(span))
}
