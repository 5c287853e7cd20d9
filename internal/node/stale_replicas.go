package node

import (
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node/replicagc"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/raftgroup"
	"github.com/finchline/splitkv/internal/shard/recovery"
	"github.com/finchline/splitkv/internal/shard/replica"
	"github.com/finchline/splitkv/internal/shard/reshard"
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
			view := r.View()
			if candidate.Applied = view.Shard; view.IsFrozen {
				candidate.Inherited = reshard.DescribeAsInherited(view.Shard, view.Split)
			}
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
		case s.isNeededForRecovery(candidates[removal.Index].Record):
		case r == nil:
			s.removeCorruptReplica(candidates[removal.Index].Record.Shard.ShardID(), removal.State)
		case removal.State == statepb.Catalog_STATE_RETIRED:
			s.Retire(r)
		default:
			s.destroy(r, removal.State)
		}
	}
}

// isNeededForRecovery reports whether record's replica may become the last copy of a successor's
// rows: one that lists it has no live majority, or one that a recovery created has only one voter yet.
func (s *replicaSet) isNeededForRecovery(record *statepb.Catalog) bool {
	isUp := func(member *pb.Replica) bool { return !s.shared.Peers.IsDown(member.NodeID()) }
	return slices.ContainsFunc(s.node.routes.List(record.Shard.Range()), func(route *pb.Route) bool {
		switch successor := route.Shard; {
		case !isAncestor(record.Shard, successor) || s.shared.Catalog.Get(successor.ShardID()) != nil:
			return false
		case successor.FindReplicaOnNode(s.shared.NodeID) != nil: // A merge changes the replica IDs of its right parent.
			return !raftgroup.HasQuorum(successor, isUp)
		default:
			return s.isFenced(record) && recovery.IsSoleVoter(successor, successor.Replicas[0].ReplicaID())
		}
	})
}
